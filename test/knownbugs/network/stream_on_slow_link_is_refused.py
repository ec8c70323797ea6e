#!/usr/bin/env python3
"""api.md: a healthy node refuses writes of one WriteStream whose client has a slow uplink, obeys flow control and reads every response.

The client has HTTP/2's default stream window of 64 KiB, like grpc-go.
--control: the uplink has no limit.
Usage: stream_on_slow_link_is_refused.py SHEAF_BINARY [--control]"""
import socket
import struct
import subprocess
import threading
import time

from network_cluster import CLIENT_PORT, IS_CONTROL, Cluster, build_topology, run_script, wait_until

DATA, HEADERS, SETTINGS, PING, WINDOW_UPDATE = 0, 1, 4, 6, 8
END_STREAM, WRITE_COUNT = 1, 25_000


def encode_field(number: int, value: bytes) -> bytes:
    return bytes([number << 3 | 2, len(value)]) + value


def encode_request(key: str) -> bytes:
    write = encode_field(1, b"border") + encode_field(2, b"note") + encode_field(3, key.encode()) + encode_field(4, encode_field(3, b"occupied"))
    request = encode_field(1, b"a") + encode_field(2, write)
    return struct.pack(">BI", 0, len(request)) + request


def run_stream(body: bytes) -> bytes:
    """Sends body as one gRPC call on its own connection, and returns the body of the response."""
    connection, condition, windows, parts = socket.create_connection(("127.0.0.1", CLIENT_PORT)), threading.Condition(), [65535, 65535], []

    def send_frame(kind: int, flags: int, stream_id: int, payload: bytes) -> None:
        with condition:
            connection.sendall(len(payload).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream_id) + payload)

    def send_body() -> None:
        offset = 0
        while offset < len(body):
            with condition:
                condition.wait_for(lambda: min(windows) > 0)
                size = min(*windows, 16384, len(body) - offset)
                windows[:] = [window - size for window in windows]
            send_frame(DATA, END_STREAM * (offset + size == len(body)), 1, body[offset:offset + size])
            offset += size

    connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
    send_frame(SETTINGS, 0, 0, b"")
    send_frame(WINDOW_UPDATE, 0, 0, struct.pack(">I", 1 << 30))
    headers = {":method": "POST", ":scheme": "http", ":authority": "127.0.0.1", ":path": "/sheaf.v1.SheafService/WriteStream", "content-type": "application/grpc"}
    send_frame(HEADERS, 4, 1, b"".join(bytes([0, len(name)]) + name.encode() + bytes([len(value)]) + value.encode() for name, value in headers.items()))
    threading.Thread(target=send_body, daemon=True).start()
    reader = connection.makefile("rb", 1 << 20)
    while len(header := reader.read(9)) == 9:
        (kind, flags, stream_id), payload = struct.unpack(">BBI", header[3:]), reader.read(int.from_bytes(header[:3], "big"))
        if kind == DATA:
            parts.append(payload)
            if payload:
                send_frame(WINDOW_UPDATE, 0, 1, struct.pack(">I", len(payload)))
        elif kind == HEADERS and flags & END_STREAM:
            break
        elif kind == WINDOW_UPDATE or kind == SETTINGS and not flags:
            with condition:
                if kind == SETTINGS:
                    windows[1] += dict(struct.iter_unpack(">HI", payload)).get(4, 65535) - 65535
                    send_frame(SETTINGS, 1, 0, b"")
                else:
                    windows[stream_id] += int.from_bytes(payload, "big")
                condition.notify()
        elif kind == PING and not flags:
            send_frame(PING, 1, 0, payload)
    return b"".join(parts)


def check_stream() -> tuple[bool, str]:
    cluster = Cluster(build_topology(3, {"a": 0, "b": 1}, {"ab": ("a", "b", ["border"])}))
    assert wait_until(cluster.is_redundant, 30)
    commands = [
        "ip link set lo mtu 1500", "tc qdisc add dev lo root handle 1: htb", "tc class add dev lo parent 1: classid 1:4 htb rate 700kbit",
        "tc qdisc add dev lo parent 1:4 pfifo limit 1000",
        f"tc filter add dev lo parent 1: protocol ip u32 match ip protocol 6 0xff match ip dport {CLIENT_PORT} 0xffff flowid 1:4",
    ]
    for command in [] if IS_CONTROL else commands:
        subprocess.run(command.split(), check=True, capture_output=True)
    start_time = time.monotonic()
    response = run_stream(b"".join(encode_request(f"key-{index % 100}") for index in range(WRITE_COUNT)))
    refused_count, response_count, offset = response.count(b"behind with this connection"), 0, 0
    while offset < len(response):
        response_count, offset = response_count + 1, offset + 5 + int.from_bytes(response[offset + 1:offset + 5], "big")
    assert response_count == WRITE_COUNT, f"{response_count} responses, expected {WRITE_COUNT}"
    return refused_count > 0, f"of {WRITE_COUNT} writes in {time.monotonic() - start_time:.1f} s, {refused_count} were refused as late"


run_script(check_stream)
