"""GO1, P1a (FW5 for the client): a Go client sends its writes to another cluster that has taken one dead node's ports.

usage: python3 client_follows_cluster_with_same_id.py SHEAF_BINARY CHECKOUT [--control]

Two loopback clusters without credentials have the same cluster_id and tile names. A client of the first writes to t0 throughout.
n2, a mere backup of t0, dies, and a node of the second cluster takes its ports. The second cluster's file has generation 2.
In the control, the second cluster has another cluster_id.
"""

import json
import subprocess
import time

from common import ARGUMENTS, Cluster, IS_CONTROL, build_go_program, build_topology, call_method, create_put, run_script, start_process, write_cells

SOURCE = r'''
package main

import (
	"context"
	"fmt"
	"log"

	"github.com/sarnhold-transit/sheafstore/client"
)

func main() {
	store, err := client.Connect(context.Background(), client.Config{Seeds: []string{"127.0.0.1:8000"}})
	for index := 0; err == nil; index++ {
		if _, err = store.Write(context.Background(), "t0", client.Put("p0", "position", fmt.Sprint("train-", index), client.Integer(1))); err == nil {
			fmt.Println("acknowledged")
			_, err = fmt.Scanln()
		}
	}
	log.Fatal(err)
}
'''


def check_writes(directory):
    binary, checkout = ARGUMENTS
    program = build_go_program(checkout, directory, SOURCE)
    cluster = Cluster(binary, directory, build_topology(3, [0, 1], [(0, 1, ["s0"])]))
    writer = start_process(program, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    acknowledged_count = int(writer.stdout.readline() == "acknowledged\n")
    time.sleep(0.5)
    cluster.kill_node(2)

    other = {**build_topology(3, [0, 1], [(0, 1, ["s0"])]), "cluster_id": "other" if IS_CONTROL else "repro", "generation": 2}
    for index in range(2):
        other["nodes"][index] |= {"peer_address": f"127.0.0.1:{7100 + index}", "client_address": f"127.0.0.1:{8100 + index}"}
    (directory / "other.json").write_text(json.dumps(other))
    for name in ("n0", "n1", "n2"):
        start_process(binary, "node", "--topology", directory / "other.json", "--name", name, "--data-dir", directory / f"other-{name}", "--bootstrap", stderr=subprocess.DEVNULL)
    write_cells(8100, "t1", [create_put("p1", "ready", 1)])

    for _ in range(50):
        time.sleep(0.1)
        writer.stdin.write("\n")
        acknowledged_count += writer.stdout.readline() == "acknowledged\n"
    own_count, other_count = (len(call_method(port, "ReadTile", tile="t0", strips=["p0"]).get("cells", [])) for port in (8000, 8100))
    return own_count < acknowledged_count, f"of {acknowledged_count} acknowledged writes, the client's cluster has {own_count} and the other cluster has {other_count}"


run_script(check_writes)
