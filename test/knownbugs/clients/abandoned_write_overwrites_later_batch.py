"""GO2: an earlier write of a Go client overwrites its later, acknowledged write of the same key.

usage: python3 abandoned_write_overwrites_later_batch.py SHEAF_BINARY CHECKOUT [--control]

A proxy stalls the client's connection. The client writes 100 keys with the value 1, in 100 requests, which time
out. It then writes all keys with the value 2 in one request, which is acknowledged. The proxy then delivers the stalled bytes.
The control has the same stall, but writes the value 2 in one request for each key.
"""

import subprocess
import threading
import time

from common import ARGUMENTS, Cluster, IS_CONTROL, SetupError, TcpProxy, build_go_program, build_topology, call_method, run_script, start_process

SOURCE = r'''
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"sync"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
)

func main() {
	store, err := client.Connect(context.Background(), client.Config{Routes: map[string]string{"t0": "127.0.0.1:9000"}})
	if err != nil {
		log.Fatal(err)
	}
	listWrites := func(value int64) (writes []*sheafv1.Write) {
		for index := range 100 {
			writes = append(writes, client.Put("s0", "position", fmt.Sprint("train-", index), client.Integer(value)))
		}
		return writes
	}
	commitWrites := func(writes ...*sheafv1.Write) {
		if _, err := store.Write(context.Background(), "t0", writes...); err != nil {
			log.Fatal(err)
		}
	}
	commitWrites(listWrites(0)...)
	fmt.Println("ready")
	fmt.Scanln()

	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	var group sync.WaitGroup
	for _, write := range listWrites(1) {
		group.Go(func() { _, _ = store.Write(ctx, "t0", write) })
	}
	group.Wait()

	if os.Args[1] == "batch" {
		commitWrites(listWrites(2)...)
	} else {
		for _, write := range listWrites(2) {
			commitWrites(write)
		}
	}
	fmt.Println("acknowledged")
	fmt.Scanln()
}
'''


def read_values():
    response = call_method(8001, "ReadOverlap", tile="t1", overlap="o0", timeoutMs=2000)
    return response["status"], [int(cell["value"]["integer"]) for cell in response["cells"]], response.get("conflictCount", 0)


def check_order(directory):
    binary, checkout = ARGUMENTS
    program = build_go_program(checkout, directory, SOURCE)
    Cluster(binary, directory, build_topology(3, [0, 1], [(0, 1, ["s0"])]), "--disable-balancing")
    is_released, stall = threading.Event(), {"start": 0}

    def stall_requests(connection, is_request, _):
        if is_request and connection["opened"] < stall["start"]:
            is_released.wait()

    TcpProxy(9000, lambda: 8000, stall_requests)
    process = start_process(program, "single" if IS_CONTROL else "batch", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    if process.stdout.readline().strip() != "ready":
        raise SetupError("the first write failed")
    stall["start"] = time.monotonic()
    process.stdin.write("\n")
    if process.stdout.readline().strip() != "acknowledged" or set(read_values()[1]) != {2}:
        raise SetupError("the later write failed")
    is_released.set()
    time.sleep(1)
    status, values, conflict_count = read_values()
    return 1 in values, f"{values.count(1)} of {len(values)} keys went back from the acknowledged value 2 to the earlier value 1 ({status}, {conflict_count} conflicts)"


run_script(check_order)
