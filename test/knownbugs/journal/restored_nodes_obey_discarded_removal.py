#!/usr/bin/env python3
"""Restored nodes obey the removal notice of a node that ran on through the restore, also after it has stopped (P8).

1. After a backup, generation 2 removes n4 and n5, two of the cluster state's replicas.
2. All nodes but n0 are restored. The two reach n0 first, which tells them that they were removed.
3. n0 is stopped. The cluster has no controller, and their tile no owner, until the two are restarted.

--control: n0 is stopped before the restore.
Usage: restored_nodes_obey_discarded_removal.py SHEAF_BINARY [--control]"""
import time
from cluster import Cluster, IS_CONTROL, create_node, create_topology, describe_response, heal_network, is_acknowledged, partition_network, run_main, wait_until, write_values

def main():
    # The cluster state is placed on the last node and its backups.
    nodes = [create_node(index) for index in range(6)] + [create_node(6, [4, 5])]
    depot = {"name": "depot", "node": "n6", "private_strips": ["yard"]}
    cluster = Cluster(create_topology(nodes, [depot]), "--disable-balancing").bootstrap_nodes()
    cluster.back_up_nodes()
    cluster.apply_topology(create_topology(nodes[:4] + [create_node(6)], [depot], generation=2))
    cluster.kill_nodes(0)  # A restart ends the minute for which n0 still admits the removed nodes.
    if not IS_CONTROL: cluster.start_node(0)
    time.sleep(5)
    cluster.kill_nodes(*range(1, 7))
    partition_network((0, 4, 5), (1, 2, 3, 6))
    for index in range(1, 7): cluster.restore_node(index)
    time.sleep(10)
    cluster.kill_nodes(0)
    heal_network()
    is_served = wait_until(lambda: is_acknowledged(write_values(3, "depot", "yard", train=1)), 30)
    return not is_served, "write within 30 s of the heal: " + describe_response(write_values(3, "depot", "yard", train=1))

run_main(main)
