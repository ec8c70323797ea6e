#!/usr/bin/env python3
"""In an upgrade from format 1, one directory of another cluster with the same names replaces the cluster's data (P1a, U1, U4).

--after-upgrade: the directory appears only after the upgrade has completed.
--control: no foreign directory.
Usage: foreign_format1_directory_overwrites_upgrade.py SHEAF_BINARY DC5F4D6_BINARY [--after-upgrade] [--control]"""
import shutil
import time
from cluster import ARGUMENTS, BINARY, Cluster, IS_CONTROL, call_method, create_overlap, create_topology, create_triples, describe_response, get_values, has_flag, is_acknowledged, read_overlap, run_main, write_values

def main():
    topology = create_topology(create_triples(3), [{"name": f"t{i}", "node": f"n{i}", "private_strips": [f"yard{i}"]} for i in range(3)], [create_overlap("t0", "t1", "border")])
    trial = Cluster(topology, binary=ARGUMENTS[1]).bootstrap_nodes()
    assert is_acknowledged(write_values(0, "t0", "border", trial=1))
    for _ in range(2):  # Restarts raise the incarnations.
        trial.stop_nodes(0, 1, 2)
        for index in range(3): trial.start_node(index)
        trial.wait_until_settled()
    trial.stop_nodes(0, 1, 2)
    cluster = Cluster(topology, binary=ARGUMENTS[1]).bootstrap_nodes()
    for i in range(3): assert is_acknowledged(write_values(i, f"t{i}", f"yard{i}", **{f"key{k}": k for k in range(10)}))
    assert is_acknowledged(write_values(0, "t0", "border", production=1))
    cluster.wait_until_settled()
    cluster.stop_nodes(0, 1, 2)
    cluster.binary, stopped = BINARY, (0, 1, 2)
    if has_flag("after-upgrade"):
        for index in stopped: cluster.start_node(index)
        cluster.wait_until_settled()
        cluster.stop_nodes(*(stopped := (2,)))
    if not IS_CONTROL:
        cluster.wipe_node(2)
        shutil.copytree(trial.get_data_directory(2), cluster.get_data_directory(2))
    for index in stopped: cluster.start_node(index)
    time.sleep(3)
    print(cluster.run_command("status", "--wait", "--timeout", "20s", must_succeed=False).stdout)
    for index in (0, 2): print(f"border at n{index}:", describe_response(read_overlap(index, "t0", "t0-t1")))
    reads = [call_method(0, "ReadTile", tile=f"t{i}") for i in range(3)]
    lost_count = sum(f"key{k}" not in get_values(read) for read in reads if "code" not in read for k in range(10))
    return lost_count, f"acknowledged private writes lost, of 30: {lost_count}; tiles not served: {sum('code' in read for read in reads)}"

run_main(main)
