"""Deadline of a write: on a stream that the node keeps reading, a write starts more than 1.9 s after its arrival at the socket.

The write "free" is the last of a stream whose earlier requests the node needs seconds to commit, since its backups are distant. 2 s
after the node's socket has acknowledged all bytes, a unary call writes "occupied". With --control no request precedes "free".
"""

import fcntl
import struct
import termios
import threading
import time
from http.client import HTTPConnection

from network_cluster import CLIENT_PORT, IS_CONTROL, Cluster, build_topology, build_write, run_script, wait_until
from limits.cluster import encode_envelope, encode_field

# A stream over HTTP/1.1 holds at most 4 MiB.
EARLIER_REQUEST_COUNT = 0 if IS_CONTROL else 120_000
DELAY_S = 2
LINK_DELAY_MS = 150


def encode_request(key: str, text: str) -> bytes:
    write = encode_field(1, "s") + encode_field(2, "note") + encode_field(3, key) + encode_field(4, encode_field(3, text))
    return encode_envelope(encode_field(1, "a") + encode_field(2, write))


def count_unacknowledged_bytes(connection: HTTPConnection) -> int:
    return struct.unpack("i", fcntl.ioctl(connection.sock, termios.TIOCOUTQ, bytes(4)))[0]


def check_deadline() -> tuple[bool, str]:
    cluster = Cluster(build_topology(3, {"a": 0, "b": 1}, {"ab": ("a", "b", ["s"])}), has_proxy=True)
    assert wait_until(cluster.is_redundant, 30)
    for step in range(1, 11):  # A sudden delay would cause a failover.
        cluster.set_links([0], [1, 2], delay_ms=LINK_DELAY_MS * step / 10)
        cluster.write_cells(0, "a", [build_write("s", "k", "x")])
    connection = HTTPConnection("127.0.0.1", CLIENT_PORT, timeout=60)
    body = encode_request("k", "x") * EARLIER_REQUEST_COUNT + encode_request("block", "free")
    connection.request("POST", "/sheaf.v1.SheafService/WriteStream", body, {"Content-Type": "application/connect+proto"})
    assert wait_until(lambda: count_unacknowledged_bytes(connection) == 0, 30)
    stream = connection.getresponse()
    assert stream.status == 200, stream.read()
    reader = threading.Thread(target=stream.read)
    reader.start()
    time.sleep(DELAY_S)
    cluster.write_cells(0, "a", [build_write("s", "block", "occupied")])
    reader.join()
    cells = cluster.call_method(0, "ReadOverlap", tile="a", overlap="ab", timeoutMs=2000)["cells"]
    value = next(cell["value"]["text"] for cell in cells if cell["key"] == "block")
    return value != "occupied", f"the key has {value!r} after the acknowledged 'occupied', which was sent {DELAY_S} s after 'free' had arrived"


run_script(check_deadline)
