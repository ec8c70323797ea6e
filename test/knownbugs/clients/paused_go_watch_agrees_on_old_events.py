"""GO7, B10: a Go client that is paused while its watch opens delivers events that are seconds old as AGREED.

usage: python3 paused_go_watch_agrees_on_old_events.py SHEAF_BINARY CHECKOUT [--control]

The client gets SIGSTOP once it has sent its request (the proxy only detects that moment), and SIGCONT 5 s later. The value 2 is acknowledged
after 2 s. The callback takes 300 ms for the snapshot. The control has the same pause, after the watch has opened.
"""

import signal
import threading
import time
from common import AGREED, ARGUMENTS, Cluster, IS_CONTROL, TcpProxy, build_go_program, build_topology, create_put, run_script, start_process, wait_until, write_cells


SOURCE = r'''
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
)

func main() {
	store, err := client.Connect(context.Background(), client.Config{Routes: map[string]string{"t0": "127.0.0.1:9000"}})
	if err != nil {
		log.Fatal(err)
	}
	snapshotDuration, _ := time.ParseDuration(os.Args[1])
	var value int64
	log.Fatal(store.Watch(context.Background(), &sheafv1.WatchRequest{Tile: "t0", Overlaps: os.Args[2:]}, func(event *sheafv1.WatchEvent) error {
		for _, cell := range event.Cells {
			if cell.Key == "train" {
				value = cell.Value.GetInteger()
			}
		}
		if event.Overlap == "o0" {
			fmt.Println(time.Now().UnixMilli(), event.Status, value)
		}
		if event.Snapshot {
			time.Sleep(snapshotDuration)
		}
		return nil
	}))
}
'''


def read_events(path):
    """Returns (time, status, value of the key "train") for each event of o0."""
    return [(int(time_ms) / 1000, status, int(value)) for time_ms, status, value in map(str.split, path.read_text().splitlines())]


def check_events(directory):
    binary, checkout = ARGUMENTS
    program = build_go_program(checkout, directory, SOURCE)
    Cluster(binary, directory, build_topology(3, [0, 1], [(0, 1, ["s0"])]), "--disable-balancing")
    write_cells(8001, "t1", [create_put("s0", "train", 1)])
    has_request = threading.Event()

    def pause_client(_, is_request, data):
        if is_request and b"\x12\x02o0" in data and not has_request.is_set():
            if not IS_CONTROL:
                process.send_signal(signal.SIGSTOP)
            has_request.set()

    TcpProxy(9000, lambda: 8000, pause_client)
    process = start_process(program, "300ms", "o0", stdout=open(directory / "events", "w"))
    wait_until(has_request.is_set, 10, "watch request")
    if IS_CONTROL:
        time.sleep(1)
        process.send_signal(signal.SIGSTOP)
    time.sleep(2)
    write_cells(8001, "t1", [create_put("s0", "train", 2)])
    write_time = time.time()
    time.sleep(3)
    process.send_signal(signal.SIGCONT)
    wait_until(lambda: any(event[1:] == (AGREED, 2) for event in read_events(directory / "events")), 10, "agreement on the value 2")
    ages = [round(event_time - write_time, 1) for event_time, status, value in read_events(directory / "events") if (status, value) == (AGREED, 1) and event_time > write_time + 1]
    return bool(ages), f"{len(ages)} events were AGREED with the old value, {ages} s after its successor was acknowledged"


run_script(check_events)
