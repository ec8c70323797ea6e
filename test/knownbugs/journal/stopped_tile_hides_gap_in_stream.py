#!/usr/bin/env python3
"""After accept-data-loss of a tile that has stopped for a neighbour's writes, a resumed stream silently lacks writes that the tile holds (P15).

A consumer stores a cursor. west's directories are copied, west acknowledges 10 writes, and east's directories are copied. After the restore west
stops, the operator accepts the loss, and the 10 values return from east. The cursor must fail.

--control: the writes precede all copies, so the stream must have them.
Usage: stopped_tile_hides_gap_in_stream.py SHEAF_BINARY [--control]"""
import os
import shutil
import sys

from cluster import (IS_CONTROL, Cluster, create_overlap, create_topology, create_triples, get_values, is_acknowledged, read_overlap, run_main,
                     wait_until, write_values)

sys.path.append(os.path.join(os.path.dirname(__file__), os.pardir))
from common.streams import read_messages


def read_changes(cursors: dict[str, str]) -> tuple[list[str], dict | None]:
    """Returns the written keys of tile west after cursors, which it advances, and the stream's error."""
    keys = []
    for message in read_messages(8000, "ChangeService/StreamChanges", tiles=["west"], cursors=cursors):
        if "error" in message:
            return keys, message["error"]
        for part in message.get("tiles", []):
            cursors["west"] = part["cursor"]
            keys += [cell["key"] for change in part.get("changes", []) for cell in change.get("writes", [])]
            if part.get("caughtUp"):
                return keys, None
    raise EOFError("the stream has ended without an error")


def main() -> tuple[bool, str]:
    tiles = [{"name": "west", "node": "n0"}, {"name": "east", "node": "n3"}]
    cluster = Cluster(create_topology(create_triples(6), tiles, [create_overlap("west", "east", "border")]), "--disable-balancing").bootstrap_nodes()
    cursors: dict[str, str] = {}
    assert read_changes(cursors) == ([], None)
    for index in range(6):
        if index == (0 if IS_CONTROL else 3):
            for number in range(10): assert wait_until(lambda: is_acknowledged(write_values(0, "west", "border", **{f"k{number}": 1})), 10)
            cluster.wait_until_settled()
        cluster.stop_nodes(index)
        shutil.copytree(cluster.get_data_directory(index), f"{cluster.directory}/backup{index}")
        cluster.start_node(index)
        cluster.wait_until_settled()
    cluster.kill_nodes(*range(6))
    for index in range(6): cluster.restore_node(index)
    if not IS_CONTROL:
        assert wait_until(lambda: "its log lacks writes" in cluster.run_command("status", must_succeed=False).stdout, 30), "west has not stopped"
        print(cluster.run_command("cluster", "accept-data-loss", "west").stdout.strip())
    cluster.wait_until_settled()
    assert is_acknowledged(write_values(0, "west", "border", later=1))
    values, (keys, error) = get_values(read_overlap(0, "west", "west-east")), read_changes(cursors)
    return not error and bool(set(values) - set(keys)), f"west holds {len(values)} keys that it wrote after the cursor; the stream has {keys}, and the error {error}"

run_main(main)
