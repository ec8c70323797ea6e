#!/usr/bin/env python3
"""A deleted value stays deleted after the tiles that hold or have purged the delete have left the strip (P1, P2, P11).

On the line a - b - c:

1. a is cut off, and deletes a key. c meanwhile sends b a bound above that delete.
2. c is cut off instead, and still has the value. a and b get time to purge the key, which they need not do.
3. Generation 2 inserts d between b and c. Generation 3 removes a and b, without --abandon-writes.
4. The network heals.

Usage: departure_keeps_delete.py SHEAF_BINARY"""
import time

from cluster import (AGREED, Cluster, call_method, create_node, create_overlap, create_topology, delete_key, get_values, heal_network,
                     is_acknowledged, partition_network, read_overlap, run_main, wait_until, write_values)

PURGE_DELAY_S = 1

def create_generation(generation: int, tiles: str, pairs: list[str]) -> dict:
    nodes = [create_node(index, [3, 4]) for index in range(3)] + [create_node(3), create_node(4)]
    nodes_by_tile = {"a": "n0", "b": "n1", "c": "n2", "d": "n1"}
    return create_topology(nodes, [{"name": name, "node": nodes_by_tile[name]} for name in tiles], [create_overlap(*pair, "line") for pair in pairs], generation)

def main() -> tuple[bool, str]:
    cluster = Cluster(create_generation(1, "abc", ["ab", "bc"]), "--purge-delay", f"{PURGE_DELAY_S}s", "--disable-balancing").bootstrap_nodes()
    assert is_acknowledged(write_values(0, "a", "line", train=2000))
    cluster.wait_until_settled()
    partition_network([0], [1, 2])
    assert is_acknowledged(delete_key(0, "a", "line", "train")) and is_acknowledged(delete_key(1, "b", "line", "other"))
    time.sleep(2 * PURGE_DELAY_S + 4)
    partition_network([2], [0, 1])
    is_purged = wait_until(lambda: not any(call_method(slot, "ReadTile", tile=tile, local=True).get("cells") for slot, tile in enumerate("ab")), 15)
    assert "train" in get_values(call_method(2, "ReadTile", tile="c", local=True)), "c has received the delete"
    cluster.apply_topology(create_generation(2, "abcd", ["ab", "bd", "dc"]))
    time.sleep(3)
    last = create_generation(3, "cd", ["dc"])
    cluster.apply_topology(last, "--delete-data", "--timeout", "15s", must_succeed=False)
    heal_network()
    cluster.apply_topology(last, "--delete-data")
    cluster.wait_until_settled()
    response = read_overlap(1, "d", "d-c")
    assert response.get("status") == AGREED, response
    return bool(get_values(response)), f"d-c is agreed on {get_values(response)}, expected no value; purged during the partition: {bool(is_purged)}"

run_main(main)
