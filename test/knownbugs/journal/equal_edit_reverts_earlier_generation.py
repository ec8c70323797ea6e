#!/usr/bin/env python3
"""A file without base_generation reverts generation 2 if it has the same edit as generation 3 (TC6).

--control: the file has another edit, and is refused.
Usage: equal_edit_reverts_earlier_generation.py SHEAF_BINARY [--control]"""
from cluster import Cluster, IS_CONTROL, create_overlap, create_topology, create_triples, get_values, is_acknowledged, read_overlap, run_main, write_values

def main():
    def create_file(generation, overlap, *names):
        tiles = [{"name": name, "node": "n0", "private_strips": [f"{name}-yard"]} for name in ("west", "east", *names)]
        return create_topology(create_triples(3), tiles, [overlap], generation)
    original = create_overlap("west", "east", "border")
    calibrated = {**original, "strips": [{"name": "border", "maps": {"position": [{"offset": 500}, {}]}}]}
    cluster = Cluster(create_file(1, original)).bootstrap_nodes()
    assert is_acknowledged(write_values(0, "west", "border", train=100))
    cluster.apply_topology(create_file(2, calibrated))
    cluster.apply_topology(create_file(3, calibrated, "north"))
    cluster.wait_until_settled()
    before = get_values(read_overlap(0, "east", "west-east"))
    result = cluster.apply_topology(create_file(4, original, "south" if IS_CONTROL else "north"), must_succeed=False)
    cluster.wait_until_settled()
    after = get_values(read_overlap(0, "east", "west-east"))
    return before != after, f"apply exited with {result.returncode}; east read {before} before it, and {after} after it"

run_main(main)
