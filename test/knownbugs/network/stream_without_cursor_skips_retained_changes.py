#!/usr/bin/env python3
"""A stream without a cursor omits the changes that the owner has evicted and both backups retain (P15).

--control: n0 has the default --change-retention-bytes.
Usage: stream_without_cursor_skips_retained_changes.py SHEAF_BINARY [--control]"""
from network_cluster import IS_CONTROL, run_script
from evicted_changes import REQUEST_COUNT, read_changes, start_cluster, write_changes


def check_start() -> tuple[bool, str]:
    cursors = write_changes(start_cluster(limited_nodes=[] if IS_CONTROL else [0]), 8002)
    (_, first_count), (_, second_count) = read_changes(8002, {}), read_changes(8002, cursors)
    assert second_count >= REQUEST_COUNT, f"the cursor gives {second_count} of {REQUEST_COUNT} changes"
    return first_count < second_count, f"a stream without a cursor gives {first_count} changes, and an old cursor {second_count}"


run_script(check_start)
