#!/usr/bin/env python3
"""Two nodes that start on an earlier cluster's directories, while the third is down, run as that cluster if their hosts have no origin record (U4, P1a).

--control: the hosts keep their records, and the two nodes serve nothing.
Usage: foreign_directories_form_quorum.py SHEAF_BINARY [--control]"""
import os, time
from cluster import Cluster, IS_CONTROL, create_directory, create_overlap, create_topology, create_triples, describe_response, get_values, is_acknowledged, read_overlap, run_main, write_values

def main():
    topology = create_topology(create_triples(3), [{"name": "west", "node": "n2"}, {"name": "east", "node": "n1"}], [create_overlap("west", "east", "border")])
    os.environ["XDG_STATE_HOME"] = create_directory()
    trial = Cluster(topology).bootstrap_nodes()
    assert is_acknowledged(write_values(0, "west", "border", trial=1))
    trial.wait_until_settled()
    trial.stop_nodes(0)
    time.sleep(4)
    trial.kill_nodes(1, 2)
    cluster = Cluster(topology).bootstrap_nodes()
    assert is_acknowledged(write_values(0, "west", "border", production=1))
    cluster.wait_until_settled()
    time.sleep(1)  # A node polls for its confirmation before it writes the record.
    cluster.kill_nodes(0, 1, 2)
    if not IS_CONTROL: os.environ["XDG_STATE_HOME"] = create_directory()
    for index in (1, 2): trial.start_node(index)
    time.sleep(8)
    read, write = read_overlap(2, "west", "west-east"), write_values(2, "west", "border", later=2)
    trial.kill_nodes(1, 2)
    for index in range(3): cluster.start_node(index)
    cluster.wait_until_settled()
    final = get_values(read_overlap(0, "west", "west-east"))
    has_bug = "trial" in get_values(read) or is_acknowledged(write) and "later" not in final
    return has_bug, f"read at n2: {describe_response(read)}; write at n2: {describe_response(write)}; final cells: {final}"

run_main(main)
