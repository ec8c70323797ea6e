#!/usr/bin/env python3
"""An empty node with the correct file joins another cluster, and passes it the writes of its own cluster's clients (P1a, FW5).

The address of n2 once belonged to a staging cluster, which still runs, lists it, and has a later generation.
n2 loses its disk, and starts while it is partitioned from its own cluster. A staging node restarts, and so contacts it.
--wrong-file: no partition, but n2 starts with the staging cluster's file.
--control: correct file, no partition.
Usage: empty_node_joins_other_cluster.py SHEAF_BINARY [--wrong-file] [--control]"""
import time
from cluster import AGREED, Cluster, IS_CONTROL, create_node, create_overlap, create_topology, describe_response, get_values, has_flag, heal_network, is_acknowledged, partition_network, read_overlap, run_main, wait_until, write_values

def main():
    tiles, overlaps = [{"name": "west", "node": "n2"}, {"name": "east", "node": "n1"}], [create_overlap("west", "east", "border")]
    staging_nodes = [create_node(0, slot=10), create_node(1, slot=11), create_node(2)]
    staging = Cluster(create_topology(staging_nodes, tiles, overlaps)).bootstrap_nodes()
    staging.apply_topology(create_topology(staging_nodes, tiles + [{"name": "extra", "node": "n0", "private_strips": ["yard"]}], overlaps, 2))
    assert is_acknowledged(write_values(10, "west", "border", staging=1))
    staging.wait_until_settled()
    staging.wipe_node(2)
    cluster = Cluster(create_topology([create_node(i) for i in range(3)], tiles, overlaps)).bootstrap_nodes()
    assert is_acknowledged(write_values(2, "west", "border", production=1))
    cluster.wait_until_settled()
    assert get_values(read_overlap(0, "west", "west-east")) == {"production": 1}
    cluster.wipe_node(2)
    if not IS_CONTROL and not has_flag("wrong-file"): partition_network([2], [0, 1])
    cluster.start_node(2, path=staging.path if has_flag("wrong-file") and not IS_CONTROL else None)
    if not has_flag("wrong-file"):
        staging.stop_nodes(1)
        staging.start_node(1)
    start = time.monotonic()
    wait_until(lambda: read_overlap(2, "west", "west-east").get("status") == AGREED, 25)
    print(f"waited {time.monotonic() - start:.1f} s for n2")
    heal_network()
    time.sleep(6)
    read, write = read_overlap(2, "west", "west-east"), write_values(2, "west", "border", later=2)
    final = read_overlap(0, "west", "west-east")
    print("read at n2:", describe_response(read), "\nwrite at n2:", describe_response(write), "\nread at n0:", describe_response(final))
    print("read in staging:", describe_response(read_overlap(10, "west", "west-east")))
    assert final.get("status") == AGREED
    is_foreign, is_lost = "staging" in get_values(read), is_acknowledged(write) and "later" not in get_values(final)
    return is_foreign or is_lost, f"foreign cells: {is_foreign}; acknowledged write lost: {is_lost}"

run_main(main)
