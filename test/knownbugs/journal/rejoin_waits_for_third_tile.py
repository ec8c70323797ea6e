#!/usr/bin/env python3
"""A tile that joins a strip again refuses its reads and writes while any other tile of the strip is out of reach (P8).

On the line a - b - c, a leaves the strip, the machines of c stop, and a joins again. Its neighbour b has all of its cells.

--control: a joins for the first time.
Usage: rejoin_waits_for_third_tile.py SHEAF_BINARY [--control]"""
from cluster import AGREED, Cluster, IS_CONTROL, create_overlap, create_topology, create_triples, describe_response, read_overlap, run_main, wait_until, write_values

def create_line(generation, is_member):
    tiles = [{"name": name, "node": f"n{3 * index}"} for index, name in enumerate("acb")]
    overlaps = [create_overlap("a", "b", "border", *(["line"] if is_member else [])), create_overlap("b", "c", "line")]
    return create_topology(create_triples(9), tiles, overlaps, generation)

def is_agreed(): return read_overlap(0, "a", "a-b").get("status") == AGREED

def main():
    cluster = Cluster(create_line(1, not IS_CONTROL), "--disable-balancing").bootstrap_nodes()
    cluster.apply_topology(create_line(2, False), "--delete-data")
    cluster.kill_nodes(3, 4, 5)
    cluster.apply_topology(create_line(3, True) | {"base_generation": 2})
    has_bug = not wait_until(is_agreed, 10)
    summary = f"read of a-b: {describe_response(read_overlap(0, 'a', 'a-b'))}; write: {describe_response(write_values(0, 'a', 'line', train=1))}"
    for index in (3, 4, 5): cluster.start_node(index)
    assert wait_until(is_agreed, 30), "a-b is not agreed after c has returned"
    return has_bug, summary

run_main(main)
