#!/usr/bin/env python3
"""The machines of an earlier topology elect a second controller and second owners (P1, P3b, P9).

Of four machines, m0 dies and keeps its disk. Five are added. m1, m2 and m3 lose their disks one at a time, each after
'redundancy restored'. The four then start, without --bootstrap, partitioned from the five.
--removed: the four are removed from the topology instead, and start without any partition.
--control: m3 stays down.
Usage: former_machines_form_second_cluster.py SHEAF_BINARY [--removed] [--control]"""
import time
from cluster import AGREED, Cluster, IS_CONTROL, call_method, create_node, create_overlap, create_topology, create_triples, describe_response, get_values, has_flag, heal_network, is_acknowledged, partition_network, read_overlap, run_main, wait_until, write_values

def main():
    old_nodes, new_nodes = create_triples(3) + [create_node(3)], [create_node(i) for i in range(4, 9)]
    create_tiles = lambda node: [{"name": "west", "node": node}, {"name": "east", "node": node}]
    overlaps = [create_overlap("west", "east", "border")]
    cluster = Cluster(create_topology(old_nodes, create_tiles("n0"), overlaps), "--repair-delay", "2s", "--disable-balancing").bootstrap_nodes()
    print("state replicas:", call_method(0, "GetClusterStatus")["controller"]["replicas"])
    assert is_acknowledged(write_values(0, "west", "border", signal=1))
    cluster.wait_until_settled()
    cluster.kill_nodes(0)
    cluster.wait_until_settled(1)
    grown = create_topology(old_nodes + new_nodes, create_tiles("n0"), overlaps, 2)
    grown_path = cluster.save_topology(grown)
    for index in range(4, 9): cluster.start_node(index, path=grown_path)
    cluster.apply_topology(grown, node=1)
    cluster.wait_until_settled(4)
    if has_flag("removed"):
        cluster.apply_topology(create_topology(new_nodes, create_tiles("n4"), overlaps, 3), node=4)
        for index in (1, 2, 3): cluster.nodes[index].wait(30)
    for index in (1, 2, 3):
        cluster.wipe_node(index)
        cluster.wait_until_settled(4)
    assert is_acknowledged(write_values(4, "west", "border", signal=2))
    print("read at n4:", describe_response(read_overlap(4, "west", "west-east")))
    if has_flag("removed"): time.sleep(75)  # The cluster contacts a removed node for one minute.
    else: partition_network(range(4), range(4, 9))
    for index in range(3 if IS_CONTROL else 4): cluster.start_node(index, path=None if has_flag("removed") else grown_path)
    wait_until(lambda: read_overlap(0, "west", "west-east").get("status") == AGREED, 20)
    read, write = read_overlap(0, "west", "west-east"), write_values(0, "west", "border", train=3)
    print("read at n0:", describe_response(read), "\nwrite at n0:", describe_response(write))
    heal_network()
    time.sleep(12)
    final = read_overlap(4, "west", "west-east")
    print("final read at n4:", describe_response(final), "\nfinal read at n0:", describe_response(read_overlap(0, "west", "west-east")))
    print(cluster.run_command("status", must_succeed=False).stdout)
    assert final.get("status") == AGREED
    is_stale = read.get("status") == AGREED and get_values(read).get("signal") != 2
    lost_count = (is_acknowledged(write) and "train" not in get_values(final)) + (get_values(final).get("signal") != 2)
    return is_stale or lost_count, f"stale agreed read: {is_stale}; acknowledged writes lost: {lost_count}"

run_main(main)
