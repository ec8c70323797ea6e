#!/usr/bin/env python3
"""The machines of an earlier topology elect a second controller and second owners (P1, P3b, P9).

Four machines are added to three while m2 is stopped. Before their first start, m0's disk is copied. Seven more are added. m0, m1 and
the four lose their disks one at a time, each after 'redundancy restored'. These six then start, m0 on the copy, without --bootstrap,
partitioned from the others.
--control: the copy is taken after the first start of the four.
Usage: former_machines_form_second_cluster.py SHEAF_BINARY [--control]"""
import shutil, signal, time
from cluster import AGREED, Cluster, IS_CONTROL, create_node, create_overlap, create_topology, create_triples, describe_response, get_values, heal_network, is_acknowledged, partition_network, read_overlap, run_main, wait_until, write_values

def copy_directory(cluster):
    cluster.nodes[0].send_signal(signal.SIGSTOP)
    time.sleep(0.02)
    shutil.copytree(cluster.get_data_directory(0), f"{cluster.directory}/copy")
    cluster.nodes[0].send_signal(signal.SIGCONT)

def main():
    nodes, former_indexes = create_triples(3) + [create_node(index) for index in range(3, 14)], (0, 1, 3, 4, 5, 6)
    tiles, overlaps = [{"name": "west", "node": "n0"}, {"name": "east", "node": "n0"}], [create_overlap("west", "east", "border")]
    first, second, third = (create_topology(nodes[:count], tiles, overlaps, index + 1) for index, count in enumerate((3, 7, 14)))
    cluster = Cluster(first, "--repair-delay", "2s", "--disable-balancing").bootstrap_nodes()
    assert is_acknowledged(write_values(0, "west", "border", signal=1))
    cluster.stop_nodes(2)
    cluster.apply_topology(second)
    time.sleep(1)
    path = cluster.save_topology(third)
    if not IS_CONTROL: copy_directory(cluster)
    for index in range(2, 7): cluster.start_node(index, path=path)
    cluster.wait_until_settled(1)
    time.sleep(3)
    if IS_CONTROL: copy_directory(cluster)
    for index in range(7, 14): cluster.start_node(index, path=path)
    cluster.apply_topology(third, node=2)
    cluster.wait_until_settled(2)
    for index in former_indexes:
        cluster.wipe_node(index)
        cluster.wait_until_settled(2)
    assert is_acknowledged(write_values(2, "west", "border", signal=2))
    shutil.copytree(f"{cluster.directory}/copy", cluster.get_data_directory(0))
    partition_network(former_indexes, (2, *range(7, 14)))
    for index in former_indexes: cluster.start_node(index, path=path)
    wait_until(lambda: read_overlap(0, "west", "west-east").get("status") == AGREED, 20)
    read, write = read_overlap(0, "west", "west-east"), write_values(0, "west", "border", train=3)
    print("read at n0:", describe_response(read), "\nwrite at n0:", describe_response(write))
    heal_network()
    time.sleep(12)
    final = read_overlap(2, "west", "west-east")
    assert final.get("status") == AGREED, final
    is_stale = read.get("status") == AGREED and get_values(read).get("signal") != 2
    lost_count = (is_acknowledged(write) and "train" not in get_values(final)) + (get_values(final).get("signal") != 2)
    return is_stale or lost_count, f"stale agreed read: {is_stale}; acknowledged writes lost: {lost_count}"

run_main(main)
