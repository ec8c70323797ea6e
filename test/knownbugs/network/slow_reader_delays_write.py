"""Deadline of a write: behind a slow reader of responses, a write starts more than 1.9 s after its arrival at the socket.

The write "free" is the last of a stream whose client reads at most 30,000 responses a second. 2 s after the node's socket has
acknowledged all bytes, a unary call writes "occupied". With --control no request precedes "free".
"""

import fcntl
import socket
import struct
import termios
import time
from http.client import HTTPConnection, HTTPResponse
from pathlib import Path

from network_cluster import CLIENT_PORT, IS_CONTROL, Cluster, build_topology, build_write, run_script, wait_until
from common.streams import ENVELOPE
from limits.cluster import encode_envelope, encode_field

# A stream over HTTP/1.1 holds at most 4 MiB.
EARLIER_REQUEST_COUNT = 0 if IS_CONTROL else 120_000
DELAY_S = 2
BATCH_RESPONSE_COUNT, BATCH_INTERVAL_S = 1500, 0.05


def encode_request(key: str, text: str) -> bytes:
    write = encode_field(1, "s") + encode_field(2, "note") + encode_field(3, key) + encode_field(4, encode_field(3, text))
    return encode_envelope(encode_field(1, "a") + encode_field(2, write))


def count_unacknowledged_bytes(connection: HTTPConnection) -> int:
    return struct.unpack("i", fcntl.ioctl(connection.sock, termios.TIOCOUTQ, bytes(4)))[0]


def read_responses(stream: HTTPResponse, count: int) -> None:
    for _ in range(count):
        stream.read(ENVELOPE.unpack(stream.read(ENVELOPE.size))[1])


def check_deadline() -> tuple[bool, str]:
    # The node's socket takes few responses, whatever the kernel's automatic tuning would choose.
    Path("/proc/sys/net/ipv4/tcp_wmem").write_text(f"4096 {64 << 10} {64 << 10}")
    cluster = Cluster(build_topology(3, {"a": 0, "b": 1}, {"ab": ("a", "b", ["s"])}))
    assert wait_until(cluster.is_redundant, 30)
    connection = HTTPConnection("127.0.0.1", CLIENT_PORT, timeout=60)
    connection.connect()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
    body = encode_request("k", "x") * EARLIER_REQUEST_COUNT + encode_request("block", "free")
    connection.request("POST", "/sheaf.v1.SheafService/WriteStream", body, {"Content-Type": "application/connect+proto"})
    assert wait_until(lambda: count_unacknowledged_bytes(connection) == 0, 30)
    arrival_time, stream, unread_count = time.monotonic(), connection.getresponse(), EARLIER_REQUEST_COUNT + 1
    assert stream.status == 200, stream.read()
    while time.monotonic() < arrival_time + DELAY_S:
        count = min(unread_count, BATCH_RESPONSE_COUNT)
        read_responses(stream, count)
        unread_count -= count
        time.sleep(BATCH_INTERVAL_S)
    cluster.write_cells(0, "a", [build_write("s", "block", "occupied")])
    stream.read()
    cells = cluster.call_method(0, "ReadOverlap", tile="a", overlap="ab", timeoutMs=2000)["cells"]
    value = next(cell["value"]["text"] for cell in cells if cell["key"] == "block")
    return value != "occupied", f"the key has {value!r} after the acknowledged 'occupied', which was sent {DELAY_S} s after 'free' had arrived"


run_script(check_deadline)
