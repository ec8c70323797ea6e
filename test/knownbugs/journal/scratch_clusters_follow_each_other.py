#!/usr/bin/env python3
"""--bootstrap creates one cluster after another at the same addresses, if each has its own temporary directory.

With the last cluster's topology file and a mistyped --data-dir, the flag must create none (P1).

--machine: the nodes run under 'sheaf machine'.
Usage: scratch_clusters_follow_each_other.py SHEAF_BINARY [--machine]"""
import subprocess

from cluster import (BINARY, Cluster, call_method, create_directory, create_topology, create_triples, get_values, has_flag, is_acknowledged,
                     run_main, start_process, wait_until, write_values)

def start_with_bootstrap(cluster: Cluster, data_directory: str) -> None:
    for index in range(3):
        command, name = ("machine", f"m{index}") if has_flag("machine") else ("node", f"n{index}")
        arguments = [command, "--topology", cluster.path, "--name", name, "--data-dir", f"{data_directory}/{name}", "--bootstrap"]
        cluster.nodes[index] = start_process([BINARY, *arguments], stderr=subprocess.DEVNULL)

def main() -> tuple[bool, str]:
    topology = create_topology(create_triples(3), [{"name": "west", "node": "n0", "private_strips": ["yard"]}])
    for run_index in range(2):
        cluster = Cluster(topology)
        start_with_bootstrap(cluster, cluster.directory)
        if not wait_until(lambda: is_acknowledged(write_values(0, "west", "yard", **{f"run{run_index}": 1})), 30):
            return True, f"cluster {run_index} was not created: {call_method(0, 'GetNodeStatus').get('detail')}"
        cluster.wait_until_settled()
        assert get_values(call_method(0, "ReadTile", tile="west")) == {f"run{run_index}": 1}
        cluster.stop_nodes(0, 1, 2)
    start_with_bootstrap(cluster, create_directory())
    is_refused = wait_until(lambda: "--abandon" in call_method(0, "GetNodeStatus").get("detail", ""), 30)
    cluster.stop_nodes(0, 1, 2)
    return not is_refused, f"two clusters were created; a third on a mistyped --data-dir was refused: {is_refused}"

run_main(main)
