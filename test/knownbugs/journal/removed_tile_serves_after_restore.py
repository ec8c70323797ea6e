#!/usr/bin/env python3
"""P1: nodes that ran on through a restore acknowledge writes to a removed tile for a minute after the heal.

1. After a backup, n0 to n2, which hold the tile depot, are cut off at generation 1.
2. The others are restored, and remove those nodes and the tile with --abandon-writes, as generation 2.
3. The network heals 3 s later, within the removal grace period. The tile acknowledges a write 15 s after that.

--control: the others restart on their own directories, without a restore.
Usage: removed_tile_serves_after_restore.py SHEAF_BINARY [--control]"""
import time
from cluster import Cluster, IS_CONTROL, create_topology, create_triples, describe_response, heal_network, is_acknowledged, partition_network, run_main, write_values


def main():
    nodes = create_triples(6)  # The cluster state is placed on the last node and its backups.
    tiles = [{"name": "west", "node": "n3", "private_strips": ["line"]}, {"name": "depot", "node": "n0", "private_strips": ["yard"]}]
    cluster = Cluster(create_topology(nodes, tiles), "--disable-balancing").bootstrap_nodes()
    cluster.command_node = 3
    cluster.back_up_nodes()
    time.sleep(3)  # The controller confirms every node.
    partition_network(range(3), range(3, 6))
    cluster.kill_nodes(3, 4, 5)
    for index in (3, 4, 5): (cluster.start_node if IS_CONTROL else cluster.restore_node)(index)
    time.sleep(4)
    cluster.apply_topology(create_topology(nodes[3:], tiles[:1], generation=2), "--delete-data", "--abandon-writes")
    time.sleep(3)
    heal_network()
    time.sleep(15)
    write = write_values(0, "depot", "yard", healed=3)
    return is_acknowledged(write), "write at n0, 15 s after the heal: " + describe_response(write)


run_main(main)
