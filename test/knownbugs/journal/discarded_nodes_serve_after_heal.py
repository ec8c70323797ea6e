#!/usr/bin/env python3
"""P1, beyond K12: nodes that ran on through a restore acknowledge writes to a removed tile after the heal.

1. After a backup, n0 to n2, which hold the tile depot, are cut off. The others are restored.
2. Generation 2 removes those nodes and the tile with --abandon-writes. The network heals.
3. The tile acknowledges writes more than 5 s after the heal.

--add-again: before the heal, generation 3 adds the nodes and the tile again. The removed tile then serves without end.
--control: the others restart on their own directories, without a restore.
Usage: discarded_nodes_serve_after_heal.py SHEAF_BINARY [--add-again] [--control]"""
import time
from cluster import (Cluster, IS_CONTROL, call_method, create_topology, create_triples, describe_response, get_values, has_flag, heal_network,
                     is_acknowledged, partition_network, run_main, wait_until, write_values)


def main():
    nodes = create_triples(6)  # The cluster state is placed on the last node and its backups.
    tiles = [{"name": "west", "node": "n3", "private_strips": ["line"]}, {"name": "depot", "node": "n0", "private_strips": ["yard"]}]
    cluster = Cluster(create_topology(nodes, tiles), "--disable-balancing")
    cluster.bootstrap_nodes().command_node = 3
    cluster.back_up_nodes()
    time.sleep(3)  # The controller confirms every node.
    partition_network(range(3), range(3, 6))
    cluster.kill_nodes(3, 4, 5)
    for index in (3, 4, 5): (cluster.start_node if IS_CONTROL else cluster.restore_node)(index)
    time.sleep(4)
    cluster.apply_topology(create_topology(nodes[3:], tiles[:1], generation=2), "--delete-data", "--abandon-writes")
    if has_flag("add-again"):
        cluster.apply_topology(create_topology(nodes, [tiles[0], tiles[1] | {"node": "n3"}], generation=3), "--revert")
        assert wait_until(lambda: is_acknowledged(write_values(3, "depot", "yard", successor=2)), 10)
    heal_network()
    heal_time, last_acknowledgement_s, duration_s = time.monotonic(), 0, 90 if has_flag("add-again") else 30
    while time.monotonic() - heal_time < duration_s:
        if is_acknowledged(write_values(0, "depot", "yard", lost=1)): last_acknowledgement_s = time.monotonic() - heal_time
        time.sleep(0.2)
    for index in (0, 3): print(f"read at n{index}:", describe_response(call_method(index, "ReadTile", tile="depot")))
    print(cluster.run_command("status", must_succeed=False).stdout, *cluster.read_log(0).splitlines()[-3:], sep="\n")
    is_lost = "lost" not in get_values(call_method(3, "ReadTile", tile="depot"))
    return is_lost and last_acknowledgement_s > 5, f"last acknowledgement at n0: {last_acknowledgement_s:.1f} s after the heal, of {duration_s} s"


run_main(main)
