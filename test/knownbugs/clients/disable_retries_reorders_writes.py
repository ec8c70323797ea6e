"""GO2: with DisableRetries, an earlier write of a Go client overwrites its later, acknowledged write of the same key.

usage: python3 disable_retries_reorders_writes.py SHEAF_BINARY CHECKOUT [--control]

A proxy stalls the client's connection. Write(1) fails with an unknown outcome after ResponseTimeout. Write(2) is acknowledged on a new
connection. The proxy then delivers the stalled bytes. The control has the same stall, without DisableRetries.
"""

import subprocess
import threading
import time
from common import ARGUMENTS, Cluster, IS_CONTROL, SetupError, TcpProxy, build_go_program, build_topology, call_method, create_put, run_script, start_process, write_cells


SOURCE = r'''
package main

import (
	"context"
	"fmt"
	"log"
	"os"

	"github.com/sarnhold-transit/sheafstore/client"
)

func main() {
	store, err := client.Connect(context.Background(), client.Config{Routes: map[string]string{"t0": "127.0.0.1:9000"}, DisableRetries: os.Args[1] == "disable"})
	if err != nil {
		log.Fatal(err)
	}
	for value := range int64(3) {
		_, err := store.Write(context.Background(), "t0", client.Put("s0", "position", "train", client.Integer(value)))
		fmt.Println(err)
		fmt.Scanln()
	}
}
'''


def check_order(directory):
    binary, checkout = ARGUMENTS
    program = build_go_program(checkout, directory, SOURCE)
    Cluster(binary, directory, build_topology(3, [0, 1], [(0, 1, ["s0"])]), "--disable-balancing")
    write_cells(8000, "t0", [create_put("s0", "train", 0)])
    is_released, stall = threading.Event(), {"start": 0}

    def stall_requests(connection, is_request, _):
        if is_request and connection["opened"] < stall["start"]:
            is_released.wait()

    TcpProxy(9000, lambda: 8000, stall_requests)
    process = start_process(program, "retry" if IS_CONTROL else "disable", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    errors = [process.stdout.readline().strip()]
    stall["start"] = time.monotonic()
    for _ in range(2):
        process.stdin.write("\n")
        errors.append(process.stdout.readline().strip())
    if errors[0] != "<nil>" or errors[2] != "<nil>":
        raise SetupError(f"write errors: {errors}")
    is_released.set()
    time.sleep(1)
    response = call_method(8001, "ReadOverlap", tile="t1", overlap="o0", timeoutMs=2000)
    value = int(response["cells"][0]["value"]["integer"])
    return value != 2, f"the value is {value}, expected 2 ({response['status']}, {response.get('conflictCount', 0)} conflicts); write errors: {errors}"


run_script(check_order)
