#!/usr/bin/env python3
"""FORMAT_6_BINARY takes a tile off a strip that it has joined. After the upgrade, its retained changes name no strip, although that exists (P15).

--control: the upgrade is finalized before the applies.
Usage: change_loses_name_of_joined_strip.py SHEAF_BINARY FORMAT_6_BINARY [--control]"""
from cluster import ARGUMENTS, IS_CONTROL, Cluster, create_overlap, create_topology, create_triples, is_acknowledged, run_main, wait_until, write_values


def create_generation(generation: int, *strips: str) -> dict:
    tiles = [{"name": name, "node": f"n{index}"} for index, name in enumerate("abc")]
    return create_topology(create_triples(3), tiles, [create_overlap("a", "b", "border", *strips), create_overlap("b", "c", "line")], generation)


def main() -> tuple[bool, str]:
    cluster = Cluster(create_generation(1), binary=ARGUMENTS[1]).bootstrap_nodes()
    if IS_CONTROL:
        cluster.upgrade_nodes(finalizes=True)
    arguments = ("changes", "--until-now", "--cursor-file", f"{cluster.directory}/cursors.json")
    cluster.run_command(*arguments)
    cluster.apply_topology(create_generation(2, "line"))
    assert wait_until(lambda: is_acknowledged(write_values(0, "a", "line", train=1)), 20), "a refuses writes to the joined strip"
    cluster.apply_topology(create_generation(3), "--delete-data")
    if not IS_CONTROL:
        cluster.upgrade_nodes(finalizes=True)
    changes = [line for line in cluster.run_command(*arguments).stdout.splitlines() if "\ttrain\t" in line]
    assert changes, "the stream lacks the write"
    return "\tline\t" not in changes[0], f"the change is {changes[0]!r}"


run_main(main)
