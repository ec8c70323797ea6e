#!/usr/bin/env python3
"""A consumer that resumes after --change-retention gets no error for the missing first changes of a tile that was added meanwhile.

Its other tile is idle, so that cursor is still valid. The stream reports only GAP_BEFORE_START, and the command a warning.

With FORMAT_6_BINARY the cluster stays at version 6, whose cursors have no revision.
--control: the retention is 15 minutes.
Usage: resumed_stream_skips_start_of_added_tile.py SHEAF_BINARY [FORMAT_6_BINARY] [--control]"""
import time

from cluster import ARGUMENTS, IS_CONTROL, Cluster, create_topology, create_triples, is_acknowledged, run_main, wait_until, write_values

RETENTION_S = 2

def create_generation(tiles: list[str]) -> dict:
    return create_topology(create_triples(3), [{"name": tile, "node": "n0", "private_strips": [tile]} for tile in tiles], generation=len(tiles))

def main() -> tuple[bool, str]:
    retention = "15m" if IS_CONTROL else f"{RETENTION_S}s"
    cluster = Cluster(create_generation(["west"]), "--change-retention", retention, binary=ARGUMENTS[-1]).bootstrap_nodes()
    if len(ARGUMENTS) > 1:
        cluster.upgrade_nodes(finalizes=False)
    arguments = ("changes", "--until-now", "--cursor-file", f"{cluster.directory}/cursors.json")
    cluster.run_command(*arguments)
    cluster.apply_topology(create_generation(["west", "yard"]))
    assert wait_until(lambda: is_acknowledged(write_values(0, "yard", "yard", first=1)), 30), "the added tile refuses writes"
    for value in range(200):
        assert is_acknowledged(write_values(0, "yard", "yard", **{f"train-{key}": value for key in range(200)}))
    time.sleep(2 * RETENTION_S)
    result = cluster.run_command(*arguments, must_succeed=False)
    has_first_write = "\tfirst\t" in result.stdout
    return result.returncode == 0 and not has_first_write, f"the exit status is {result.returncode}; the first write is printed: {has_first_write}"

run_main(main)
