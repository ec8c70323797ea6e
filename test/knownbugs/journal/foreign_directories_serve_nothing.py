#!/usr/bin/env python3
"""K13: a node on the directory of another cluster with the same file shows none of its cells, and loses no write (P1).

Each directory starts with its own cluster's host record, so only the peers can reveal the mistake.
--pair: two nodes have such directories, from a cluster whose third node had stopped earlier.
Usage: foreign_directories_serve_nothing.py SHEAF_BINARY [--pair]"""
import time

from cluster import Cluster, create_overlap, create_topology, create_triples, get_values, has_flag, is_acknowledged, read_overlap, run_main, write_values


def main() -> tuple[bool, str]:
    tiles = [{"name": "west", "node": "n2"}, {"name": "east", "node": "n1"}]
    topology = create_topology(create_triples(3), tiles, [create_overlap("west", "east", "border")])
    trial = Cluster(topology).bootstrap_nodes()
    for value in range(20): assert is_acknowledged(write_values(0, "west", "border", trial=value))
    trial.wait_until_settled()
    if has_flag("pair"):
        trial.stop_nodes(0)
        time.sleep(4)
    trial.kill_nodes(0, 1, 2)
    cluster = Cluster(topology).bootstrap_nodes()
    session = write_values(0, "west", "border", production=1)["session"]
    cluster.wait_until_settled()
    indexes = (1, 2) if has_flag("pair") else (2,)
    cluster.stop_nodes(*indexes)
    for index in indexes: trial.start_node(index)
    time.sleep(8)
    options_by_name = {"plain": {}, "allowStale": {"allowStale": True}, "session": {"session": session}}
    foreign_reads = [name for name, options in options_by_name.items() if "trial" in get_values(read_overlap(2, "west", "west-east", **options))]
    write = write_values(2, "west", "border", later=2)
    trial.stop_nodes(*indexes)
    for index in indexes: cluster.start_node(index)
    cluster.wait_until_settled()
    final_values = get_values(read_overlap(0, "west", "west-east"))
    lost_count = ("production" not in final_values) + (is_acknowledged(write) and "later" not in final_values)
    return bool(foreign_reads or lost_count), f"reads with foreign cells: {foreign_reads}; acknowledged writes lost: {lost_count}"


run_main(main)
