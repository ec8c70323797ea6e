#!/usr/bin/env python3
"""A tile that is removed while a repair copies its log keeps its name reserved for the one dead replica.

--control: the copy ends before the removal.
Usage: repair_reserves_removed_name.py SHEAF_BINARY [--control]"""
import subprocess, time
from cluster import Cluster, IS_CONTROL, call_method, create_topology, create_triples, is_acknowledged, run_main, wait_until


def create_generation(generation, depot_node):
    tiles = [{"name": "west", "node": "n3", "private_strips": ["line"]}]
    if depot_node: tiles.append({"name": "depot", "node": depot_node, "private_strips": ["yard"]})
    return create_topology(create_triples(6), tiles, generation=generation) | {"fields": [{"name": "note", "type": "text"}]}


def main():
    cluster = Cluster(create_generation(1, "n0"), "--gossip-bytes-per-second", "300000", "--repair-delay", "5s").bootstrap_nodes()
    cluster.command_node = 3
    for batch in range(15):
        writes = [{"strip": "yard", "field": "note", "key": f"{batch}-{index}", "value": {"text": "x" * 1000}} for index in range(200)]
        assert wait_until(lambda: is_acknowledged(call_method(0, "Write", tile="depot", writes=writes)), 30), f"batch {batch} failed"
    time.sleep(2)
    cluster.kill_nodes(2)
    time.sleep(4)
    search = ["grep", "-rqa", "x" * 100, *map(cluster.get_data_directory, (3, 4, 5))]
    assert wait_until(lambda: subprocess.run(search).returncode == 0, 60), "the repair has copied nothing"
    time.sleep(20 if IS_CONTROL else 0)
    cluster.apply_topology(create_generation(2, None), "--delete-data")
    addition = cluster.apply_topology(create_generation(3, "n3"), must_succeed=False)
    assert addition.returncode == 0 or "may still serve" in addition.stdout, addition.stdout
    return addition.returncode != 0, addition.stdout.splitlines()[-1]


run_main(main)
