#!/usr/bin/env python3
"""With default settings, no fault and a round trip of 20 ms between all nodes, a district watch reports healthy overlaps as BACKLOG.

Twelve tiles share a line whose values have a TTL of 700 ms, and get 300 writes a second. An overlap's event can wait only within
the watch's timeout for the same cells and expiries at the source overlap (internal/server/district).

--control: the nodes have no delay, no value expires, and timeoutMs is 1,000.
Usage: district_reports_backlog.py SHEAF_BINARY [--control]"""
import collections
import time
from concurrent.futures import ThreadPoolExecutor

from network_cluster import IS_CONTROL, Cluster, build_topology, build_write, run_script, wait_until
from common.streams import start_watch

TILE_COUNT, WRITES_PER_SECOND, DURATION_S, MAX_BACKLOG_SHARE = 12, 300, 10, 0.02


def check_events() -> tuple[bool, str]:
    tiles = {f"t{index}": index for index in range(TILE_COUNT)}
    overlaps = {f"t{index}-t{index + 1}": (f"t{index}", f"t{index + 1}", ["line"]) for index in range(TILE_COUNT - 1)}
    field = {"name": "position", "type": "integer"} | ({} if IS_CONTROL else {"ttl_ms": 700})
    cluster = Cluster(build_topology(TILE_COUNT, tiles, overlaps, [field]), has_proxy=True)
    cluster.set_links(range(TILE_COUNT), range(TILE_COUNT), delay_ms=0 if IS_CONTROL else 10)
    events = start_watch(8000, tiles=list(tiles), timeoutMs=1000 if IS_CONTROL else 0)
    assert wait_until(lambda: {event.get("overlap") for event in events} >= overlaps.keys(), 20), "the watch lacks an overlap"
    time.sleep(2)
    started_at = time.monotonic()

    def write_keys(node: int) -> None:
        for index in range(node, DURATION_S * WRITES_PER_SECOND, TILE_COUNT):
            if time.monotonic() < started_at + DURATION_S:
                time.sleep(max(0, started_at + index / WRITES_PER_SECOND - time.monotonic()))
                cluster.write_cells(node, f"t{node}", [build_write("line", f"key-{index}", index)])

    list(ThreadPoolExecutor(TILE_COUNT).map(write_keys, range(TILE_COUNT)))
    reason_counts = collections.Counter(event.get("reason") for event in events if "overlap" in event and event["receivedAt"] > started_at)
    assert reason_counts, "the watch has no events"
    backlog_count = reason_counts["UNSETTLED_REASON_BACKLOG"]
    return backlog_count > MAX_BACKLOG_SHARE * reason_counts.total(), f"{backlog_count} of {reason_counts.total()} events of overlaps were BACKLOG"


run_script(check_events)
