#!/usr/bin/env python3
"""A client that polls a private strip with AllowStale stays at a cut-off node, although its other seed serves the tile (GO9, P8).

The Go client reaches only two TCP proxies. The first leads to a backup, which is then cut off from its peers.
--typescript: the TypeScript client, whose seeds are the same two nodes.
--with-cell:  the strip has a cell before the cut. Only the Go client then stays.
--control:    the backup is killed instead.
Usage: empty_reads_stay_at_cut_off_node.py SHEAF_BINARY CHECKOUT [--typescript] [--with-cell] [--control]. TypeScript needs 'npm ci' in CHECKOUT/client/typescript."""
import json, socket, subprocess, threading
from cluster import ARGUMENTS, Cluster, IS_CONTROL, create_directory, create_topology, create_triples, has_flag, is_acknowledged, partition_network, run_main, run_nft, start_process, wait_until, write_values

GO_SOURCE = '''
package main

import (
	"context"
	"fmt"
	"log"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
)

func main() {
	ctx := context.Background()
	store, err := client.Connect(ctx, client.Config{Seeds: []string{"127.0.0.1:9001", "127.0.0.1:9002"}})
	if err != nil {
		log.Fatal(err)
	}
	for ; ; time.Sleep(100 * time.Millisecond) {
		response, err := store.ReadTile(ctx, &sheafv1.ReadTileRequest{Tile: "a", AllowStale: true})
		if err != nil {
			fmt.Println(err)
		} else {
			fmt.Printf("%d cells\\n", len(response.Cells))
		}
	}
}
'''
TYPESCRIPT_SOURCE = '''
const { Client } = await import(process.argv[1]);
const client = new Client({ seeds: ["http://127.0.0.1:8001", "http://127.0.0.1:8002"], followsOwner: false });
for (;;) {
  console.log(await client.readTilePages({ tile: "a", allowStale: true }).next().then(({ value }) => `${value.cells.length} cells`, String));
  await new Promise((resolve) => setTimeout(resolve, 100));
}
'''
CLIENT_GROUP = 65534


def start_proxy(port, target_port):
    listener = socket.create_server(("127.0.0.1", port))

    def copy_bytes(source, destination):
        try:
            while data := source.recv(65536): destination.sendall(data)
            destination.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    def accept_connections():
        while True:
            try:
                pair = listener.accept()[0], socket.create_connection(("127.0.0.1", target_port))
            except ConnectionRefusedError:  # The nodes are killed before the reader.
                continue
            for sockets in (pair, pair[::-1]):
                sockets[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=copy_bytes, args=sockets, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()


def start_reader():
    checkout, directory = ARGUMENTS[1], create_directory()
    if has_flag("typescript"):
        return start_process(["node", "--input-type=module", "--eval", TYPESCRIPT_SOURCE, f"{checkout}/client/typescript/dist/index.js"], stdout=subprocess.PIPE, text=True)
    with open(f"{directory}/main.go", "w") as file: file.write(GO_SOURCE)
    with open(f"{directory}/overlay.json", "w") as file: json.dump({"Replace": {f"{checkout}/cmd/repro/main.go": f"{directory}/main.go"}}, file)
    subprocess.run(["go", "build", "-C", checkout, "-buildvcs=false", "-overlay", file.name, "-o", f"{directory}/reader", "./cmd/repro"], check=True)
    for slot in (1, 2): start_proxy(9000 + slot, 8000 + slot)
    run_nft(f"table inet firewall {{ chain output {{ type filter hook output priority 0; meta skgid {CLIENT_GROUP} tcp dport 8000-8005 reject; }}\n}}\n")
    return start_process([f"{directory}/reader"], stdout=subprocess.PIPE, text=True, group=CLIENT_GROUP)


def main():
    cluster = Cluster(create_topology(create_triples(3), [{"name": "a", "node": "n0", "pinned": True, "private_strips": ["yard"]}])).bootstrap_nodes()
    if has_flag("with-cell"): assert is_acknowledged(write_values(0, "a", "yard", first=1))
    reader, lines = start_reader(), []
    threading.Thread(target=lambda: [lines.append(line.strip()) for line in reader.stdout], daemon=True).start()
    assert wait_until(lambda: lines.count(f"{int(has_flag('with-cell'))} cells") > 30, 30), lines[-3:]
    cluster.kill_nodes(1) if IS_CONTROL else partition_network([1], [0, 2])
    assert wait_until(lambda: is_acknowledged(write_values(2, "a", "yard", first=1, second=2)), 10)
    is_current = wait_until(lambda: lines[-1] == "2 cells", 10)
    return not is_current, f"the strip has 2 cells, and the client reads: {lines[-1]}"


run_main(main)
