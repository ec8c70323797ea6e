#!/usr/bin/env python3
"""A rejoined tile agrees on the value that it has deleted, if the delete is purged during the rejoin (P4, P11).

b deletes a key. d keeps the value, and m has neither. b and x leave and rejoin. The tree is z - x - m, m - b and m - d.
m gets the delete from x, and then its floor from z, but no watermark. b ends its rejoin through m, and takes the value from d.

--control: z stays cut off, so nothing is purged.
Usage: rejoin_misses_purged_delete.py SHEAF_BINARY [--control]"""
import time
from cluster import AGREED, IS_CONTROL, describe_response, get_values, read_overlap, run_main, wait_until
from tile_links import LinkedTiles

PURGE_DELAY_S = 10

def main():
    cluster = LinkedTiles({"x": 0, "b": 3, "d": 6, "m": 12, "z": 15}, ["xz", "bz", "dz", "mz"], PURGE_DELAY_S)
    cluster.connect_tiles(["xz", "bz", "dz", "bd"])
    cluster.write_key("b", "train", value={"integer": 1})
    assert wait_until(lambda: get_values(read_overlap(6, "d", "d-z")), 10), "d lacks the value"
    cluster.connect_tiles(["xz", "bz"])
    session = cluster.write_key("b", "train", delete=True)["session"]
    cluster.write_key("m", "other", delete=True)
    cluster.apply_topology(cluster.create_file(2, ["dz", "mz"]), "--delete-data")
    cluster.apply_topology(cluster.create_file(3, ["xz", "mx", "mz", "bm", "dm", "bd"]) | {"base_generation": 2})
    time.sleep(1)
    cluster.connect_tiles(["bm"], 2.25 * PURGE_DELAY_S)
    cluster.connect_tiles(["dm"], 3)
    cluster.connect_tiles(["mx"], 3)
    cluster.connect_tiles([] if IS_CONTROL else ["xz", "mz"], 5)
    cluster.restart_owner("b")
    cluster.connect_tiles(["bm"], 4)
    cluster.connect_tiles(["bd"], 4)
    response = read_overlap(3, "b", "b-d", session=session)
    return response.get("status") == AGREED and "train" in get_values(response), f"read of b-d with the session of the delete: {describe_response(response)}"

run_main(main)
