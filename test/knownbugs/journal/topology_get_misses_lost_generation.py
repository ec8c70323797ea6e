#!/usr/bin/env python3
"""Without a controller, `topology get` prints an old generation if only unreachable nodes have the current one.

n0 to n2 are cut off while generation 2 is applied. The other nodes, which hold the cluster state, then die.
--control: no partition.
Usage: topology_get_misses_lost_generation.py SHEAF_BINARY [--control]"""
import re
from cluster import Cluster, IS_CONTROL, create_topology, create_triples, heal_network, partition_network, run_main

def main():
    nodes, tile = create_triples(6), {"name": "west", "node": "n3", "private_strips": ["yard"]}
    cluster = Cluster(create_topology(nodes, [tile]), "--disable-balancing").bootstrap_nodes()
    if not IS_CONTROL: partition_network(range(3), range(3, 6))
    cluster.apply_topology(create_topology(nodes, [{**tile, "labels": {"name": "West"}}], generation=2), node=3)
    cluster.kill_nodes(3, 4, 5)
    heal_network()
    result = cluster.run_command("topology", "get", node=0, must_succeed=False)
    generations = re.findall(r'"generation": *(\d+)', result.stdout)
    return generations == ["1"], f"after generation 2 was applied, topology get exited with {result.returncode} and printed the generations {generations}"

run_main(main)
