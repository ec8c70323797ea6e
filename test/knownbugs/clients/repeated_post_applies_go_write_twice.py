"""GO1, C2, W3: behind a proxy that repeats a POST, the Go client applies one write twice, or reports a committed one as refused.

usage: python3 repeated_post_applies_go_write_twice.py SHEAF_BINARY CHECKOUT [--conditional] [--control]

nginx has deploy/nginx.conf and "proxy_next_upstream error non_idempotent". The first upstream commits the write of the value 1.
Another client then overwrites it with 2, and the upstream's connection is reset before the response. nginx repeats the POST at n3, which
is cut off from the other nodes and refuses it. The client takes a new sequence, and its write replaces the 2 with no conflict.
With --conditional the write expects an unwritten key, and fails with ErrRefused although it has committed.
The control has the same faults, without "non_idempotent".
"""

import sys
from common import ARGUMENTS, Cluster, IS_CONTROL, SetupError, TcpProxy, build_go_program, build_topology, call_method, create_put, run_command, run_script, start_process, wait_until, write_cells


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
	store, err := client.Connect(context.Background(), client.Config{Routes: map[string]string{"t0": "127.0.0.1:9000"}})
	if err != nil {
		log.Fatal(err)
	}
	write := client.Put("s0", "position", "train", client.Integer(1))
	if os.Args[1] == "conditional" {
		write.Precondition = client.IfUnchanged(nil)
	}
	_, err = store.Write(context.Background(), "t0", write)
	fmt.Println(err)
}
'''
NGINX_CONFIG = """
daemon off; master_process off; pid nginx.pid; events {}
http {
  access_log off; client_body_temp_path t1; proxy_temp_path t2; fastcgi_temp_path t3; uwsgi_temp_path t4; scgi_temp_path t5;
  upstream nodes { server 127.0.0.1:9001 max_fails=0; server 127.0.0.1:8003 backup; }
  server { listen 127.0.0.1:9000; location / { proxy_pass http://nodes; include CHECKOUT/deploy/nginx.conf; proxy_next_upstream error EXTRA; } }
}
"""
ISOLATED_GROUP_ID = 54321


def read_cell():
    cell = call_method(8000, "ReadOverlap", tile="t0", overlap="o0", timeoutMs=2000)["cells"][0]
    return int(cell["value"]["integer"]), cell["version"]["timestamp"], len(cell.get("conflicts", []))


def check_write(directory):
    binary, checkout = ARGUMENTS
    program = build_go_program(checkout, directory, SOURCE)
    cluster = Cluster(binary, directory, build_topology(4, [0, 0], [(0, 1, ["s0"])]), "--disable-balancing")
    cluster.kill_node(3)
    cluster.start_node(3, group=ISOLATED_GROUP_ID)
    cluster.wait_until_ready()
    write_cells(8000, "t0", [create_put("p0", "warm-up", 1)])
    run_command("nft", "-f", "-", input=f"""table inet faults {{ chain output {{ type filter hook output priority 0;
        meta skgid {ISOLATED_GROUP_ID} tcp dport 8000-8002 reject with tcp reset; udp sport 7003 drop; udp dport 7003 drop; }}; }}""")
    history = []

    def reset_first_response(connection, is_request, data):
        if is_request:
            connection["is_write"] = connection.get("is_write") or b"/Write" in data
        elif connection.get("is_write") and not history:
            wait_until(lambda: call_method(8000, "ReadOverlap", tile="t0", overlap="o0").get("cells"), 2, "first commit")
            history.append(read_cell())
            write_cells(8000, "t0", [create_put("s0", "train", 2)])
            history.append(read_cell())
            return False

    TcpProxy(9001, lambda: 8000, reset_first_response)
    (directory / "nginx.conf").write_text(NGINX_CONFIG.replace("CHECKOUT", checkout).replace("EXTRA", "" if IS_CONTROL else "non_idempotent"))
    start_process("nginx", "-p", directory, "-e", "nginx.log", "-c", "nginx.conf")
    wait_until(lambda: call_method(9000, "GetTopology"), 10, "nginx")
    error = run_command(program, "conditional" if "--conditional" in sys.argv else "plain").strip()
    if len(history) != 2:
        raise SetupError(f"no response was reset: {error}")
    history.append(read_cell())
    return history[-1][0] != 2 or error.startswith("write refused"), f"one Write returned {error}; (value, timestamp, conflict count) of the key: {history}"


run_script(check_write)
