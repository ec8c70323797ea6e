#!/usr/bin/env python3
"""A backup is down for several times --change-retention while the owner keeps evicting changes. A stream without a cursor does not begin.

--control: the backup runs.
Usage: stream_waits_beyond_retention.py SHEAF_BINARY [--control]"""
import os
import subprocess
import sys
import threading
import time

from cluster import BINARY, IS_CONTROL, Cluster, call_method, create_topology, create_triples, get_address, run_main, start_process

sys.path.append(os.path.join(os.path.dirname(__file__), os.pardir))
from common.streams import read_messages

RETENTION_S = 4

def receives_part(timeout_s: float) -> bool:
    deadline = time.monotonic() + timeout_s
    for message in read_messages(8000, "ChangeService/StreamChanges"):
        assert "error" not in message, message
        if message.get("tiles") or time.monotonic() > deadline:
            return bool(message.get("tiles"))
    raise AssertionError("the stream has ended")

def write_notes() -> None:
    while True:
        call_method(0, "Write", tile="west", writes=[{"strip": "depot", "field": "note", "key": "k", "value": {"text": os.urandom(20000).hex()}}])
        time.sleep(0.05)

def main() -> tuple[bool, str]:
    topology = create_topology(create_triples(3), [{"name": "west", "node": "n0", "private_strips": ["depot"]}]) | {"fields": [{"name": "note", "type": "text"}]}
    cluster = Cluster(topology, "--failure-timeout", "1s", "--change-retention", f"{RETENTION_S}s", "--change-retention-bytes", "300000").bootstrap_nodes()
    # A running archiver keeps the retention active.
    start_process([BINARY, "archive", f"{cluster.directory}/archive", "--address", get_address(0)], stderr=subprocess.DEVNULL)
    receives_part(5)
    threading.Thread(target=write_notes, daemon=True).start()
    time.sleep(2)
    if not IS_CONTROL:
        cluster.kill_nodes(2)
    time.sleep(RETENTION_S + 1)
    has_begun = receives_part(4 * RETENTION_S)
    return not has_begun, f"the stream has begun within {4 * RETENTION_S} s: {has_begun}"

run_main(main, 80)
