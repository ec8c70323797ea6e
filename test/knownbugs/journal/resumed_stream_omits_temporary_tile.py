#!/usr/bin/env python3
"""A consumer of all tiles resumes without an error or a gap, although it lacks the changes of a tile that existed only during its stop.

The stop lasts seconds, well within --change-retention. The tile's write is on a shared strip, so it stays the agreed value.
The consumer has no cursor of the tile, and only a cursor makes a node report a removal.

With FORMAT_6_BINARY the cluster stays at version 6, whose cursors have no revision.
--readded: the tile is added once more, so the stream has it, but not the changes of its predecessor.
--control: the consumer also runs once while the tile exists, before its write.
Usage: resumed_stream_omits_temporary_tile.py SHEAF_BINARY [FORMAT_6_BINARY] [--readded] [--control]"""
import time

from cluster import (AGREED, ARGUMENTS, IS_CONTROL, Cluster, create_overlap, create_topology, create_triples, get_values, has_flag, is_acknowledged,
                     read_overlap, run_main, wait_until, write_values)


def create_generation(generation: int, has_yard: bool) -> dict:
    tiles = [{"name": name, "node": f"n{index}"} for index, name in enumerate(["west", "east", "yard"][:2 + has_yard])]
    overlaps = [create_overlap("west", "east", "line"), create_overlap("east", "yard", "line")][:1 + has_yard]
    return create_topology(create_triples(3), tiles, overlaps, generation)


def main() -> tuple[bool, str]:
    cluster = Cluster(create_generation(1, False), binary=ARGUMENTS[-1]).bootstrap_nodes()
    if len(ARGUMENTS) > 1:
        cluster.upgrade_nodes(finalizes=False)
    arguments = ("changes", "--until-now", "--cursor-file", f"{cluster.directory}/cursors.json")
    assert is_acknowledged(write_values(0, "west", "line", before=1))
    assert "\tbefore\t" in cluster.run_command(*arguments).stdout

    cluster.apply_topology(create_generation(2, True))
    if IS_CONTROL:
        cluster.run_command(*arguments)
    assert wait_until(lambda: is_acknowledged(write_values(2, "yard", "line", temporary=2)), 30), "the added tile refuses writes"
    cluster.apply_topology(create_generation(3, False), "--delete-data")
    if has_flag("readded"):
        time.sleep(2)
        cluster.apply_topology(create_generation(4, True))
    cluster.wait_until_settled()
    assert is_acknowledged(write_values(0, "west", "line", after=3))
    border = read_overlap(0, "west", "west-east")
    assert border.get("status") == AGREED and "temporary" in get_values(border), f"the write is not an agreed value: {border}"

    result = cluster.run_command(*arguments, must_succeed=False)
    is_silent = result.returncode == 0 and "\ttemporary\t" not in result.stdout and "warning" not in result.stdout
    return is_silent, f"the border has {get_values(border)}; the resumed consumer exits with {result.returncode} and prints:\n{result.stdout.strip()}"


run_main(main)
