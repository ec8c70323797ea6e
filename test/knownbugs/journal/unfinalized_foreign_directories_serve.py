#!/usr/bin/env python3
"""Hosts without a record serve the directories of another cluster, if that is of 6f7d712 and has never restarted (P1).

Usage: unfinalized_foreign_directories_serve.py SHEAF_BINARY FORMAT_5_BINARY"""
from cluster import (ARGUMENTS, BINARY, Cluster, call_method, create_directory, create_topology, create_triples, get_values, is_acknowledged, run_main,
                     wait_until, write_values)


def main() -> tuple[bool, str]:
    topology = create_topology(create_triples(3), [{"name": "west", "node": "n0", "private_strips": ["yard"]}])
    cluster = Cluster(topology, binary=ARGUMENTS[1]).bootstrap_nodes()
    assert is_acknowledged(write_values(0, "west", "yard", train=1))
    cluster.kill_nodes(0, 1, 2)
    cluster.binary, cluster.state_directory = BINARY, create_directory()
    for index in range(3): cluster.start_node(index)

    def read_values() -> dict: return get_values(call_method(0, "ReadTile", tile="west"))
    def read_detail() -> str: return call_method(0, "GetNodeStatus").get("detail", "")

    assert wait_until(lambda: "no other node shows one" in read_detail() or read_values(), 30), read_detail()
    if read_values():
        return True, "the hosts serve directories that nothing shows to be theirs"
    identity = read_detail().split()[-1]
    cluster.kill_nodes(0)
    cluster.start_node(0, "--identity", identity)
    return not wait_until(read_values, 30), f"the hosts have waited, and with --identity they serve {read_values()}"


run_main(main)
