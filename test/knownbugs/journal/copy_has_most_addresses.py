#!/usr/bin/env python3
"""Without credentials, 'sheaf put --topology' writes to a cluster of the same ID that has two of the file's three addresses (P1).

--stopped: the third node is stopped too.
Usage: copy_has_most_addresses.py SHEAF_BINARY [--stopped]"""
import subprocess

from cluster import BINARY, Cluster, call_method, create_node, create_topology, create_triples, get_values, has_flag, run_main, start_process, wait_until

def main() -> tuple[bool, str]:
    topology = create_topology(create_triples(3), [{"name": "west", "node": "n0", "private_strips": ["yard"]}])
    original = Cluster(topology)
    original.bootstrap_nodes()
    original.stop_nodes(*range(3 if has_flag("stopped") else 2))
    Cluster({**topology, "nodes": [*topology["nodes"][:2], create_node(2, slot=12)]}).bootstrap_nodes()
    put = start_process([BINARY, "put", "--topology", original.path, "west", "yard", "position", "train", "1"], stdout=subprocess.DEVNULL)
    is_misplaced = put.wait(30) == 0 and bool(wait_until(lambda: get_values(call_method(0, "ReadTile", tile="west")), 5))
    return is_misplaced, f"the other cluster has acknowledged the write: {is_misplaced}"

run_main(main)
