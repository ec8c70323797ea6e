#!/usr/bin/env python3
"""A cursor fails with out_of_range because the owner has dropped changes that both backups still retain (P15).

Only n0 has a small --change-retention-bytes, like a node that is short of memory. The cursor is tried at n0, and again after a move to n1.

--control: n0 has the default limit.
Usage: cursor_fails_although_backup_retains.py SHEAF_BINARY [--control]"""
from network_cluster import IS_CONTROL, run_script
from evicted_changes import REQUEST_COUNT, read_changes, start_cluster, write_changes


def check_cursor() -> tuple[bool, str]:
    cluster = start_cluster(limited_nodes=[] if IS_CONTROL else [0])
    cursors = write_changes(cluster, 8002)
    _, first_count = read_changes(8002, cursors)
    cluster.run_command("cluster", "move-tile", "east", "n1")
    _, second_count = read_changes(8002, cursors)
    assert second_count >= REQUEST_COUNT, f"n1 has {second_count} of {REQUEST_COUNT} changes"
    return first_count < second_count, f"the cursor gives {first_count} changes while n0 owns the tile, and then {second_count} while n1 does"


run_script(check_cursor)
