#!/usr/bin/env python3
"""A second operator's edit of generation 1 reverts the first operator's generation 2 (TC6).

A recalibrates a border. B adds a tile, is refused, and only raises the number. The controller's node restarts in between.
--higher-number: no restart; B uses generation 3 at once.
--delete-data: A also adds a tile, which is written, and B removes another and so passes --delete-data.
--control: B is refused and raises the number, with no restart.
Usage: second_apply_reverts_first.py SHEAF_BINARY [--higher-number] [--delete-data] [--control]"""
from cluster import Cluster, IS_CONTROL, call_method, create_overlap, create_topology, create_triples, describe_response, get_values, has_flag, is_acknowledged, read_overlap, run_main, write_values

def main():
    create_tile = lambda name: {"name": name, "node": "n0", "private_strips": [f"{name}-yard"]}
    nodes, tiles, overlap = create_triples(3), [create_tile(name) for name in ("west", "east", "obsolete")], create_overlap("west", "east", "border")
    flags = ["--delete-data"] if has_flag("delete-data") else []
    cluster = Cluster(create_topology(nodes, tiles, [overlap])).bootstrap_nodes()
    assert is_acknowledged(write_values(0, "west", "border", train=100))
    calibrated = {**overlap, "strips": [{"name": "border", "maps": {"position": [{"offset": 500}, {}]}}]}
    cluster.apply_topology(create_topology(nodes, tiles + [create_tile("first")] * len(flags), [calibrated], 2))
    if flags: assert is_acknowledged(write_values(0, "first", "first-yard", train=1))
    before = get_values(read_overlap(0, "east", "west-east"))
    second = create_topology(nodes, tiles[:2] if flags else tiles + [create_tile("second")], [overlap], 2)
    if IS_CONTROL or not has_flag("higher-number"):
        assert cluster.apply_topology(second, *flags, must_succeed=False).returncode
        if not IS_CONTROL:
            cluster.wait_until_settled()
            index = int(call_method(0, "GetClusterStatus")["controller"]["node"][1:])
            cluster.stop_nodes(index)
            cluster.start_node(index)
            cluster.wait_until_settled()
    result = cluster.apply_topology({**second, "generation": 3}, *flags, must_succeed=False)
    print(result.stdout)
    cluster.wait_until_settled()
    if flags: print("A's tile:", describe_response(call_method(0, "ReadTile", tile="first")))
    after = get_values(read_overlap(0, "east", "west-east"))
    return before != after, f"B's apply exited with {result.returncode}; east read {before} after A, and {after} after B"

run_main(main)
