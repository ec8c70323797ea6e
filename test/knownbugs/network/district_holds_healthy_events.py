#!/usr/bin/env python3
"""While a district waits for the cells of a wide strip, the healthy overlaps of that tile get no event within two heartbeat intervals.

A watch with timeoutMs 1,000 covers the line a - b - c - d - e, which is cut between c and d. Each side writes once. The border d-f is healthy.
The district holds each response of d for half of the timeout (internal/server/district/watch.go).

--control: nothing is written.
Usage: district_holds_healthy_events.py SHEAF_BINARY [--control]"""
import itertools
import time

from network_cluster import IS_CONTROL, Cluster, build_topology, build_write, run_script, wait_until
from common.streams import start_watch

AGREED, OBSERVATION_S, MAX_SILENCE_S = "OVERLAP_STATUS_AGREED", 12, 1.5
NODES_BY_TILE = {"a": 3, "b": 4, "c": 5, "d": 0, "e": 1, "f": 2}


def check_events() -> tuple[bool, str]:
    overlaps = {f"{first}-{second}": (first, second, ["line"]) for first, second in ("ab", "bc", "ac", "cd", "de")} | {"d-f": ("d", "f", ["border"])}
    cluster = Cluster(build_topology(6, NODES_BY_TILE, overlaps, group_size=3), ["--failure-timeout", "1s"], has_proxy=True)
    events = start_watch(8003, tiles=list(NODES_BY_TILE), timeoutMs=1000)

    def list_agreed_times(**subject: str) -> list[float]:
        return [event["receivedAt"] for event in events if event.get("status") == AGREED and subject.items() <= event.items()]

    assert wait_until(lambda: list_agreed_times(overlap="d-f") and list_agreed_times(strip="line"), 20), "the district is not agreed"
    cluster.set_links(range(3), range(3, 6), loss_percent=100)
    time.sleep(2)
    if not IS_CONTROL:
        cluster.write_cells(0, "d", [build_write("line", "train-7", 1)])
        cluster.write_cells(3, "a", [build_write("line", "train-8", 1)])
    started_at = time.monotonic()
    time.sleep(OBSERVATION_S)
    times = [started_at, *(moment for moment in list_agreed_times(overlap="d-f") if moment > started_at), time.monotonic()]
    assert cluster.call_method(0, "ReadOverlap", tile="d", overlap="d-f", timeoutMs=1000)["status"] == AGREED, "d-f is not healthy"
    silence_s = max(later - earlier for earlier, later in itertools.pairwise(times))
    return silence_s > MAX_SILENCE_S, f"d-f had {len(times) - 2} agreed events in {OBSERVATION_S} s, with gaps of up to {silence_s:.1f} s"


run_script(check_events)
