#!/usr/bin/env python3
"""A tile that has once accepted a loss ends every stream of a label's token when it later gains that label (changes.md, P15).

changes.md permits out_of_range only if the tile "may have lost changes since" it got the label.
The consumer starts after the recovery, and all changes since the label are retained.

--control: no disk is lost.
Usage: old_accepted_loss_fails_label_stream.py SHEAF_BINARY [--control]"""
import os
import shutil
import subprocess
import time

from cluster import BINARY, IS_CONTROL, Cluster, create_overlap, create_topology, create_triples, get_address, run_main, start_process, wait_until


def create_generation(generation: int, label: str) -> dict:
    tiles = [{"name": "a", "node": "n0", "labels": {"line": label}}, {"name": "b", "node": "n3", "labels": {"line": "red"}}]
    return create_topology(create_triples(6), tiles, [create_overlap("a", "b", "border")], generation)


def main() -> tuple[bool, str]:
    cluster = Cluster(create_generation(1, "blue"), "--disable-balancing")
    cluster.command_node, credentials, limited = 3, f"{cluster.directory}/credentials", f"{cluster.directory}/limited"
    subprocess.run([BINARY, "credentials", "create", "--topology", cluster.path, "--output-dir", credentials], check=True, capture_output=True)
    os.environ["SHEAF_CREDENTIALS"] = credentials
    cluster.bootstrap_nodes()
    cluster.kill_nodes(0, 1, 2)
    for index in () if IS_CONTROL else (0, 1): cluster.wipe_node(index)
    for index in (0, 1, 2): cluster.start_node(index)
    assert IS_CONTROL or wait_until(lambda: "a goes on" in cluster.run_command("cluster", "accept-data-loss", "--all", must_succeed=False).stdout, 30)
    cluster.wait_until_settled()

    os.mkdir(limited)
    shutil.copy(f"{credentials}/ca.crt", limited)
    with open(f"{limited}/read.token", "w") as file:
        subprocess.run([BINARY, "token", "create", "red", "--role", "read", "--label", "line=red", "--topology", cluster.path], stdout=file, check=True)
    consumer = start_process([BINARY, "changes", "--credentials", limited, "--address", get_address(3)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    time.sleep(1)
    assert consumer.poll() is None, consumer.stdout.read()
    cluster.apply_topology(create_generation(2, "red"))
    cluster.run_command("put", "a", "border", "position", "labelled", "1")
    has_exited = wait_until(lambda: consumer.poll() is not None, 3)
    consumer.terminate()
    output = consumer.stdout.read().strip()
    assert "out_of_range" in output if has_exited else "labelled" in output, output
    return has_exited, f"the running consumer prints {output!r}"


run_main(main)
