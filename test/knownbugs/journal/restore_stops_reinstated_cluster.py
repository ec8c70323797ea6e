#!/usr/bin/env python3
"""A restore with --replace B stops the running cluster A, whose replacement by B had been undone as backup.md describes (P8).

B replaces A, and is saved. The operator goes back to A. B's snapshot is then restored elsewhere with --replace B, and the command names only B.
The snapshot lists A as replaced. The command must refuse, and with --keep-earlier stop only B.

--control: the last restore lacks --replace.
Usage: restore_stops_reinstated_cluster.py SHEAF_BINARY [--control]"""
import glob, json, os, time

from cluster import IS_CONTROL, Cluster, create_node, create_topology, describe_response, is_acknowledged, run_main, wait_until, write_values

def create_cluster(first_slot: int) -> Cluster:
    nodes = [create_node(index, slot=first_slot + index) for index in range(3)]
    return Cluster(create_topology(nodes, [{"name": "west", "node": "n0", "private_strips": ["yard"]}])).bootstrap_nodes()

def save_snapshot(cluster: Cluster) -> list[str]:
    cluster.run_command("snapshot", "save", f"{cluster.directory}/snapshot")
    return [f"{cluster.directory}/snapshot", "--replace", json.loads(cluster.run_command("status", "--json").stdout)["identity"]]

def main() -> tuple[bool, str]:
    first, second = create_cluster(0), create_cluster(3)
    second.run_command("snapshot", "restore", *save_snapshot(first))
    time.sleep(2)
    arguments = save_snapshot(second)
    for cluster in (first, second): cluster.stop_nodes(0, 1, 2)
    for path in glob.glob(f"{first.directory}/n?/cluster-*-replaced-by-*"): os.remove(path)
    for index in range(3): first.start_node(index)
    assert wait_until(lambda: is_acknowledged(write_values(0, "west", "yard", train=1)), 20)
    third = create_cluster(6)
    result = third.run_command("snapshot", "restore", *(arguments[:1] if IS_CONTROL else arguments), must_succeed=False)
    if result.returncode != 0:
        assert "had replaced others" in result.stdout, result.stdout
        third.run_command("snapshot", "restore", *arguments, "--keep-earlier")
    time.sleep(2)
    is_writable = wait_until(lambda: is_acknowledged(write_values(0, "west", "yard", train=2)), 10)
    return not is_writable, f"a write to the first cluster gives {describe_response(write_values(0, 'west', 'yard', train=2))}"

run_main(main)
