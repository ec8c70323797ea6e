#!/usr/bin/env python3
"""'snapshot convert' refuses the directories of one true stop, after a disk was replaced (backup.md: Directories of a stopped cluster).

Tiles on n15 and n6 share an overlap while n6 restarts 16 times. The overlap is removed, and n6 is later replaced with an empty directory. n15 never
hears the new process, so its list shares no nonce with the new directory. HasLaterProcess takes that for a later run if the list is full.

--peer-down: the overlap stays, and a backup of the neighbour is stopped before the replacement.
--full-list: that peer's process-history gets the entries of 256 restarts, instead of real ones, which would take minutes.
--later-restarts: with --peer-down, the other directories get the entries of 255 restarts of n6 on its new disk, which displace all of its earlier processes.
--control: n6 restarts only 8 times, and --full-list adds no entries.
Usage: convert_refuses_stop_after_replacement.py SHEAF_BINARY [--control] [--peer-down] [--full-list] [--later-restarts]"""
import subprocess
import time
from pathlib import Path

from cluster import (BINARY, IS_CONTROL, Cluster, create_overlap, create_topology, create_triples, has_flag, is_acknowledged, run_main,
                     wait_until, write_values)


def prepend_processes(path: Path, process_count: int) -> None:
    """Adds process_count earlier nonces for each node in the process-history at path."""
    content = path.read_text()
    node_ids = sorted({line.split()[0] for line in content.splitlines()})
    path.write_text("".join(f"{node_id} {nonce + 1:016x}\n" for node_id in node_ids for nonce in range(process_count)) + content)


def add_later_processes(paths: list[Path], last_line: str, process_count: int) -> None:
    """Gives each process-history that has last_line process_count more nonces of that node, and keeps only those and last_line's."""
    node_id = last_line.split()[0]
    later_lines = [f"{node_id} {(1 << 32) + index:016x}\n" for index in range(process_count)]
    for path in paths:
        lines = path.read_text().splitlines(keepends=True)
        if last_line in lines:
            path.write_text("".join([line for line in lines if line == last_line or not line.startswith(node_id)] + later_lines))


def main() -> tuple[bool, str]:
    node_count, neighbour = (9, 3) if has_flag("peer-down") else (24, 15)
    nodes = create_triples(node_count)
    tiles = [{"name": "west", "node": f"n{neighbour}", "private_strips": ["depot"]}, {"name": "east", "node": "n6", "private_strips": ["yard"]}]
    cluster = Cluster(create_topology(nodes, tiles, [create_overlap("east", "west", "border")]), "--disable-balancing").bootstrap_nodes()
    for _ in range(0 if has_flag("full-list") else 8 if IS_CONTROL else 16):
        cluster.stop_nodes(6)
        cluster.start_node(6)
        cluster.wait_until_settled()
    if has_flag("peer-down"):
        cluster.stop_nodes(5)
    else:
        cluster.apply_topology(create_topology(nodes, tiles, generation=2), "--delete-data")
        cluster.wait_until_settled()
        time.sleep(3)
    cluster.wipe_node(6)
    cluster.start_node(6)
    time.sleep(4)
    assert wait_until(lambda: is_acknowledged(write_values(6, "east", "yard", train=1)), 10)
    time.sleep(3)
    cluster.stop_nodes(*range(node_count))
    directories = [cluster.get_data_directory(index) for index in range(node_count)]
    if has_flag("later-restarts"):
        paths = [Path(directory, "process-history") for directory in directories]
        # Of the nodes that both files list, only n6 has a process that the stopped peer lacks.
        peer_content = paths[5].read_text()
        last_line, = (line for line in paths[6].read_text().splitlines(keepends=True) if line.split()[0] in peer_content and line not in peer_content)
        add_later_processes(paths, last_line, 255)
    if has_flag("full-list") and not IS_CONTROL:
        prepend_processes(Path(directories[5 if has_flag("peer-down") else neighbour], "process-history"), 256)
    result = subprocess.run([BINARY, "snapshot", "convert", "--topology", cluster.path, "--output", f"{cluster.directory}/snapshot", *directories], capture_output=True, text=True)
    assert result.returncode == 0 or "has run since" in result.stderr, result.stderr
    return result.returncode != 0, f"convert exited with {result.returncode}: {result.stderr.strip().splitlines()[-1:]}"


run_main(main)
