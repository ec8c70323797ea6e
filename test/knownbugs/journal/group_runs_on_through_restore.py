#!/usr/bin/env python3
"""All replicas of a tile run on behind a partition while the other machines are restored, and acknowledge writes after the heal (P1).

The restored history never gets those writes. Both sides are confirmed, so neither yields to the other.

--control: no directory is restored.
Usage: group_runs_on_through_restore.py SHEAF_BINARY [--control]"""
import time

from cluster import (IS_CONTROL, Cluster, call_method, create_overlap, create_topology, create_triples, get_values, heal_network,
                     is_acknowledged, partition_network, run_main, wait_until, write_values)

def main() -> tuple[bool, str]:
    tiles = [{"name": "a", "node": "n0"}, {"name": "b", "node": "n5"}]
    cluster = Cluster(create_topology(create_triples(6), tiles, [create_overlap("a", "b", "border")]), "--disable-balancing").bootstrap_nodes()
    cluster.back_up_nodes()
    time.sleep(2)
    cluster.kill_nodes(3, 4, 5)
    partition_network(range(3), range(3, 6))
    for index in range(3, 6): (cluster.start_node if IS_CONTROL else cluster.restore_node)(index)
    time.sleep(8)
    heal_network()
    time.sleep(8)
    if not is_acknowledged(write_values(0, "a", "border", train=1)):
        return False, "the write is refused"
    has_arrived = bool(wait_until(lambda: get_values(call_method(5, "ReadTile", tile="b")), 10))
    return not has_arrived, f"an acknowledged write has {'' if has_arrived else 'not '}reached tile b"

run_main(main)
