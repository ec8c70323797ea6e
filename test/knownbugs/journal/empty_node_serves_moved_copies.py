#!/usr/bin/env python3
"""K443 beside a controller: an empty node at an unapplied file's address serves the tile with copies of its other two replicas (P1a, P3a).

n3 to n5 hold the cluster state, and have a file that moves n0 to n2. The original n2 is down. An empty n2 starts at the new address, and
isBarredFromFileAddress must not admit it. Copies of n0 and n1 then start there, beside their running originals.

--control: n3 to n5 restart with their present file.
Usage: empty_node_serves_moved_copies.py SHEAF_BINARY [--control]"""
import json
import re
import shutil
import time

from cluster import (IS_CONTROL, Cluster, create_node, create_overlap, create_topology, create_triples, describe_response, get_values, heal_network,
                     is_acknowledged, partition_network, read_overlap, run_main, wait_until, write_values)

COPY_SLOT_OFFSET = 10


def main() -> tuple[bool, str]:
    nodes, overlaps = create_triples(6), [create_overlap("b", "c", "border")]
    tiles = [{"name": "a", "node": "n3", "private_strips": ["yard"]}, {"name": "b", "node": "n2"}, {"name": "c", "node": "n2"}]
    original = Cluster(create_topology(nodes, tiles, overlaps), "--disable-balancing").bootstrap_nodes()
    identity = json.loads(original.run_command("status", "--json").stdout)["identity"]
    moved_nodes = [node | create_node(index, slot=COPY_SLOT_OFFSET + index) if index < 3 else node for index, node in enumerate(nodes)]
    copy = Cluster(create_topology(moved_nodes, tiles, overlaps, generation=2), "--disable-balancing", "--identity", identity)
    original.kill_nodes(*range(6))
    for index in (0, 1):
        shutil.copytree(original.get_data_directory(index), copy.get_data_directory(index), ignore=shutil.ignore_patterns("copy-marker"))
    for index in range(6):
        original.start_node(index, path=copy.path if index >= 3 and not IS_CONTROL else None)
    original.wait_until_settled()
    time.sleep(3)
    original.kill_nodes(2)
    # The controller admits the empty node only if it dials the file's address before that node has fetched the state from another.
    # The cut decides that race, which the controller otherwise wins in some runs.
    controller = int(re.search(r"^controller +n(\d)", original.run_command("status", node=3, must_succeed=False).stdout, re.MULTILINE).group(1))
    partition_network([COPY_SLOT_OFFSET + 2], [index for index in (3, 4, 5) if index != controller])
    copy.start_node(2)
    time.sleep(4)
    heal_network()
    for index in (0, 1):
        copy.start_node(index)
    if not wait_until(lambda: is_acknowledged(write_values(COPY_SLOT_OFFSET + 2, "b", "border", train=1)), 10):
        return False, f"the new n2 gives {describe_response(write_values(COPY_SLOT_OFFSET + 2, 'b', 'border', train=1))}"
    time.sleep(2)
    responses = [read_overlap(slot, "b", "b-c") for slot in (COPY_SLOT_OFFSET + 2, 0)]
    assert "code" not in responses[1], f"the original gives {describe_response(responses[1])}"
    return "train" not in get_values(responses[1]), f"the new n2 has acknowledged a write and reads {describe_response(responses[0])}, and n0 reads {describe_response(responses[1])}"


run_main(main)
