#!/usr/bin/env python3
"""A running node that is cut off while a tile is added answers its reads and writes with not_found, which clients do not retry (FW1).

--control: the node is cut off after the addition.
Usage: cut_off_node_answers_not_found.py SHEAF_BINARY [--control]"""
from cluster import Cluster, IS_CONTROL, call_method, create_topology, create_triples, describe_response, is_acknowledged, partition_network, run_main, write_values

def main():
    nodes, tiles = create_triples(6), [{"name": name, "node": "n3", "private_strips": [f"{name}-yard"]} for name in ("west", "east")]
    cluster = Cluster(create_topology(nodes, tiles[:1]), "--disable-balancing").bootstrap_nodes()
    cluster.command_node = 3
    assert call_method(0, "ReadTile", tile="east")["code"] == "not_found"
    if not IS_CONTROL: partition_network([0], range(1, 6))
    cluster.apply_topology(create_topology(nodes, tiles, generation=2))
    partition_network([0], range(1, 6))
    assert is_acknowledged(write_values(3, "east", "east-yard", train=1))
    responses = [call_method(0, "ReadTile", tile="east"), write_values(0, "east", "east-yard", train=2)]
    return any(response.get("code") == "not_found" for response in responses), f"read and write at n0: {[describe_response(response) for response in responses]}"

run_main(main)
