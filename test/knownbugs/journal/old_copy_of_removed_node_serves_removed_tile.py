#!/usr/bin/env python3
"""F2, P1: an old copy of a removed node's directory serves a removed tile beside its successor.

1. n1 is paused, so the voters of the tile depot are n0 and n2. Both stop, and the directory of n0 is copied.
2. n0 and n1 run again. Generation 2 removes the tile and n0, which exits. Generation 3 adds the tile again, without --abandon-writes.
3. All nodes stop. The removed n0 starts on the copy, beside n2. They acknowledge a write to the removed tile.

--control: n0 keeps its present directory.
Usage: old_copy_of_removed_node_serves_removed_tile.py SHEAF_BINARY [--control]"""
import shutil
import signal
import time
from cluster import Cluster, IS_CONTROL, create_node, create_topology, create_triples, is_acknowledged, run_main, wait_until, write_values


def main():
    nodes = create_triples(6)  # The cluster state is placed on the last node and its backups.
    tiles = [{"name": "west", "node": "n3", "private_strips": ["line"]}, {"name": "depot", "node": "n0", "private_strips": ["yard"]}]
    topology = create_topology(nodes, tiles)
    cluster = Cluster(topology, "--disable-balancing").bootstrap_nodes()
    cluster.command_node, first_path = 3, cluster.save_topology(topology)
    time.sleep(2)
    cluster.nodes[1].send_signal(signal.SIGSTOP)  # A restart of n1 would keep the name reserved.
    time.sleep(4)
    assert is_acknowledged(write_values(0, "depot", "yard", before=1))
    cluster.kill_nodes(0, 2)
    data_directory = cluster.get_data_directory(0)
    copy_directory = shutil.copytree(data_directory, data_directory + "-copy")
    cluster.start_node(0)
    cluster.nodes[1].send_signal(signal.SIGCONT)
    remaining_nodes = [create_node(1, (2, 3)), create_node(2, (1, 3)), *nodes[3:]]
    cluster.apply_topology(create_topology(remaining_nodes, tiles[:1], generation=2), "--delete-data")
    successor = create_topology(remaining_nodes, [tiles[0], tiles[1] | {"node": "n3"}], generation=3)
    addition = cluster.apply_topology(successor, must_succeed=False)
    if addition.returncode != 0:
        assert '["n2"] may still serve' in addition.stdout, addition.stdout
        print("the name waits for n2")
        cluster.start_node(2)
        cluster.apply_topology(successor)
        cluster.kill_nodes(2)
    cluster.kill_nodes(0, 1, 3, 4, 5)
    if not IS_CONTROL:
        shutil.rmtree(data_directory)
        shutil.copytree(copy_directory, data_directory)
    for index in (0, 2): cluster.start_node(index, path=first_path)
    is_served = bool(wait_until(lambda: is_acknowledged(write_values(0, "depot", "yard", lost=2)), 8))
    return is_served, f"the removed tile acknowledged a write: {is_served}"


run_main(main)
