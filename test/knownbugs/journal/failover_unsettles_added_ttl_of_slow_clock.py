#!/usr/bin/env python3
"""After an apply has added ttl_ms, a failover unsettles a strip with older values, if the new owner's clock is behind the controller's (P2, F1; K613).

recordTTLStarts dates the TTL by the node's own clock only if the node owns a tile at the apply, and only in memory. A backup without a tile
has no such date, and counts the older value as overdue when it takes over.

--control: the clocks agree. --no-failover: the owner keeps running. Needs amd64.
Usage: failover_unsettles_added_ttl_of_slow_clock.py SHEAF_BINARY [--no-failover] [--control]"""
import os
import sys
import time

from cluster import AGREED, IS_CONTROL, Cluster, create_overlap, create_topology, create_triples, has_flag, is_acknowledged, read_overlap, run_main, write_values

sys.path.append(os.path.join(os.path.dirname(__file__), os.pardir))
from feeds.wall_clock import set_clock_offset

TTL_S, CLOCK_OFFSET_S = 12, -5


def create_generation(generation: int, has_ttl: bool) -> dict:
    tiles = [{"name": "a", "node": "n3"}, {"name": "b", "node": "n0"}]
    topology = create_topology(create_triples(9), tiles, [create_overlap("a", "b", "border")], generation)
    topology["fields"][0] |= {"ttl_ms": TTL_S * 1000} if has_ttl else {}
    return topology


def main() -> tuple[bool, str]:
    cluster = Cluster(create_generation(1, False), "--disable-balancing").bootstrap_nodes()
    try:
        for index in () if IS_CONTROL else (3, 4, 5): set_clock_offset(cluster.nodes[index].pid, CLOCK_OFFSET_S)
    except OSError as error:
        return True, f"skipped, because this host cannot set the clock of a process: {error}"
    assert is_acknowledged(write_values(3, "a", "border", train=1))
    time.sleep(TTL_S + 6)
    cluster.apply_topology(create_generation(2, True))
    applied_at, failures, read_count = time.monotonic(), [], 0
    if not has_flag("no-failover"): cluster.kill_nodes(3)
    time.sleep(1)
    while (age := time.monotonic() - applied_at) < TTL_S + 5:
        read_count += 1
        if (read := read_overlap(4, "a", "a-b")).get("status") != AGREED:
            failures.append((round(age, 1), read.get("reason")))
        time.sleep(0.5)
    return len(failures) > 3, f"{len(failures)} of {read_count} reads after the apply were unsettled {failures[:1] + failures[-1:]}, with a TTL of {TTL_S} s"


run_main(main)
