#!/usr/bin/env python3
"""An ordinary departure loses a delete that the tile holds as a floor, once the purging tiles have been abandoned (P1, P11).

On the line a - b - c - d, d keeps a value that b deletes. c gets the delete and its floor, but no watermark.
a and b are removed with --abandon-writes, e joins between c and d, and c leaves without that flag.

--control: a stays cut off, so c holds the delete instead of its floor.
Usage: departure_drops_floor.py SHEAF_BINARY [--control]"""
from cluster import IS_CONTROL, get_values, heal_network, partition_pairs, run_main
from tile_links import LinkedTiles

PURGE_DELAY_S = 3

def main():
    cluster = LinkedTiles({"a": 0, "b": 3, "c": 7, "d": 12, "e": 8}, ["ab", "bc", "cd"], PURGE_DELAY_S)
    for key in ("train", "other"): cluster.write_key("a", key, value={"integer": 1})
    cluster.wait_until_settled()
    cluster.connect_tiles(["ab", "cd"])
    cluster.write_key("b", "train", delete=True)
    cluster.write_key("d", "other", delete=True)
    cluster.connect_tiles(["ab", "cd"], 0.3)
    cluster.connect_tiles(["cd"], 2.25 * PURGE_DELAY_S)
    cluster.connect_tiles(["bc"], 3)
    cluster.restart_owner("c")
    cluster.connect_tiles(["bc"] if IS_CONTROL else ["ab", "ac", "bc"], 4)
    partition_pairs([(range(6), range(6, 15)), *((cluster.get_group(first), cluster.get_group(second)) for first, second in ("ab", "cd"))])
    cluster.apply_topology(cluster.create_file(2, ["ce", "ed"]), "--delete-data", "--abandon-writes")
    cluster.apply_topology(cluster.create_file(3, ["ed"]), "--delete-data")
    heal_network()
    cluster.wait_until_settled()
    values = get_values(cluster.call_tile("d", "ReadTile"))
    return "train" in values, f"d returned {values} after the acknowledged delete"

run_main(main)
