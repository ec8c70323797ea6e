#!/usr/bin/env python3
"""A deleted value comes back after the only tile that holds its delete is recreated (P11).

Tile a deletes a key while b, which has its value, is cut off. All three disks of a are lost, and --recreate-lost-logs gives it the cells of b.

--control: b returns before the loss.
Usage: recreated_log_revives_value.py SHEAF_BINARY [--control]"""
from cluster import (AGREED, IS_CONTROL, Cluster, call_method, create_overlap, create_topology, create_triples, get_values, heal_network,
                     is_acknowledged, partition_network, read_overlap, run_main, wait_until, write_values)

def main() -> tuple[bool, str]:
    tiles = [{"name": "a", "node": "n0"}, {"name": "b", "node": "n3"}]
    cluster = Cluster(create_topology(create_triples(6), tiles, [create_overlap("a", "b", "border")]), "--disable-balancing").bootstrap_nodes()
    assert is_acknowledged(write_values(0, "a", "border", train=1))
    cluster.wait_until_settled()
    partition_network(range(3), range(3, 6))
    assert is_acknowledged(call_method(0, "Write", tile="a", writes=[{"strip": "border", "field": "position", "key": "train", "delete": True}]))
    if IS_CONTROL:
        heal_network()
        cluster.wait_until_settled()
    for index in range(3): cluster.wipe_node(index)
    heal_network()
    for index in range(3): cluster.start_node(index, "--recreate-lost-logs")
    response = wait_until(lambda: (read := read_overlap(3, "b", "a-b")).get("status") == AGREED and read, 40)
    assert response, "the overlap is not agreed"
    return bool(get_values(response)), f"a and b agreed on {get_values(response)} after the acknowledged delete"

run_main(main)
