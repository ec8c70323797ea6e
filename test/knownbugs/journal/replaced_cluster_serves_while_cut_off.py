#!/usr/bin/env python3
"""The machines of a replaced cluster acknowledge writes while no notice reaches them (P1).

The cluster on n0 to n2 is saved and killed, and restored on n3 to n5 with --replace. The old machines return behind a partition.

--control: there is no partition.
Usage: replaced_cluster_serves_while_cut_off.py SHEAF_BINARY [--control]"""
import json

from cluster import IS_CONTROL, Cluster, create_topology, create_triples, is_acknowledged, partition_network, run_main, wait_until, write_values

def main() -> tuple[bool, str]:
    nodes = create_triples(6)
    earlier = Cluster(create_topology(nodes[:3], [{"name": "a", "node": "n0", "private_strips": ["depot"]}])).bootstrap_nodes()
    snapshot = f"{earlier.directory}/snapshot"
    identity = json.loads(earlier.run_command("status", "--json").stdout)["identity"]
    earlier.run_command("snapshot", "save", snapshot)
    earlier.kill_nodes(0, 1, 2)
    restored = Cluster(create_topology(nodes[3:], [{"name": "a", "node": "n3", "private_strips": ["depot"]}]))
    restored.command_node = 3
    restored.bootstrap_nodes().run_command("snapshot", "restore", snapshot, "--replace", identity)
    if not IS_CONTROL:
        partition_network(range(3), range(3, 6))
    for index in range(3): earlier.start_node(index)
    has_written = bool(wait_until(lambda: is_acknowledged(write_values(0, "a", "depot", train=1)), 5))
    return has_written, f"the replaced cluster has acknowledged {'a' if has_written else 'no'} write"

run_main(main)
