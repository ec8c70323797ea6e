#!/usr/bin/env python3
"""After a clock step, a label's stream passes over writes that accept-data-loss gave up, with a warning instead of out_of_range (changes.md, P15, F1).

mayHaveLostChangesSinceLabel compares the acceptance's wall time with the present wall clock less the label's age, so a later step ahead dates
the label after the loss.

Tile a gets the label, and acknowledges 10 writes while n5 is cut off. n3 and n4 lose their disks, the operator accepts that, and the wall clock
of n5 steps 1 min ahead.

--control: no clock steps. Needs amd64.
Usage: clock_step_hides_loss_since_label.py SHEAF_BINARY [--control]"""
import os
import shutil
import subprocess
import sys
import time

from cluster import (BINARY, IS_CONTROL, Cluster, create_overlap, create_topology, create_triples, heal_network,
                     partition_network, run_main, wait_until)

sys.path.append(os.path.join(os.path.dirname(__file__), os.pardir))
from feeds.wall_clock import set_clock_offset


def create_generation(generation: int, label: str) -> dict:
    tiles = [{"name": "a", "node": "n5", "labels": {"line": label}}, {"name": "b", "node": "n0", "labels": {"line": "red"}}]
    return create_topology(create_triples(9), tiles, [create_overlap("a", "b", "border")], generation)


def main() -> tuple[bool, str]:
    cluster = Cluster(create_generation(1, "blue"), "--disable-balancing")
    cluster.command_node, credentials, limited = 6, f"{cluster.directory}/credentials", f"{cluster.directory}/limited"
    subprocess.run([BINARY, "credentials", "create", "--topology", cluster.path, "--output-dir", credentials], check=True, capture_output=True)
    os.environ["SHEAF_CREDENTIALS"] = credentials
    cluster.bootstrap_nodes()
    os.mkdir(limited)
    shutil.copy(f"{credentials}/ca.crt", limited)
    with open(f"{limited}/read.token", "w") as file:
        subprocess.run([BINARY, "token", "create", "red", "--role", "read", "--label", "line=red", "--topology", cluster.path], stdout=file, check=True)

    def read_changes() -> subprocess.CompletedProcess:
        return cluster.run_command("changes", "--credentials", limited, "--cursor-file", f"{cluster.directory}/cursors.json", "--until-now", must_succeed=False)

    cluster.run_command("put", "b", "border", "position", "first", "1")
    assert "first" in read_changes().stdout
    cluster.apply_topology(create_generation(2, "red"))
    partition_network([5], [0, 1, 2, 3, 4, 6, 7, 8])
    time.sleep(3)
    for index in range(10): cluster.run_command("put", "a", "border", "position", f"lost{index}", "1")
    time.sleep(1)
    cluster.kill_nodes(3, 4)
    heal_network()
    for index in (3, 4): cluster.wipe_node(index)
    for index in (3, 4): cluster.start_node(index)
    time.sleep(3)

    def accept_loss() -> bool:
        output = cluster.run_command("cluster", "accept-data-loss", "a", node=5, must_succeed=False).stdout
        print(output.strip())
        return "a goes on" in output

    assert wait_until(accept_loss, 20)
    time.sleep(2)
    try:
        if not IS_CONTROL: set_clock_offset(cluster.nodes[5].pid, 60)
    except OSError as error:
        return True, f"skipped, because this host cannot set the clock of a process: {error}"
    cluster.wait_until_settled()
    cluster.run_command("put", "a", "border", "position", "later", "1")
    held_count, resumed = cluster.run_command("get", "a").stdout.count("lost"), read_changes()
    return (resumed.returncode == 0 and resumed.stdout.count("lost") < held_count,
            f"a holds {held_count} keys that it wrote since the label; the resumed consumer exits {resumed.returncode} with {resumed.stdout.strip()!r}")


run_main(main)
