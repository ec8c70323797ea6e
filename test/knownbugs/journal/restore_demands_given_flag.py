#!/usr/bin/env python3
"""'snapshot restore' refuses with "Add --replace A", although the command has that flag (backup.md: Stop the earlier cluster).

B replaces A. C is restored from B's snapshot with only --replace A, so its state lists A twice, as Replaced and in EarlierReplaced.
selectReplacedClusters must not report the second entry as missing.

--control: C is restored with --replace B too.
Usage: restore_demands_given_flag.py SHEAF_BINARY [--control]"""
import json

from cluster import IS_CONTROL, Cluster, create_node, create_topology, run_main


def create_cluster(first_slot: int) -> Cluster:
    nodes = [create_node(index, slot=first_slot + index) for index in range(3)]
    return Cluster(create_topology(nodes, [{"name": "west", "node": "n0", "private_strips": ["yard"]}])).bootstrap_nodes()


def save_snapshot(cluster: Cluster) -> tuple[str, list[str]]:
    """Returns the snapshot's path, and the flag that replaces its cluster."""
    cluster.run_command("snapshot", "save", f"{cluster.directory}/snapshot")
    return f"{cluster.directory}/snapshot", ["--replace", json.loads(cluster.run_command("status", "--json").stdout)["identity"]]


def main() -> tuple[bool, str]:
    path, first_flag = save_snapshot(create_cluster(0))
    second = create_cluster(3)
    second.run_command("snapshot", "restore", path, *first_flag)
    path, second_flag = save_snapshot(second)
    third, flags = create_cluster(6), first_flag + (second_flag if IS_CONTROL else [])
    third.run_command("snapshot", "restore", path, *flags)
    path, third_flag = save_snapshot(third)
    result = create_cluster(9).run_command("snapshot", "restore", path, *third_flag, *flags, must_succeed=False)
    assert result.returncode == 0 or "had replaced others" in result.stdout, result.stdout
    return result.returncode != 0, f"with {' '.join(third_flag + flags)}: {result.stdout.splitlines()[-1]}"


run_main(main)
