#!/usr/bin/env python3
"""A tile that is removed with --abandon-writes while its three replicas are partitioned keeps acknowledging writes (P1, P4, B7).

The write goes to a strip that two other tiles keep.
--control: no partition.
Usage: removed_tile_acknowledges_writes.py SHEAF_BINARY [--control]"""
import time
from cluster import Cluster, IS_CONTROL, call_method, create_overlap, create_topology, create_triples, describe_response, get_values, heal_network, is_acknowledged, partition_network, run_main, write_values

def main():
    nodes = create_triples(6)  # The cluster state is placed on the last node and its backups.
    tiles, overlaps = [{"name": "west", "node": "n3"}, {"name": "east", "node": "n4"}], [create_overlap("west", "east", "line")]
    depot = {"name": "depot", "node": "n0", "private_strips": ["yard"]}
    cluster = Cluster(create_topology(nodes, tiles + [depot], overlaps + [create_overlap("east", "depot", "line")]), "--disable-balancing").bootstrap_nodes()
    cluster.command_node = 3
    print("state replicas:", call_method(3, "GetClusterStatus")["controller"]["replicas"])
    assert is_acknowledged(write_values(0, "depot", "line", before=1))
    cluster.wait_until_settled()
    if not IS_CONTROL: partition_network(range(3), range(3, 6))
    print(cluster.apply_topology(create_topology(nodes, tiles, overlaps, 2), "--delete-data", "--abandon-writes").stdout)
    write = write_values(0, "depot", "line", after=2)
    print("write at n0 after apply returned:", describe_response(write))
    heal_network()
    time.sleep(15)
    print("write at n0, 15 s after the heal:", describe_response(write_values(0, "depot", "line", healed=3)))
    cluster.wait_until_settled()
    final = call_method(3, "ReadTile", tile="east")
    assert "code" not in final, final
    return is_acknowledged(write) and "after" not in get_values(final), f"write acknowledged: {is_acknowledged(write)}; final cells: {get_values(final)}"

run_main(main)
