"""W3, GO1: behind a proxy that repeats a POST, a write that was reported as refused commits later.

usage: python3 delayed_copy_commits_refused_write.py SHEAF_BINARY CHECKOUT [--control]

The write expects an unwritten key, and the key exists. nginx has "proxy_next_upstream error non_idempotent". Its first upstream, a
layer 4 proxy, resets the connection but still holds the request. nginx repeats it at a node, where the precondition fails. The key
is then deleted and purged, and the first copy arrives. In the control, it arrives before the deletion.
"""

import socket

from common import ARGUMENTS, Cluster, IS_CONTROL, SetupError, TcpProxy, build_go_program, build_topology, call_method, create_put, run_command, run_script, start_process, wait_until, write_cells

SOURCE = r'''
package main

import (
	"context"
	"fmt"
	"log"

	"github.com/sarnhold-transit/sheafstore/client"
)

func main() {
	store, err := client.Connect(context.Background(), client.Config{Routes: map[string]string{"t0": "127.0.0.1:9000"}})
	if err != nil {
		log.Fatal(err)
	}
	write := client.Put("p0", "position", "train", client.Integer(2))
	write.Precondition = client.IfUnchanged(nil)
	_, err = store.Write(context.Background(), "t0", write)
	fmt.Println(err)
}
'''
NGINX_CONFIG = """
daemon off; master_process off; pid nginx.pid; events {}
http {
  access_log off; client_body_temp_path t1; proxy_temp_path t2; fastcgi_temp_path t3; uwsgi_temp_path t4; scgi_temp_path t5;
  upstream nodes { server 127.0.0.1:9001 max_fails=0; server 127.0.0.1:8000 backup; }
  server { listen 127.0.0.1:9000; location / { proxy_pass http://nodes; include CHECKOUT/deploy/nginx.conf; proxy_next_upstream error non_idempotent; } }
}
"""


def read_cells():
    return call_method(8000, "ReadTile", tile="t0", strips=["p0"]).get("cells", [])


def check_write(directory):
    binary, checkout = ARGUMENTS
    program = build_go_program(checkout, directory, SOURCE)
    Cluster(binary, directory, build_topology(3, [0], []), "--purge-delay", "2s")
    write_cells(8000, "t0", [create_put("p0", "train", 1)])
    delayed_requests = []

    def delay_first_write(_, is_request, data):
        if is_request and b"/Write" in data and not delayed_requests:
            delayed_requests.append(data)
            return False

    def deliver_first_write():
        with socket.create_connection(("127.0.0.1", 8000), timeout=5) as connection:
            connection.sendall(delayed_requests[0])
            print("response to the first copy:", connection.makefile("rb").read())

    TcpProxy(9001, lambda: 8000, delay_first_write)
    (directory / "nginx.conf").write_text(NGINX_CONFIG.replace("CHECKOUT", checkout))
    start_process("nginx", "-p", directory, "-e", "nginx.log", "-c", "nginx.conf")
    wait_until(lambda: call_method(9000, "GetTopology"), 10, "nginx")
    error = run_command(program).strip()
    if not delayed_requests:
        raise SetupError(f"no request was delayed: {error}")
    if IS_CONTROL:
        deliver_first_write()
    write_cells(8000, "t0", [{"strip": "p0", "field": "position", "key": "train", "delete": True}])
    wait_until(lambda: not read_cells(), 30, "the key is purged")
    if not IS_CONTROL:
        deliver_first_write()
    cells = read_cells()
    return error.startswith("write refused") and bool(cells), f"Write returned {error}; the tile now has {cells}"


run_script(check_write)
