#!/usr/bin/env python3
"""A resumed stream of all tiles silently lacks an added tile's writes that accept-data-loss gave up, although the tile holds them (P15).

changes.md: a call of all tiles "gets out_of_range if a tile was added ... after its cursors, and ... may have lost changes since". This consumer has no cursor
of the tile that the loss could end, because it was stopped during the apply.

--recreate: all three disks are lost, and the log is recreated.
--control: no disk is lost.
Usage: added_tile_hides_accepted_loss.py SHEAF_BINARY [--recreate] [--control]"""
import os
import sys

from cluster import (IS_CONTROL, Cluster, create_overlap, create_topology, create_triples, get_values, has_flag, is_acknowledged, read_overlap,
                     run_main, wait_until, write_values)

sys.path.append(os.path.join(os.path.dirname(__file__), os.pardir))
from common.streams import read_messages


def read_changes(cursors: dict[str, str]) -> tuple[list[str], object]:
    """Returns the written keys after cursors, which it advances, and the stream's error or gap."""
    keys = []
    for message in read_messages(8000, "ChangeService/StreamChanges", cursors=cursors):
        if "error" in message:
            return keys, message["error"]
        for part in message.get("tiles", []):
            if "gap" in part:
                return keys, part["gap"]
            cursors[part["tile"]] = part["cursor"]
            keys += [cell["key"] for change in part.get("changes", []) for cell in change.get("writes", [])]
        if not message.get("behindTileCount"):
            return keys, None
    raise EOFError("the stream has ended without an error")


def main() -> tuple[bool, str]:
    tiles, recreates = [{"name": "a", "node": "n3"}, {"name": "b", "node": "n0"}], has_flag("recreate")
    cluster = Cluster(create_topology(create_triples(6), tiles[1:]), "--disable-balancing").bootstrap_nodes()
    cursors: dict[str, str] = {}
    assert read_changes(cursors) == ([], None) and "b" in cursors
    cluster.apply_topology(create_topology(create_triples(6), tiles, [create_overlap("a", "b", "border")], generation=2))
    cluster.wait_until_settled()
    cluster.kill_nodes(5)
    for index in range(10): assert wait_until(lambda: is_acknowledged(write_values(3, "a", "border", **{f"k{index}": 1})), 10)
    assert wait_until(lambda: len(get_values(read_overlap(0, "b", "a-b"))) == 10, 10)
    cluster.kill_nodes(3, 4)
    for index in (3, 4, 5)[:0 if IS_CONTROL else 2 + recreates]: cluster.wipe_node(index)
    for index in (3, 4, 5): cluster.start_node(index, *["--recreate-lost-logs"] * recreates)
    assert IS_CONTROL or recreates or wait_until(lambda: "a goes on" in cluster.run_command("cluster", "accept-data-loss", "--all", must_succeed=False).stdout, 30)
    cluster.wait_until_settled()
    assert wait_until(lambda: is_acknowledged(write_values(3, "a", "border", later=1)), 10)
    values, (keys, error) = get_values(read_overlap(3, "a", "a-b")), read_changes(cursors)
    return not error and bool(set(values) - set(keys)), f"a holds {len(values)} keys that it wrote after the cursors; the stream has {keys}, and the error or gap {error}"

run_main(main)
