"""GO5: the Go client starts attempts after RetryTimeout and after cancellation, and waits twice ResponseTimeout for a silent node.

usage: python3 go_write_ignores_its_timeouts.py SHEAF_BINARY CHECKOUT [--control]

Case 1 queues 50,000 requests for one key on an uplink of 2 Mbit/s, and cancels their context at once.
Case 2 stalls the connection just after a write, and times the next write, whose retry takes a new connection.
The control queues 100 requests, and stalls a connection that has been idle for ResponseTimeout.
"""

import subprocess
import time

from common import ARGUMENTS, Cluster, IS_CONTROL, SetupError, TcpProxy, build_go_program, build_topology, run_command, run_script, start_process

SOURCE = r'''
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
)

func main() {
	ctx, cancel := context.WithCancel(context.Background())
	store, err := client.Connect(ctx, client.Config{Routes: map[string]string{"t0": os.Args[1]}})
	write := client.Put("p0", "position", "train-7", client.Integer(1))
	if err == nil {
		_, err = store.Write(ctx, "t0", write)
	}
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("ready")
	fmt.Scanln()
	requestCount, _ := strconv.Atoi(os.Args[2])
	var group sync.WaitGroup
	var commitCount, lastCommitMs atomic.Int64
	start := time.Now()
	for range requestCount {
		group.Add(1)
		store.WriteAsync(ctx, "t0", []*sheafv1.Write{write}, func(_ []*sheafv1.WriteResult, err error) {
			if err == nil {
				commitCount.Add(1)
				lastCommitMs.Store(time.Since(start).Milliseconds())
			}
			group.Done()
		})
	}
	if requestCount > 1 {
		cancel()
	}
	earlierCount := commitCount.Load()
	group.Wait()
	cancel()
	fmt.Println(commitCount.Load()-earlierCount, lastCommitMs.Load())
}
'''


def run_writes(program, port, request_count, inject_fault):
    process = start_process(program, f"127.0.0.1:{port}", request_count, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    if process.stdout.readline().strip() != "ready":
        raise SetupError("the first write failed")
    inject_fault()
    return map(int, process.communicate("\n", timeout=90)[0].split())


def limit_uplink():
    run_command(*"ip link set lo mtu 1500".split())
    run_command(*"tc qdisc add dev lo root handle 1: htb".split())
    run_command(*"tc class add dev lo parent 1: classid 1:1 htb rate 2mbit quantum 65536".split())
    run_command(*"tc filter add dev lo parent 1: protocol ip u32 match ip dport 8000 0xffff flowid 1:1".split())


def check_timeouts(directory):
    binary, checkout = ARGUMENTS
    program = build_go_program(checkout, directory, SOURCE)
    Cluster(binary, directory, build_topology(3, [0, 1], [(0, 1, ["s0"])]), "--disable-balancing")
    stall = {"start": 0}

    def stall_connections():
        time.sleep(3.5 if IS_CONTROL else 0)
        stall["start"] = time.monotonic()

    TcpProxy(9000, lambda: 8000, lambda connection, *_: time.sleep(100) if connection["opened"] < stall["start"] else None)
    _, silence_ms = run_writes(program, 9000, 1, stall_connections)
    late_count, last_ms = run_writes(program, 8000, 100 if IS_CONTROL else 50000, limit_uplink)
    return silence_ms > 4000 or late_count > 128 or last_ms > 13000, (
        f"a silent attempt lasted {silence_ms} ms (ResponseTimeout is 3000); {late_count} requests committed after their cancellation "
        f"(128 may be in flight), the last {last_ms} ms after its call (RetryTimeout is 10000)")


run_script(check_timeouts)
