"""GO9, P8a: a Go client with two seeds keeps calling the one that is cut off from the cluster.

usage: python3 go_client_keeps_isolated_gateway.py SHEAF_BINARY CHECKOUT [--control]
It needs root, because the packet filter tells the client and n3 from the other nodes by their group IDs.

The client can reach only its seeds, two proxies that lead to n3 and n4. Neither node has a replica of t0. n3 is then cut off from all other nodes.
In the control, n3 is killed instead.
"""

import subprocess

from common import ARGUMENTS, Cluster, IS_CONTROL, SetupError, TcpProxy, build_go_program, build_topology, call_method, create_put, run_command, run_script, start_process

SOURCE = r'''
package main

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/sarnhold-transit/sheafstore/client"
)

func main() {
	ctx, write := context.Background(), client.Put("p0", "position", "train-7", client.Integer(1))
	store, err := client.Connect(ctx, client.Config{Seeds: []string{"127.0.0.1:9003", "127.0.0.1:9004"}})
	if err == nil {
		_, err = store.Write(ctx, "t0", write)
	}
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("ready")
	fmt.Scanln()
	start := time.Now()
	for _, err = store.Write(ctx, "t0", write); err != nil && time.Since(start) < 25*time.Second; {
		_, err = store.Write(ctx, "t0", write)
	}
	fmt.Printf("after %.1f s the last write returns: %v", time.Since(start).Seconds(), err)
}
'''
CLIENT_GROUP, NODE_GROUP = 65534, 65533


def add_output_rules(table, rules):
    run_command("nft", "-f", "-", input=f"table inet {table} {{ chain output {{ type filter hook output priority 0; {rules} }}\n}}\n")


def check_failover(directory):
    binary, checkout = ARGUMENTS
    program = build_go_program(checkout, directory, SOURCE)
    cluster = Cluster(binary, directory, build_topology(5, [0, 0], [(0, 1, ["s0"])]), "--disable-balancing")
    cluster.kill_node(3)
    cluster.start_node(3, group=NODE_GROUP)
    cluster.wait_until_ready()
    TcpProxy(9003, lambda: 8003)
    TcpProxy(9004, lambda: 8004)
    add_output_rules("firewall", f"meta skgid {CLIENT_GROUP} tcp dport 8000-8004 reject;")
    process = start_process(program, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, group=CLIENT_GROUP)
    if process.stdout.readline().strip() != "ready":
        raise SetupError("the first write failed")
    if IS_CONTROL:
        cluster.kill_node(3)
    else:
        add_output_rules("cut", f"udp sport 7003 drop; udp dport 7003 drop; meta skgid {NODE_GROUP} tcp dport 8000-8004 drop;")
    output = process.communicate("\n", timeout=60)[0]
    call_method(9004, "Write", tile="t0", writes=[create_put("p0", "train-7", 2)])
    return not output.endswith("<nil>"), f"a JSON write through the second seed succeeds; in Go, {output}"


run_script(check_failover)
