#!/usr/bin/env python3
"""A tile whose three replicas are cut off loses no acknowledged write to a successor with its name (P1, P4).

Three generations remove the tile, remove its nodes, and add the name again on another node. Each may wait for the heal.
Afterwards the successor must accept writes, and the former owner must acknowledge none that the successor lacks.

Usage: reused_tile_keeps_write.py SHEAF_BINARY"""
from cluster import (Cluster, call_method, create_overlap, create_topology, create_triples, get_values, heal_network, is_acknowledged,
                     partition_network, run_main, write_values)

def main() -> tuple[bool, str]:
    nodes = create_triples(6)  # The cluster state is placed on the last node and its backups.
    tiles, overlaps = [{"name": "west", "node": "n3"}, {"name": "east", "node": "n4"}], [create_overlap("west", "east", "line")]
    depot = {"name": "depot", "node": "n0", "private_strips": ["yard"]}
    cluster = Cluster(create_topology(nodes, tiles + [depot], overlaps), "--disable-balancing").bootstrap_nodes()
    cluster.command_node = 3
    assert is_acknowledged(write_values(0, "depot", "yard", before=1))
    cluster.wait_until_settled()
    partition_network(range(3), range(3, 6))
    remaining = [create_topology(nodes, tiles, overlaps, 2), create_topology(nodes[3:], tiles, overlaps, 3),
                 create_topology(nodes[3:], tiles + [{**depot, "node": "n5"}], overlaps, 4)]
    while remaining and cluster.apply_topology(remaining[0], "--delete-data", "--timeout", "15s", must_succeed=False).returncode == 0:
        remaining.pop(0)
    # An operator may skip a command that waits.
    if len(remaining) > 1:
        cluster.apply_topology({**remaining[-1], "generation": remaining[0]["generation"]}, "--delete-data", "--timeout", "5s", must_succeed=False)
    has_successor = any(tile["name"] == "depot" for tile in call_method(3, "GetTopology")["tiles"])
    expected_keys = {"during"} if is_acknowledged(write_values(0, "depot", "yard", during=2)) and has_successor else set()
    heal_network()
    for topology in remaining:
        cluster.apply_topology(topology, "--delete-data")
    cluster.wait_until_settled()
    assert is_acknowledged(write_values(3, "depot", "yard", successor=3))
    expected_keys |= {"successor", "healed"} if is_acknowledged(write_values(0, "depot", "yard", healed=4)) else {"successor"}
    keys = set(get_values(call_method(3, "ReadTile", tile="depot")))
    return keys != expected_keys, f"the successor holds {sorted(keys)}, expected {sorted(expected_keys)}"

run_main(main)
