#!/usr/bin/env python3
"""Until an upgrade from 6f7d712 is finalized, an agreed read of a wide strip holds a part of a request, although every node runs the new release.

The first of eight tiles in a chain writes one value to 9,000 keys in each request, and the others are read. There is no fault.
The sequences of package order, which show a gap, are sent only from cluster version 6.

--control: the upgrade is finalized.
Usage: unfinalized_read_holds_part_of_request.py SHEAF_BINARY FORMAT_5_BINARY [--control]"""
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import AGREED, ARGUMENTS, IS_CONTROL, Cluster, call_method, create_node, create_overlap, create_topology, get_values, run_main, write_values

NODE_COUNT, TILE_COUNT, KEY_COUNT, DURATION_S = 4, 8, 9000, 40


def write_requests() -> None:
    for value in itertools.count(1):
        write_values(0, "t0", "junction", **{f"key-{index}": value for index in range(KEY_COUNT)})
        time.sleep(0.03)


def read_overlap_repeatedly(index: int, deadline: float, partial_reads: list[str]) -> int:
    """Returns the number of agreed reads with cells. It stops at deadline, or once partial_reads has an entry."""
    agreed_count = 0
    while time.monotonic() < deadline and not partial_reads:
        response = call_method(index % NODE_COUNT, "ReadOverlap", tile=f"t{index}", overlap=f"t{index}-t{index + 1}")
        if response.get("status") == AGREED and (values := get_values(response)):
            agreed_count += 1
            if len(values) != KEY_COUNT or len(set(values.values())) > 1:
                partial_reads.append(f"an agreed read of t{index} has {len(values)} of {KEY_COUNT} keys, from the requests {sorted(set(values.values()))}")
    return agreed_count


def main() -> tuple[bool, str]:
    tiles = [{"name": f"t{index}", "node": f"n{index % NODE_COUNT}"} for index in range(TILE_COUNT)]
    overlaps = [create_overlap(f"t{index}", f"t{index + 1}", "junction") for index in range(TILE_COUNT - 1)]
    topology = create_topology([create_node(index) for index in range(NODE_COUNT)], tiles, overlaps)
    cluster = Cluster(topology, "--disable-balancing", binary=ARGUMENTS[1]).bootstrap_nodes()
    cluster.upgrade_nodes(finalizes=IS_CONTROL)
    threading.Thread(target=write_requests, daemon=True).start()
    deadline, partial_reads = time.monotonic() + DURATION_S, []
    agreed_count = sum(ThreadPoolExecutor(TILE_COUNT).map(lambda index: read_overlap_repeatedly(index, deadline, partial_reads), range(1, TILE_COUNT - 1)))
    assert agreed_count, "no read is agreed"
    return bool(partial_reads), partial_reads[0] if partial_reads else f"each of {agreed_count} agreed reads holds one whole request"


run_main(main)
