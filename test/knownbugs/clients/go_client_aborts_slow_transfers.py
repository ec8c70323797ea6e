"""R1, L1 and ResponseTimeout ("silence"): the Go client can neither read a large overlap nor send a large request on a slow link.

usage: python3 go_client_aborts_slow_transfers.py SHEAF_BINARY CHECKOUT [--control]
It needs root, because the packet filter tells the client from the nodes by its group ID.

The client reaches the nodes only through a proxy that carries 4 Mbit/s without pauses. It writes 3.6 MB in one request, and reads an overlap
of 2.4 MB. The same calls in plain JSON succeed through that proxy. In the control, the proxy has no rate limit.
"""

import os
import subprocess
import time

from common import ARGUMENTS, Cluster, IS_CONTROL, SetupError, TcpProxy, build_go_program, build_topology, call_method, create_put, run_command, run_script, start_process, write_cells

SOURCE = r'''
package main

import (
	"context"
	"fmt"
	"log"
	"strings"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
)

func main() {
	ctx := context.Background()
	store, err := client.Connect(ctx, client.Config{Seeds: []string{"127.0.0.1:9000"}})
	if err != nil {
		log.Fatal(err)
	}
	var writes []*sheafv1.Write
	for index := range 60 {
		writes = append(writes, client.Put("p0", "note", fmt.Sprint(index), client.Text(strings.Repeat("x", 60000))))
	}
	_, writeError := store.Write(ctx, "t0", writes...)
	_, readError := store.ReadOverlap(ctx, &sheafv1.ReadOverlapRequest{Tile: "t0", Overlap: "o0"})
	fmt.Printf("Write: %v; ReadOverlap: %v", writeError, readError)
}
'''
CLIENT_GROUP, BYTES_PER_SECOND = 65534, 500_000


def check_transfers(directory):
    binary, checkout = ARGUMENTS
    program = build_go_program(checkout, directory, SOURCE)
    Cluster(binary, directory, build_topology(3, [0, 1], [(0, 1, ["s0"])]), "--disable-balancing")
    write_cells(8000, "t0", [create_put("s0", f"k{index}", os.urandom(30000).hex()) for index in range(20)])
    run_command("nft", "-f", "-", input=f"table inet cut {{ chain output {{ type filter hook output priority 0; meta skgid {CLIENT_GROUP} tcp dport 8000-8002 reject; }}\n}}\n")
    TcpProxy(9000, lambda: 8000, lambda _connection, _is_request, data: time.sleep(0 if IS_CONTROL else len(data) / BYTES_PER_SECOND))
    call_method(9000, "Write", timeout_s=30, tile="t0", writes=[create_put("p0", f"k{index}", "x" * 60000) for index in range(60)])
    call_method(9000, "ReadOverlap", timeout_s=30, tile="t0", overlap="o0")
    output = start_process(program, stdout=subprocess.PIPE, text=True, group=CLIENT_GROUP).communicate(timeout=90)[0]
    if not output:
        raise SetupError("the client did not connect")
    return output.count("<nil>") != 2, output


run_script(check_transfers)
