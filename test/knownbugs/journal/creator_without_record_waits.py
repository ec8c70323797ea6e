#!/usr/bin/env python3
"""A creator whose host keeps no record crashes before any peer has the cluster's state. No cluster forms after its restart.

The nodes' large datagrams are dropped, which widens that window of a few milliseconds. All nodes are then killed.

--control: the hosts keep their records.
Usage: creator_without_record_waits.py SHEAF_BINARY [--control]"""
import shutil
import time

from cluster import IS_CONTROL, Cluster, create_topology, create_triples, describe_response, heal_network, is_acknowledged, run_main, run_nft, wait_until, write_values

TILE_COUNT = 300


def main() -> tuple[bool, str]:
    cluster = Cluster(create_topology(create_triples(3), [{"name": f"t{index}", "node": "n0", "private_strips": [f"p{index}"]} for index in range(TILE_COUNT)]))
    run_nft("table inet cut { chain in { type filter hook input priority 0; udp length > 1000 drop; }; }\n")
    for index in range(3):
        cluster.start_node(index, "--bootstrap")

    def count_nodes_with_state() -> int:
        return sum("runs from the cluster state" in cluster.read_log(index) for index in range(3))

    assert wait_until(count_nodes_with_state, 30), "no node has created the cluster"
    time.sleep(2)
    assert count_nodes_with_state() == 1, "a peer has the state"
    cluster.kill_nodes(0, 1, 2)
    heal_network()
    if not IS_CONTROL:
        shutil.rmtree(cluster.state_directory)
    for index in range(3):
        cluster.start_node(index, "--bootstrap")
    is_served = wait_until(lambda: is_acknowledged(write_values(0, "t0", "p0", train=1)), 20)
    return not is_served, f"a write gives {describe_response(write_values(0, 't0', 'p0', train=2))}"


run_main(main)
