"""Reads the server streams of the Connect protocol."""

import http.client
import json
import struct
import threading
import time
from collections.abc import Iterator

ENVELOPE = struct.Struct(">BI")


def read_frames(port: int, procedure: str, codec: str, request: bytes) -> Iterator[bytes]:
    """Yields each message of the stream at port, the trailer included. codec is "json" or "proto"."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
    connection.request("POST", f"/sheaf.v1.{procedure}", ENVELOPE.pack(0, len(request)) + request, {"Content-Type": f"application/connect+{codec}"})
    response = connection.getresponse()
    while len(header := response.read(ENVELOPE.size)) == ENVELOPE.size:
        yield response.read(ENVELOPE.unpack(header)[1])


def read_messages(port: int, procedure: str, **request: object) -> Iterator[dict]:
    return map(json.loads, read_frames(port, procedure, "json", json.dumps(request).encode()))


def start_watch(port: int, **request: object) -> list[dict]:
    """Returns a list to which a thread appends each event, with its monotonic time of arrival as "receivedAt"."""
    events: list[dict] = []

    def receive_events() -> None:
        for message in read_messages(port, "SheafService/Watch", **request):
            events.extend({**event, "receivedAt": time.monotonic()} for event in message.get("events", []))

    threading.Thread(target=receive_events, daemon=True).start()
    return events
