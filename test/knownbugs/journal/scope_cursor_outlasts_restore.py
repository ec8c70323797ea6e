#!/usr/bin/env python3
"""After a restore, a consumer's cursor under the empty name must not hide the gaps of the new cluster (P15; K505).

Its revision may exceed the new cluster's. If that accepts it, a tile that gains and loses the token's label during a stop leaves no gap.

--directories: the restore is one of data directories, so the cluster keeps its origin.
--late: like --directories, and the consumer resumes only after further applies.
--control: the consumer gets a new cursor file after the restore.
Usage: scope_cursor_outlasts_restore.py SHEAF_BINARY [--control] [--directories] [--late]"""
import os
import shutil
import subprocess

from cluster import BINARY, IS_CONTROL, Cluster, create_node, create_topology, has_flag, run_main


def create_generation(generation: int, label: str, first_slot: int = 0) -> dict:
    nodes = [create_node(index, [(index + 1) % 3, (index + 2) % 3], slot=first_slot + index) for index in range(3)]
    return create_topology(nodes, [{"name": "yard", "node": "n0", "private_strips": ["track"], "labels": {"line": label}}], [], generation)


def start_cluster(first_slot: int) -> Cluster:
    cluster = Cluster(create_generation(1, "blue", first_slot))
    credentials = f"{cluster.directory}/credentials"
    subprocess.run([BINARY, "credentials", "create", "--topology", cluster.path, "--output-dir", credentials], check=True, capture_output=True)
    os.environ["SHEAF_CREDENTIALS"] = credentials
    return cluster.bootstrap_nodes()


def create_token(cluster: Cluster, name: str) -> str:
    """Returns the credentials directory of a token for the label line=red."""
    limited = f"{cluster.directory}/{name}"
    os.mkdir(limited)
    shutil.copy(f"{cluster.directory}/credentials/ca.crt", limited)
    with open(f"{limited}/read.token", "w") as file:
        subprocess.run([BINARY, "token", "create", name, "--role", "read", "--label", "line=red", "--topology", cluster.path], stdout=file, check=True)
    return limited


def main() -> tuple[bool, str]:
    cluster = start_cluster(0)
    limited = create_token(cluster, "red-before")
    first_slot, restores_directories = 0, has_flag("directories") or has_flag("late")
    if restores_directories:
        cluster.back_up_nodes()
    for generation in range(2, 12):
        cluster.apply_topology(create_generation(generation, f"blue{generation}"))
    cursor_path, snapshot_path = f"{cluster.directory}/cursors.json", f"{cluster.directory}/city.snapshot"
    arguments = ("changes", "--until-now", "--cursor-file", cursor_path, "--credentials")
    cluster.run_command(*arguments, limited)
    cluster.run_command("snapshot", "save", snapshot_path)
    cluster.kill_nodes(0, 1, 2)

    if restores_directories:
        for index in range(3):
            cluster.restore_node(index)
    else:
        first_slot = 3
        cluster = start_cluster(first_slot)
        cluster.run_command("snapshot", "restore", snapshot_path, "--keep-earlier")
    cluster.wait_until_settled()
    limited = create_token(cluster, "red-after")
    if IS_CONTROL:
        os.remove(cursor_path)
        cluster.run_command(*arguments, limited)
    elif not has_flag("late"):
        refusal = cluster.run_command(*arguments, limited, must_succeed=False)
        if refusal.returncode == 0:
            return True, "the restored cluster accepts the cursor of its predecessor"
        assert "predecessor of a restore" in refusal.stdout, refusal.stdout
        report = cluster.run_command(*arguments, limited, "--allow-gaps")
        assert "another history" in report.stdout, report.stdout
        cluster.run_command(*arguments, limited)
    cluster.apply_topology(create_generation(2, "red", first_slot))
    cluster.run_command("put", "yard", "track", "position", "temporary", "1")
    cluster.apply_topology(create_generation(3, "blue", first_slot))
    cluster.wait_until_settled()
    result = cluster.run_command(*arguments, limited, must_succeed=False)
    expected_code = "failed_precondition" if has_flag("late") and not IS_CONTROL else "out_of_range"
    assert result.returncode == 0 or expected_code in result.stdout, result.stdout
    is_silent = result.returncode == 0 and "temporary" not in result.stdout and "warning" not in result.stdout
    return is_silent, f"the resumed consumer exits with {result.returncode} and prints {result.stdout.strip()!r}"


run_main(main)
