#!/usr/bin/env python3
"""A deleted value stays deleted after a new tile has replaced all that hold or have purged the delete (P1, P2, P11).

Each tile of the line a - c - d has three machines. The controller is on those of d.

1. d is cut off, and deletes a key that all tiles hold.
2. a is cut off instead, and still has the value. c and d get time to purge the key, which they need not do.
3. a reaches d again, but not c.
4. Generation 2 adds b on the machines of c, with overlaps to a and d. Generation 3 takes c and d off the line.
5. The network heals.

Usage: replacement_keeps_delete.py SHEAF_BINARY"""
import time

from cluster import (AGREED, Cluster, call_method, create_overlap, create_topology, create_triples, delete_key, get_values, heal_network,
                     is_acknowledged, partition_network, read_overlap, run_main, wait_until, write_values)

A_SLOTS, C_SLOTS, D_SLOTS = [0, 1, 2], [3, 4, 5], [6, 7, 8]
NODES_BY_TILE = {"d": "n6", "c": "n3", "a": "n0", "b": "n4"}
PURGE_DELAY_S = 2
# A purged cell leaves the memory once the 6 s of history have passed.
REMOVAL_WAIT_S = 10

def create_generation(generation: int, tiles: str, pairs: list[str]) -> dict:
    overlaps = [create_overlap(*pair, "line") for pair in pairs]
    return create_topology(create_triples(9), [{"name": name, "node": NODES_BY_TILE[name]} for name in tiles], overlaps, generation)

def lists_train(slot: int, tile: str) -> bool:
    return any(cell["key"] == "train" for cell in call_method(slot, "ReadTile", tile=tile, local=True).get("cells", []))

def main() -> tuple[bool, str]:
    flags = ["--purge-delay", f"{PURGE_DELAY_S}s", "--repair-delay", "1h", "--disable-balancing"]
    cluster = Cluster(create_generation(1, "dca", ["cd", "ac"]), *flags).bootstrap_nodes()
    cluster.command_node = 8
    assert is_acknowledged(write_values(6, "d", "line", train=2000))
    cluster.wait_until_settled()
    partition_network(D_SLOTS, C_SLOTS + A_SLOTS)
    assert is_acknowledged(delete_key(6, "d", "line", "train")) and is_acknowledged(delete_key(0, "a", "line", "other"))
    time.sleep(2.2 * PURGE_DELAY_S + 3)
    partition_network(A_SLOTS, C_SLOTS + D_SLOTS)
    if is_purged := wait_until(lambda: not lists_train(6, "d") and not lists_train(3, "c"), 3 * PURGE_DELAY_S + 15):
        time.sleep(REMOVAL_WAIT_S)
    assert "train" in get_values(call_method(0, "ReadTile", tile="a", local=True)), "a has received the delete"
    partition_network(A_SLOTS, C_SLOTS)
    time.sleep(3)
    cluster.apply_topology(create_generation(2, "dcab", ["cd", "ac", "bd", "ab"]))
    wait_until(lambda: read_overlap(4, "b", "b-d").get("status") == AGREED, 10)
    last = create_generation(3, "dcab", ["ab"])
    cluster.apply_topology(last, "--delete-data", "--timeout", "15s", must_succeed=False)
    heal_network()
    cluster.apply_topology(last, "--delete-data")
    cluster.wait_until_settled()
    time.sleep(3 * PURGE_DELAY_S)
    response = read_overlap(4, "b", "a-b")
    assert response.get("status") == AGREED, response
    return bool(get_values(response)), f"a-b is agreed on {get_values(response)}, expected no value; purged during the partition: {is_purged}"

run_main(main)
