#!/usr/bin/env python3
"""A cursor fails with out_of_range while the only replica that retains its changes is down, instead of waiting for it (P15).

--no-cursor: the stream has no cursor, and omits them instead.
--control: that replica keeps running.
Usage: cursor_fails_while_retaining_backup_is_down.py SHEAF_BINARY [--no-cursor] [--control]"""
import signal
import sys
import threading

from network_cluster import IS_CONTROL, run_script, wait_until
from evicted_changes import REQUEST_COUNT, read_changes, start_cluster, write_changes


def check_cursor() -> tuple[bool, str]:
    cluster = start_cluster(limited_nodes=[0, 1])
    cursors = write_changes(cluster, 8000)
    if "--no-cursor" in sys.argv:
        cursors = {}
    assert read_changes(8000, cursors)[1] >= REQUEST_COUNT, "n2 does not retain the changes"
    restart = threading.Timer(6, cluster.start_node, [2])
    if not IS_CONTROL:
        cluster.stop_node(2, signal.SIGKILL)
        restart.start()
    _, first_count = read_changes(8000, cursors)
    if not IS_CONTROL:
        restart.join()
    assert wait_until(lambda: read_changes(8000, cursors)[1] >= REQUEST_COUNT, 30), "n2 has lost the changes"
    return first_count < REQUEST_COUNT, f"the cursor gives {first_count} of {REQUEST_COUNT} changes at first, and all of them later"


run_script(check_cursor)
