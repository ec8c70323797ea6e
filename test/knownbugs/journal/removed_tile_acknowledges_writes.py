#!/usr/bin/env python3
"""A tile that is removed while its three replicas are partitioned keeps acknowledging writes (P1, P4, B7).

Default: the write goes to a strip that two other tiles keep; the removal needs --abandon-writes.
--reuse: the tile has only a private strip. Its nodes are removed too and its name is reused, without --abandon-writes.
--hold=70: the partition outlasts the minute for which removed nodes are contacted.
--control: no partition.
Usage: removed_tile_acknowledges_writes.py SHEAF_BINARY [--reuse] [--hold=SECONDS] [--control]"""
import time
from cluster import Cluster, IS_CONTROL, call_method, create_overlap, create_topology, create_triples, describe_response, get_option, get_values, has_flag, heal_network, is_acknowledged, partition_network, run_main, write_values

def main():
    nodes, is_reuse = create_triples(6), has_flag("reuse")  # The cluster state is placed on the last node and its backups.
    tiles, overlaps = [{"name": "west", "node": "n3"}, {"name": "east", "node": "n4"}], [create_overlap("west", "east", "line")]
    depot, strip = {"name": "depot", "node": "n0", "private_strips": ["yard"]}, "yard" if is_reuse else "line"
    cluster = Cluster(create_topology(nodes, tiles + [depot], overlaps + ([] if is_reuse else [create_overlap("east", "depot", "line")])), "--disable-balancing").bootstrap_nodes()
    cluster.command_node = 3
    print("state replicas:", call_method(3, "GetClusterStatus")["controller"]["replicas"])
    assert is_acknowledged(write_values(0, "depot", strip, before=1))
    cluster.wait_until_settled()
    if not IS_CONTROL: partition_network(range(3), range(3, 6))
    print(cluster.apply_topology(create_topology(nodes, tiles, overlaps, 2), "--delete-data", *([] if is_reuse else ["--abandon-writes"])).stdout)
    if is_reuse:
        print(cluster.apply_topology(create_topology(nodes[3:], tiles, overlaps, 3)).stdout)
        print(cluster.apply_topology(create_topology(nodes[3:], tiles + [{**depot, "node": "n5"}], overlaps, 4)).stdout)
    write = write_values(0, "depot", strip, after=2)
    print("write at n0 after apply returned:", describe_response(write))
    if is_reuse and is_acknowledged(write):
        print("read at n3 with its session:", describe_response(call_method(3, "ReadTile", tile="depot", session=write["session"])))
    time.sleep(get_option("hold", 0))
    heal_network()
    time.sleep(15)
    print("write at n0, 15 s after the heal:", describe_response(write_values(0, "depot", strip, healed=3)))
    cluster.wait_until_settled()
    final = call_method(3, "ReadTile", tile="depot" if is_reuse else "east")
    assert "code" not in final, final
    return is_acknowledged(write) and "after" not in get_values(final), f"write acknowledged: {is_acknowledged(write)}; final cells: {get_values(final)}"

run_main(main)
