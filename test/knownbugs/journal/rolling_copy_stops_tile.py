#!/usr/bin/env python3
"""A tile whose restored log lacks a request that a neighbour holds serves no part of it, until the operator accepts the loss.

One request writes a private and a shared cell at west, between the copies of west's machines and those of east's.

Usage: rolling_copy_stops_tile.py SHEAF_BINARY"""
import shutil

from cluster import Cluster, call_method, create_overlap, create_topology, create_triples, get_values, is_acknowledged, run_main, wait_until

def main() -> tuple[bool, str]:
    tiles = [{"name": "west", "node": "n0", "private_strips": ["yard"]}, {"name": "east", "node": "n3"}]
    cluster = Cluster(create_topology(create_triples(6), tiles, [create_overlap("west", "east", "border")]), "--disable-balancing").bootstrap_nodes()
    writes = [{"strip": strip, "field": "position", "key": strip, "value": {"integer": 1}} for strip in ("yard", "border")]
    for index in range(6):
        if index == 3:
            assert is_acknowledged(call_method(0, "Write", tile="west", writes=writes))
            cluster.wait_until_settled()
        cluster.stop_nodes(index)
        shutil.copytree(cluster.get_data_directory(index), f"{cluster.directory}/backup{index}")
        cluster.start_node(index)
        cluster.wait_until_settled()
    cluster.kill_nodes(*range(6))
    for index in range(6):
        cluster.restore_node(index)
    def is_request_split() -> bool:
        return len(get_values(call_method(0, "ReadTile", tile="west"))) == 1
    if wait_until(is_request_split, 15):
        return True, "west serves one of the request's two cells"
    status = cluster.run_command("status").stdout
    assert "accept-data-loss" in status, status
    cluster.run_command("cluster", "accept-data-loss", "west")
    cluster.wait_until_settled()
    return False, "west served no part of the request, and went on after accept-data-loss"

run_main(main)
