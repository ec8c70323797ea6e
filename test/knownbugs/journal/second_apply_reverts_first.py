#!/usr/bin/env python3
"""A second operator's edit of generation 1 reverts a part of the first operator's generation 2 (TC6).

A recalibrates a border and adds a tile. B, who has not seen that, adds the same tile and another, as generation 3.
--control: A only recalibrates, so that the file of B keeps nothing of generation 2 and is refused.
Usage: second_apply_reverts_first.py SHEAF_BINARY [--control]"""
from cluster import Cluster, IS_CONTROL, create_overlap, create_topology, create_triples, get_values, is_acknowledged, read_overlap, run_main, write_values

def main():
    create_tile = lambda name: {"name": name, "node": "n0", "private_strips": [f"{name}-yard"]}
    nodes, tiles, overlap = create_triples(3), [create_tile("west"), create_tile("east")], create_overlap("west", "east", "border")
    common_tiles = [] if IS_CONTROL else [create_tile("common")]
    cluster = Cluster(create_topology(nodes, tiles, [overlap])).bootstrap_nodes()
    assert is_acknowledged(write_values(0, "west", "border", train=100))
    calibrated = {**overlap, "strips": [{"name": "border", "maps": {"position": [{"offset": 500}, {}]}}]}
    cluster.apply_topology(create_topology(nodes, tiles + common_tiles, [calibrated], 2))
    cluster.wait_until_settled()
    before = get_values(read_overlap(0, "east", "west-east"))
    result = cluster.apply_topology(create_topology(nodes, tiles + common_tiles + [create_tile("second")], [overlap], 3), must_succeed=False)
    print(result.stdout)
    cluster.wait_until_settled()
    after = get_values(read_overlap(0, "east", "west-east"))
    assert before and after, (before, after)
    return before != after, f"B's apply exited with {result.returncode}; east read {before} after A, and {after} after B"

run_main(main)
