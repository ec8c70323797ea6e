#!/usr/bin/env python3
"""One cut link of a strip's spanning tree stops its purges, although every tile is reachable (PU1).

The tiles a, b and c share a strip, with an overlap for each pair. The spanning tree is a - b - c.
The nodes of a and b cannot reach each other. c, which reaches both, deletes a key, and all three tiles receive the delete.

--control: the cut is between a and c, outside the tree, and b deletes the key.
Usage: cut_tree_link_stops_purges.py SHEAF_BINARY [--control]"""
from cluster import Cluster, IS_CONTROL, call_method, create_overlap, create_topology, create_triples, is_acknowledged, partition_network, run_main, wait_until

KEY = {"strip": "line", "field": "position", "key": "train"}
SLOTS_BY_TILE = {"a": range(3), "b": range(3, 6), "c": range(6, 9)}

def read_cell(tile):
    """Returns None if the read fails."""
    return call_method(SLOTS_BY_TILE[tile][0], "ReadTile", tile=tile, keys=[KEY], local=True).get("cells", [None])[0]

def main():
    tiles = [{"name": name, "node": f"n{slots[0]}"} for name, slots in SLOTS_BY_TILE.items()]
    overlaps = [create_overlap(*pair, "line") for pair in ("ab", "ac", "bc")]
    Cluster(create_topology(create_triples(9), tiles, overlaps), "--disable-balancing", "--purge-delay", "4s").bootstrap_nodes()
    first, second, deleter = "acb" if IS_CONTROL else "abc"
    partition_network(SLOTS_BY_TILE[first], SLOTS_BY_TILE[second])
    assert wait_until(lambda: is_acknowledged(call_method(SLOTS_BY_TILE[deleter][0], "Write", tile=deleter, writes=[{**KEY, "delete": True}])), 30), "the delete is refused"
    assert wait_until(lambda: all((read_cell(tile) or {}).get("deleted") for tile in SLOTS_BY_TILE), 30), "a tile has not received the delete"
    is_purged = wait_until(lambda: (cell := read_cell(deleter)) and "version" not in cell, 25)
    return not is_purged, "the key is purged" if is_purged else "the key is listed 25 s after every tile received its delete; expected a purge within 9 s"

run_main(main)
