"""B7, GO6, FW1: behind nginx with deploy/nginx.conf, a crash of one node makes ReadTile succeed with only some of the cells.

usage: python3 truncated_read_through_nginx_succeeds.py SHEAF_BINARY CHECKOUT [--typescript] [--control]
It needs nginx in PATH, of a version whose proxy_http_version is 1.0 by default, such as Debian 12's.

A client writes 9,000 keys and then reads their strip 150 times at once. The node behind nginx, whose link has 200 Mbit/s, is killed while it
sends the responses. Each read must fail or have all keys. Each also names an absent key of another length, so that the
responses are cut at different offsets within a cell. The control has the same crash, and adds "proxy_http_version 1.1".
"""

import collections
import shutil
import subprocess
import sys
import time

from common import ARGUMENTS, Cluster, IS_CONTROL, SetupError, build_go_program, build_topology, call_method, find_typescript_client, run_command, run_script, start_process, wait_until

GO_SOURCE = r'''
package main

import (
	"context"
	"fmt"
	"log"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
)

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	store, err := client.Connect(ctx, client.Config{Routes: map[string]string{"t0": "127.0.0.1:9000"}})
	if err != nil {
		log.Fatal(err)
	}
	var writes []*sheafv1.Write
	for index := range 9000 {
		writes = append(writes, client.Put("s0", "position", fmt.Sprint("track-circuit-", index), client.Integer(1)))
	}
	if _, err := store.Write(ctx, "t0", writes...); err != nil {
		log.Fatal(err)
	}
	fmt.Println("ready")
	var group sync.WaitGroup
	for index := range 150 {
		group.Go(func() {
			absentKeys := []*sheafv1.CellKey{{Strip: "s0", Field: "position", Key: strings.Repeat("!", index+1)}}
			if response, err := store.ReadTile(ctx, &sheafv1.ReadTileRequest{Tile: "t0", Strips: []string{"s0"}, Keys: absentKeys, TimeoutMs: 5000}); err != nil {
				fmt.Println(connect.CodeOf(err))
			} else {
				fmt.Println(len(response.Cells) - 1)
			}
		})
	}
	group.Wait()
}
'''
TYPESCRIPT_SOURCE = '''
import { Client, createPut } from "ENTRY";
const client = new Client({ seeds: ["http://127.0.0.1:9000"], followsOwner: false });
await client.write("t0", Array.from({ length: 9000 }, (_, index) => createPut("s0", "position", `track-circuit-${index}`, 1n)));
console.log("ready");
async function countCells(index) {
  let cellCount = -1;
  const keys = [{ strip: "s0", field: "position", key: "!".repeat(index + 1) }];
  for await (const page of client.readTilePages({ tile: "t0", strips: ["s0"], keys, timeoutMs: 5000 })) {
    cellCount += page.cells.length;
  }
  return cellCount;
}
await Promise.all(Array.from({ length: 150 }, (_, index) => countCells(index).then((count) => console.log(`${count}`), (error) => console.log(`code_${error.code}`))));
'''
NGINX_CONFIG = """
daemon off; master_process off; pid nginx.pid; events { worker_connections 2048; }
http {
  access_log off; client_body_temp_path t1; proxy_temp_path t2; fastcgi_temp_path t3; uwsgi_temp_path t4; scgi_temp_path t5;
  upstream nodes { server 127.0.0.1:8003 max_fails=0; server 127.0.0.1:8001 backup; }
  server { listen 127.0.0.1:9000; location / { proxy_pass http://nodes; include CHECKOUT/deploy/nginx.conf; EXTRA } }
}
"""


def check_reads(directory):
    binary, checkout = ARGUMENTS
    if not shutil.which("nginx"):
        raise SetupError("nginx is not in PATH")
    if "--typescript" in sys.argv:
        (directory / "read.mjs").write_text(TYPESCRIPT_SOURCE.replace("ENTRY", str(find_typescript_client(checkout))))
        command = ["node", directory / "read.mjs"]
    else:
        command = [build_go_program(checkout, directory, GO_SOURCE)]
    cluster = Cluster(binary, directory, build_topology(4, [0, 1], [(0, 1, ["s0"])]), "--disable-balancing")
    (directory / "nginx.conf").write_text(NGINX_CONFIG.replace("CHECKOUT", checkout).replace("EXTRA", "proxy_http_version 1.1;" if IS_CONTROL else ""))
    start_process("nginx", "-p", directory, "-e", "nginx.log", "-c", "nginx.conf")
    run_command(*"ip link set lo mtu 1500".split())
    run_command(*"tc qdisc add dev lo root handle 1: htb".split())
    run_command(*"tc class add dev lo parent 1: classid 1:1 htb rate 200mbit burst 128k quantum 65536".split())
    run_command(*"tc filter add dev lo parent 1: protocol ip u32 match ip sport 8003 0xffff flowid 1:1".split())
    outcomes = []
    for _ in range(6):
        cluster.wait_until_ready()
        wait_until(lambda: call_method(9000, "GetTopology"), 10, "nginx")
        reader = start_process(*command, stdout=subprocess.PIPE, text=True)
        if reader.stdout.readline().strip() != "ready":
            raise SetupError("the write failed")
        time.sleep(0.6)
        cluster.kill_node(3)
        outcomes += reader.stdout.read().split()
        if truncated := [int(outcome) for outcome in outcomes if outcome.isdigit() and outcome != "9000"]:
            break
        cluster.start_node(3)
    errors = dict(collections.Counter(outcome for outcome in outcomes if not outcome.isdigit()))
    return bool(truncated), f"{len(truncated)} of {len(outcomes)} reads succeeded with fewer than the client's own 9000 keys {truncated[:8]}; errors: {errors}"


run_script(check_reads)
