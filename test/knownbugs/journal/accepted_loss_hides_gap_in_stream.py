#!/usr/bin/env python3
"""After accept-data-loss, a resumed change stream silently lacks acknowledged writes that the tile still holds (P15).

A consumer stops with a cursor. n5 is down while tile a acknowledges 10 writes, which b gets. n3 and n4 lose their disks, and the operator accepts
the loss. The values return from b and are agreed. The cursor must then fail (K567).

--control: n5 loses its disk too, and the log is recreated.
Usage: accepted_loss_hides_gap_in_stream.py SHEAF_BINARY [--control]"""
import os
import sys

from cluster import (IS_CONTROL, Cluster, create_overlap, create_topology, create_triples, get_values, is_acknowledged, read_overlap, run_main,
                     wait_until, write_values)

sys.path.append(os.path.join(os.path.dirname(__file__), os.pardir))
from common.streams import read_messages


def read_changes(cursors: dict[str, str]) -> tuple[list[str], dict | None]:
    """Returns the written keys of tile a after cursors, which it advances, and the stream's error."""
    keys = []
    for message in read_messages(8000, "ChangeService/StreamChanges", tiles=["a"], cursors=cursors):
        if "error" in message:
            return keys, message["error"]
        for part in message.get("tiles", []):
            cursors["a"] = part["cursor"]
            keys += [cell["key"] for change in part.get("changes", []) for cell in change.get("writes", [])]
            if part.get("caughtUp"):
                return keys, None
    raise EOFError("the stream has ended without an error")


def main() -> tuple[bool, str]:
    tiles = [{"name": "a", "node": "n3"}, {"name": "b", "node": "n0"}]
    cluster = Cluster(create_topology(create_triples(6), tiles, [create_overlap("a", "b", "border")]), "--disable-balancing").bootstrap_nodes()
    cursors: dict[str, str] = {}
    assert read_changes(cursors) == ([], None)
    cluster.wait_until_settled()
    cluster.kill_nodes(5)
    for index in range(10): assert wait_until(lambda: is_acknowledged(write_values(3, "a", "border", **{f"k{index}": 1})), 10)
    assert wait_until(lambda: len(get_values(read_overlap(0, "b", "a-b"))) == 10, 10)
    cluster.kill_nodes(3, 4)
    for index in (3, 4, 5)[:2 + IS_CONTROL]: cluster.wipe_node(index)
    for index in (3, 4, 5): cluster.start_node(index, *["--recreate-lost-logs"] * IS_CONTROL)
    assert IS_CONTROL or wait_until(lambda: "a goes on" in cluster.run_command("cluster", "accept-data-loss", "--all", must_succeed=False).stdout, 30)
    cluster.wait_until_settled()
    assert is_acknowledged(write_values(3, "a", "border", later=1))
    values, (keys, error) = get_values(read_overlap(3, "a", "a-b")), read_changes(cursors)
    return not error and bool(set(values) - set(keys)), f"a holds {len(values)} keys that it wrote after the cursor; the stream has {keys}, and the error {error}"

run_main(main)
