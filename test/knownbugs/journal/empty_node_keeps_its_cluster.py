#!/usr/bin/env python3
"""An empty node with the correct file joins no other cluster that lists its address (P1).

The address of n2 once belonged to a staging cluster, which still runs, lists it, and has a later generation.
n2 loses its disk, and starts while it is cut off from its own cluster. A staging node restarts, and so contacts it.

Usage: empty_node_keeps_its_cluster.py SHEAF_BINARY"""
from cluster import (AGREED, Cluster, create_node, create_overlap, create_topology, get_values, heal_network, is_acknowledged,
                     partition_network, read_overlap, run_main, wait_until, write_values)

def main() -> tuple[bool, str]:
    tiles, overlaps = [{"name": "west", "node": "n2"}, {"name": "east", "node": "n1"}], [create_overlap("west", "east", "border")]
    staging_nodes = [create_node(0, slot=10), create_node(1, slot=11), create_node(2)]
    staging = Cluster(create_topology(staging_nodes, tiles, overlaps)).bootstrap_nodes()
    staging.apply_topology(create_topology(staging_nodes, tiles + [{"name": "extra", "node": "n0", "private_strips": ["yard"]}], overlaps, 2))
    assert is_acknowledged(write_values(10, "west", "border", staging=1))
    staging.wait_until_settled()
    staging.wipe_node(2)
    cluster = Cluster(create_topology([create_node(index) for index in range(3)], tiles, overlaps)).bootstrap_nodes()
    assert is_acknowledged(write_values(2, "west", "border", production=1))
    cluster.wait_until_settled()
    cluster.wipe_node(2)
    partition_network([2], [0, 1])
    cluster.start_node(2)
    staging.stop_nodes(1)
    staging.start_node(1)
    def is_agreed_at_n2() -> bool:
        return read_overlap(2, "west", "west-east").get("status") == AGREED
    wait_until(is_agreed_at_n2, 25)
    heal_network()
    assert wait_until(is_agreed_at_n2, 30), "n2 serves no cluster"
    is_foreign, write = "staging" in get_values(read_overlap(2, "west", "west-east")), write_values(2, "west", "border", later=2)
    final = read_overlap(0, "west", "west-east")
    assert final.get("status") == AGREED, final
    is_lost = is_acknowledged(write) and "later" not in get_values(final)
    return is_foreign or is_lost, f"foreign cells: {is_foreign}; acknowledged write lost: {is_lost}"

run_main(main)
