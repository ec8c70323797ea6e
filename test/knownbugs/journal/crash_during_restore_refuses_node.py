#!/usr/bin/env python3
"""All directories are restored from one backup, and every node crashes within milliseconds of the controller's record of the restore.

A node that has stored the restore, unlike its host's record, then counts as of another history (internal/platform/transport/rollback.go).
The window is short, so the script repeats the restore.

--control: the nodes crash 1 s after that record.
Usage: crash_during_restore_refuses_node.py SHEAF_BINARY [--control]"""
import os
import shutil
import time

from cluster import IS_CONTROL, Cluster, create_topology, create_triples, run_main

RESTORE_MESSAGE, NODES, DURATION_S = "the cluster state may lack its latest revisions", range(3), 40


def restore_with_crash(cluster: Cluster, delay_s: float) -> str:
    """Returns the status of a cluster that does not settle, or ""."""
    shutil.rmtree(cluster.state_directory)
    shutil.copytree(f"{cluster.directory}/records", cluster.state_directory)
    for index in NODES:
        os.remove(f"{cluster.directory}/n{index}.log")
        cluster.restore_node(index)
    deadline = time.monotonic() + 20
    while not any(RESTORE_MESSAGE in cluster.read_log(index) for index in NODES):
        assert time.monotonic() < deadline, "no controller has recorded the restore"
    time.sleep(delay_s)
    cluster.kill_nodes(*NODES)
    for index in NODES:
        cluster.start_node(index)
    time.sleep(0.5)
    result = cluster.run_command("status", "--wait", "--timeout", "20s", must_succeed=False)
    cluster.kill_nodes(*NODES)
    return result.stdout if result.returncode else ""


def main() -> tuple[bool, str]:
    cluster = Cluster(create_topology(create_triples(3), [{"name": f"t{index}", "node": f"n{index}"} for index in NODES])).bootstrap_nodes()
    cluster.back_up_nodes()
    time.sleep(2)
    cluster.stop_nodes(*NODES)
    shutil.copytree(cluster.state_directory, f"{cluster.directory}/records")
    deadline, attempt_count = time.monotonic() + DURATION_S, 0
    while time.monotonic() < deadline:
        attempt_count += 1
        if status := restore_with_crash(cluster, 1 if IS_CONTROL else attempt_count % 4 * 0.001):
            assert "of another history" in status, status
            return True, f"after restore {attempt_count}, a node is refused as of another history"
    return False, f"{attempt_count} interrupted restores have settled"


run_main(main)
