"""P4: a write without a sequence that a proxy holds back replaces a later, acknowledged write.

A TCP proxy takes the request "free" and keeps it for 5 s. Its client gives up, and writes "occupied" directly. The proxy then delivers
the request on a healthy connection, where nothing shows its age. With --control both writes have a producer and a sequence.
"""

import socket
import threading
import time
from contextlib import suppress
from http.client import HTTPConnection
from json import dumps

from network_cluster import CLIENT_PORT, IS_CONTROL, Cluster, build_topology, build_write, run_script, wait_until

DELAY_S = 5


def build_request(value: str, sequence: int) -> dict:
    return {"tile": "a", "writes": [build_write("border", "block", value)]} | ({"producerId": "gateway", "sequence": sequence} if IS_CONTROL else {})


def deliver_late(listener: socket.socket) -> None:
    downstream, _ = listener.accept()
    with downstream, socket.create_connection(("127.0.0.1", CLIENT_PORT)) as upstream:
        time.sleep(DELAY_S)
        while data := downstream.recv(1 << 16):
            upstream.sendall(data)
        upstream.recv(1 << 16)


def check_order() -> tuple[bool, str]:
    cluster = Cluster(build_topology(3, {"a": 0, "b": 1}, {"ab": ("a", "b", ["border"])}))
    assert wait_until(cluster.is_redundant, 30)
    listener = socket.create_server(("127.0.0.1", 0))
    proxy = threading.Thread(target=deliver_late, args=(listener,))
    proxy.start()
    connection = HTTPConnection(*listener.getsockname(), timeout=2.5)
    connection.request("POST", "/sheaf.v1.SheafService/Write", dumps(build_request("free", 1)), {"Content-Type": "application/json"})
    with suppress(TimeoutError):
        connection.getresponse()
    connection.close()
    cluster.call_method(0, "Write", **build_request("occupied", 2))
    proxy.join()
    value = cluster.call_method(0, "ReadOverlap", tile="a", overlap="ab", timeoutMs=2000)["cells"][0]["value"]["text"]
    return value != "occupied", f"the key has {value!r} after the acknowledged 'occupied'"


run_script(check_order)
