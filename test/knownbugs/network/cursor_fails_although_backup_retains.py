#!/usr/bin/env python3
"""A cursor fails with out_of_range because the owner has dropped changes that both backups still retain (P15).

Only n0 has a small --change-retention-bytes, like a node that is short of memory. The cursor is tried at n0, and again after a move to n1.

--control: n0 has the default limit.
Usage: cursor_fails_although_backup_retains.py SHEAF_BINARY [--control]"""
import os
import signal
import time

from network_cluster import IS_CONTROL, Cluster, build_topology, build_write, run_script, wait_until
from common.streams import read_messages

REQUEST_COUNT = 200


def read_changes(cursors: dict[str, str]) -> tuple[str, int]:
    """Returns the cursor at which the stream has caught up and the number of changes, or ("", 0) after out_of_range."""
    change_count = 0
    for message in read_messages(8002, "ChangeService/StreamChanges", tiles=["east"], cursors=cursors):
        if "error" in message:
            assert message["error"]["code"] == "out_of_range", message
            return "", 0
        for part in message.get("tiles", []):
            change_count += len(part.get("changes", []))
            if part.get("caughtUp"):
                return part["cursor"], change_count
    raise AssertionError("the stream has ended without an error")


def check_cursor() -> tuple[bool, str]:
    topology = build_topology(3, {"east": 0}, {})
    topology["tiles"][0]["private_strips"] = ["depot"]
    cluster = Cluster(topology, ["--failure-timeout", "3s"])
    if not IS_CONTROL:
        cluster.stop_node(0, signal.SIGTERM)
        cluster.start_node(0, "--change-retention-bytes", "1000000")
    assert wait_until(lambda: cluster.call_method(0, "ReadTile", {"Sheaf-Forward": "never"}, tile="east") is not None, 30), "n0 does not own the tile"
    cursors = {"east": read_changes({})[0]}
    for _ in range(REQUEST_COUNT):
        cluster.write_cells(0, "east", [build_write("depot", "key", os.urandom(20_000).hex())])
        time.sleep(0.02)
    time.sleep(3)
    _, first_count = read_changes(cursors)
    cluster.run_command("cluster", "move-tile", "east", "n1")
    _, second_count = read_changes(cursors)
    assert second_count >= REQUEST_COUNT, f"n1 has {second_count} of {REQUEST_COUNT} changes"
    return first_count < second_count, f"the cursor gives {first_count} changes while n0 owns the tile, and then {second_count} while n1 does"


run_script(check_cursor)
