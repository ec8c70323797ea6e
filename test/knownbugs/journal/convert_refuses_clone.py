#!/usr/bin/env python3
"""K250: 'snapshot convert' refuses the directory of a clone beside one of the original, both of this release (P1).

The directories are copied while the cluster is paused. It then acknowledges later values. The copies run as a clone on other hosts,
and overwrite those keys until the log is trimmed. The directory of n1 is missing, which the command permits.
Usage: convert_refuses_clone.py SHEAF_BINARY"""
import shutil
import signal
import subprocess

from cluster import BINARY, Cluster, call_method, create_overlap, create_topology, create_triples, is_acknowledged, run_main, wait_until, write_values

INDEXES = range(3)


def write_keys(value: int) -> None:
    assert wait_until(lambda: is_acknowledged(write_values(0, "east", "border", **{f"block-{index}": value for index in range(500)})), 20)


def main() -> tuple[bool, str]:
    tiles = [{"name": "east", "node": "n0"}, {"name": "west", "node": "n1"}]
    topology = create_topology(create_triples(3), tiles, [create_overlap("east", "west", "border")])
    original, clone = Cluster(topology).bootstrap_nodes(), Cluster(topology)
    write_keys(1)
    original.wait_until_settled()
    for process in original.nodes.values(): process.send_signal(signal.SIGSTOP)
    for index in INDEXES: shutil.copytree(original.get_data_directory(index), clone.get_data_directory(index))
    for process in original.nodes.values(): process.send_signal(signal.SIGCONT)
    write_keys(2)
    original.wait_until_settled()
    identity = call_method(0, "GetClusterStatus")["identity"]
    original.kill_nodes(*INDEXES)
    for index in INDEXES: clone.start_node(index, "--identity", identity)
    for value in range(100, 300): write_keys(value)
    clone.wait_until_settled()
    clone.kill_nodes(*INDEXES)

    def convert_with(cluster: Cluster) -> int:
        arguments = ["--topology", original.path, "--output", f"{cluster.directory}/snapshot", original.get_data_directory(0), cluster.get_data_directory(2)]
        return subprocess.run([BINARY, "snapshot", "convert", *arguments], timeout=60).returncode
    assert convert_with(original) == 0, "two directories of the original are refused"
    exit_status = convert_with(clone)
    return exit_status == 0, f"convert exited with {exit_status} for the directory of the clone"


run_main(main)
