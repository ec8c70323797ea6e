#!/usr/bin/env python3
"""At cluster version 7, a resumed consumer gets no error for the missing first changes of a tile that was added during its stop.

Only a cursor holds the revision up to which the consumer knows the tiles, and it can lack such a cursor in two ways:

  default: the added tile replaces the consumer's only tile, whose cursor it drops as the error advises ("still fails at any other gap").
      --control: the consumer has a second tile.
  with FORMAT_6_BINARY: the consumer runs during the finalization, and its tile is idle afterwards, so it gets no new cursor.
      --control: the tile is written once after the finalization.

Usage: cursors_lack_revision_at_version_7.py SHEAF_BINARY [FORMAT_6_BINARY] [--control]"""
import subprocess
import time

from cluster import ARGUMENTS, BINARY, IS_CONTROL, Cluster, create_topology, create_triples, is_acknowledged, run_main, start_process, wait_until, write_values

RETENTION_S = 2
IS_UPGRADE = len(ARGUMENTS) > 1


def create_generation(generation: int, tiles: list[str]) -> dict:
    return create_topology(create_triples(3), [{"name": tile, "node": "n0", "private_strips": [tile]} for tile in tiles], generation=generation)


def consume_during_finalization(cluster: Cluster, cursor_path: str) -> None:
    cluster.upgrade_nodes(finalizes=False)
    consumer = start_process([BINARY, "changes", "--cursor-file", cursor_path], stdout=subprocess.DEVNULL)
    time.sleep(1)
    cluster.run_command("cluster", "finalize-upgrade")
    cluster.wait_until_settled()
    if IS_CONTROL:
        assert is_acknowledged(write_values(0, "west", "west", finalized=1))
    time.sleep(3)
    consumer.terminate()
    assert consumer.wait() == 0


def main() -> tuple[bool, str]:
    kept_tiles = ["west"] if IS_UPGRADE else ["east"] if IS_CONTROL else []
    cluster = Cluster(create_generation(1, sorted({"west", *kept_tiles})), "--change-retention", f"{RETENTION_S}s", binary=ARGUMENTS[-1]).bootstrap_nodes()
    cursor_path = f"{cluster.directory}/cursors.json"
    arguments = ["changes", "--until-now", "--cursor-file", cursor_path]
    if IS_UPGRADE:
        consume_during_finalization(cluster, cursor_path)
    else:
        cluster.run_command(*arguments)
        arguments += ["--drop-cursor", "west"]
    cluster.apply_topology(create_generation(2, [*kept_tiles, "yard"]), "--delete-data")
    assert wait_until(lambda: is_acknowledged(write_values(0, "yard", "yard", first=1)), 30), "the added tile refuses writes"
    for value in range(200):
        assert is_acknowledged(write_values(0, "yard", "yard", **{f"train-{key}": value for key in range(200)}))
    time.sleep(2 * RETENTION_S)
    result = cluster.run_command(*arguments, must_succeed=False)
    has_first_write = "\tfirst\t" in result.stdout
    return result.returncode == 0 and not has_first_write, f"the exit status is {result.returncode}; the first write is printed: {has_first_write}"


run_main(main)
