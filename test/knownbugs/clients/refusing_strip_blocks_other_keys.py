"""GO4: while one strip refuses writes, the Go client holds back a write to another strip for seconds.

usage: python3 refusing_strip_blocks_other_keys.py SHEAF_BINARY CHECKOUT [--control]

t0 fails over while its neighbour is cut off, so it refuses writes to the shared strip s0 (P8b). One client sends 1,000 requests
a second to 200 keys of s0, and times its writes to the private strip p0. In the control, a second client sends the writes to s0.
"""

import subprocess

from common import ARGUMENTS, CallError, Cluster, IS_CONTROL, build_go_program, build_topology, call_method, create_put, run_command, run_script, start_process, wait_until, write_cells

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

func connectClient() *client.Client {
	store, err := client.Connect(context.Background(), client.Config{Seeds: []string{"127.0.0.1:8001"}})
	if err != nil {
		log.Fatal(err)
	}
	return store
}

func main() {
	ctx, store, start := context.Background(), connectClient(), time.Now()
	stripStore := store
	if os.Args[1] == "separate" {
		stripStore = connectClient()
	}
	go func() {
		for index := 0; ; index++ {
			write := client.Put("s0", "position", fmt.Sprint("train-", index%200), client.Integer(int64(index)))
			stripStore.WriteAsync(ctx, "t0", []*sheafv1.Write{write}, func([]*sheafv1.WriteResult, error) {})
			time.Sleep(time.Until(start.Add(time.Duration(index) * time.Millisecond)))
		}
	}()
	var maxLatency time.Duration
	for ; time.Since(start) < 16*time.Second; time.Sleep(20 * time.Millisecond) {
		writeStart := time.Now()
		if _, err := store.Write(ctx, "t0", client.Put("p0", "position", "depot", client.Integer(1))); err != nil {
			log.Print(err)
		}
		maxLatency = max(maxLatency, time.Since(writeStart))
	}
	fmt.Println(maxLatency.Seconds())
}
'''
CUT_RULES = """table inet cut { chain input { type filter hook input priority 0;
  udp sport 7004-7006 udp dport 7000-7003 drop; udp sport 7000-7003 udp dport 7004-7006 drop; }
}
"""


def is_strip_refusing():
    try:
        call_method(8001, "Write", tile="t0", writes=[create_put("s0", "probe", 1)])
    except CallError as error:
        return "refuses writes to strip" in str(error)


def check_latency(directory):
    binary, checkout = ARGUMENTS
    program = build_go_program(checkout, directory, SOURCE)
    cluster = Cluster(binary, directory, build_topology(7, [0, 4], [(0, 1, ["s0"])]), "--disable-balancing")
    for value in range(30):
        write_cells(8004, "t1", [create_put("s0", "signal", value)])
        call_method(8000, "ReadOverlap", tile="t0", overlap="o0")
    run_command("nft", "-f", "-", input=CUT_RULES)
    cluster.kill_node(0)
    wait_until(is_strip_refusing, 10, "s0 refuses writes")
    latency = float(start_process(program, "separate" if IS_CONTROL else "shared", stdout=subprocess.PIPE).communicate(timeout=60)[0])
    return latency > 1, f"the slowest write to the private strip took {latency:.2f} s"


run_script(check_latency)
