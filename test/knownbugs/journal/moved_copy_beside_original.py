#!/usr/bin/env python3
"""Copies of three machines run at the addresses of an unapplied file, beside their originals (P1a, P8).

The other nodes restart with that file. While an original is silent they try its address in the file. A session there lets the copy
acknowledge writes that the original lacks, and a copy with a controller and a recorded restore stops those nodes.

--tile: the copies hold only a tile and have no copy-marker. By default they are the replicas of the cluster state.
--no-controller: with --tile, two replicas of the cluster state stop, and the third restarts.
--control: the other nodes restart with their present file.
Usage: moved_copy_beside_original.py SHEAF_BINARY [--control] [--tile] [--no-controller]"""
import re
import shutil
import time

from cluster import (IS_CONTROL, Cluster, create_node, create_overlap, create_topology, create_triples, describe_response, has_flag, is_acknowledged,
                     read_overlap, run_main, wait_until, write_values)

COPY_SLOT_OFFSET = 10


def main() -> tuple[bool, str]:
    moved, unmoved = ((0, 1, 2), (3, 4, 5)) if has_flag("tile") else ((3, 4, 5), (0, 1, 2))
    nodes, overlaps, silent = create_triples(6), [create_overlap("b", "c", "border")], moved[2]
    tiles = [{"name": "a", "node": f"n{unmoved[0]}", "private_strips": ["yard"]}, {"name": "b", "node": f"n{silent}"}, {"name": "c", "node": f"n{silent}"}]
    original = Cluster(create_topology(nodes, tiles, overlaps), "--disable-balancing").bootstrap_nodes()
    identity = re.search(r"\b[0-9a-f]{16}\b", original.run_command("status").stdout).group()
    moved_nodes = [node | create_node(index, slot=COPY_SLOT_OFFSET + index) if index in moved else node for index, node in enumerate(nodes)]
    copy = Cluster(create_topology(moved_nodes, tiles, overlaps, generation=2), "--disable-balancing", "--identity", identity)
    path = None if IS_CONTROL else copy.path
    original.kill_nodes(*range(6))
    for index in moved:
        shutil.copytree(original.get_data_directory(index), copy.get_data_directory(index), ignore=shutil.ignore_patterns("copy-marker") if has_flag("tile") else None)
    for index in range(6):
        original.start_node(index, path=path if index in unmoved else None)
    original.wait_until_settled()
    for index in moved:
        copy.start_node(index)
    time.sleep(3)
    original.kill_nodes(silent)
    if has_flag("no-controller"):
        original.kill_nodes(*unmoved)
        original.start_node(unmoved[0], path=path)
    if wait_until(lambda: is_acknowledged(write_values(COPY_SLOT_OFFSET + silent, "b", "border", train=1)), 8):
        time.sleep(2)
        response = read_overlap(moved[0], "b", "b-c")
        assert "code" not in response, f"the original gives {describe_response(response)}"
        return "train" not in describe_response(response), f"the copy has acknowledged a write, and the original reads {describe_response(response)}"
    for index in (silent, *(unmoved[1:] if has_flag("no-controller") else ())):
        original.start_node(index)
    refused = [f"n{index}" for index in range(6) if "refusing the data directory" in original.read_log(index)]
    if refused:
        return True, f"the original {refused} refuse their directories"
    original.wait_until_settled()
    return False, "the copy has acknowledged no write, and the original has settled"


run_main(main)
