#!/usr/bin/env python3
"""--bootstrap creates one cluster after another at the same addresses, if each has its own XDG_STATE_HOME.

With the last cluster's records, the flag must create none (P1), whatever the data and topology directories.

--machine: the nodes run under 'sheaf machine'.
--no-records: the last attempt has the last cluster's topology file, a mistyped --data-dir and an empty XDG_STATE_HOME.
Usage: scratch_clusters_follow_each_other.py SHEAF_BINARY [--machine] [--no-records]"""
import os
import subprocess

from cluster import (BINARY, Cluster, call_method, create_directory, create_topology, create_triples, get_values, has_flag, is_acknowledged,
                     run_main, start_process, wait_until, write_values)

def start_with_bootstrap(cluster: Cluster, data_directory: str, state_directory: str) -> None:
    for index in range(3):
        command, name = ("machine", f"m{index}") if has_flag("machine") else ("node", f"n{index}")
        arguments = [command, "--topology", cluster.path, "--name", name, "--data-dir", f"{data_directory}/{name}", "--bootstrap"]
        cluster.nodes[index] = start_process([BINARY, *arguments], stderr=subprocess.DEVNULL, env={**os.environ, "XDG_STATE_HOME": state_directory})

def main() -> tuple[bool, str]:
    topology = create_topology(create_triples(3), [{"name": "west", "node": "n0", "private_strips": ["yard"]}])
    for run_index in range(2):
        cluster = Cluster(topology)
        start_with_bootstrap(cluster, cluster.directory, cluster.state_directory)
        if not wait_until(lambda: is_acknowledged(write_values(0, "west", "yard", **{f"run{run_index}": 1})), 30):
            return True, f"cluster {run_index} was not created: {call_method(0, 'GetNodeStatus').get('detail')}"
        cluster.wait_until_settled()
        assert get_values(call_method(0, "ReadTile", tile="west")) == {f"run{run_index}": 1}
        cluster.stop_nodes(0, 1, 2)
    attempts = [(cluster, create_directory())] if has_flag("no-records") else [(cluster, cluster.state_directory), (Cluster(topology), cluster.state_directory)]
    for stray, state_directory in attempts:
        start_with_bootstrap(stray, create_directory(), state_directory)
        is_refused = wait_until(lambda: "--abandon" in call_method(0, "GetNodeStatus").get("detail", ""), 30)
        stray.stop_nodes(0, 1, 2)
        if not is_refused:
            return True, f"--bootstrap with {stray.path} and other data directories was not refused"
    return False, "two clusters were created, and each further one was refused"

run_main(main)
