#!/usr/bin/env python3
"""A retry commits again, over a later write, on the successor of a tile that stored format 3 removed with all its strips (W5).

The producer's ID has no stamp.
--clock-ahead: it has the stamp of a clock that is one hour ahead.
--control: the tile is removed after the upgrade.
Usage: retry_commits_after_removal_by_format_3.py SHEAF_BINARY FORMAT_3_BINARY [--clock-ahead] [--control]"""
import time
from cluster import ARGUMENTS, BINARY, Cluster, IS_CONTROL, call_method, create_topology, create_triples, describe_response, get_values, has_flag, is_acknowledged, run_main, write_values

def create_file(generation, *names):
    return create_topology(create_triples(3), [{"name": name, "node": "n0", "private_strips": [name]} for name in names], generation=generation)

def main():
    cluster = Cluster(create_file(1, "west", "depot"), binary=ARGUMENTS[1]).bootstrap_nodes()
    producer_id = f"@{time.time_ns() // 1_000_000 + 3_600_000}:gateway" if has_flag("clock-ahead") else "gateway"
    request = {"tile": "depot", "producerId": producer_id, "sequence": 1,
               "writes": [{"strip": "depot", "field": "position", "key": "train", "value": {"integer": 1}}]}
    assert is_acknowledged(call_method(0, "Write", **request))
    if not IS_CONTROL: cluster.apply_topology(create_file(2, "west"), "--delete-data")
    cluster.stop_nodes(0, 1, 2)
    cluster.binary = BINARY
    for index in range(3): cluster.start_node(index)
    cluster.wait_until_settled()
    cluster.apply_topology(create_file(2, "west"), "--delete-data")
    cluster.apply_topology(create_file(3, "west", "depot"))
    assert is_acknowledged(write_values(0, "depot", "depot", train=2))
    retry = call_method(0, "Write", **request)
    final = call_method(0, "ReadTile", tile="depot")
    assert "code" not in final, final
    return get_values(final) != {"train": 2}, f"the retry: {describe_response(retry)}; final cells: {get_values(final)}"

run_main(main)
