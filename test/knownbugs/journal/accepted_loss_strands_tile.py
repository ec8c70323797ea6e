#!/usr/bin/env python3
"""After accept-data-loss, healthy nodes must find the tile's owner, and its overlap must converge (K560).

The owner n3 is cut off, n4 takes over as epoch 2, and n4 and n5 lose their disks. After the acceptance n3 owns the tile as epoch 2 too, as in
accepted_loss_reuses_versions.py. Directory.Observe and Correct act only on a higher epoch, so the other nodes keep n4 until a later change of owner.
n3 sometimes takes epoch 3, so the script makes up to four attempts.

--control: n3 returns before the loss.
Usage: accepted_loss_strands_tile.py SHEAF_BINARY [--control]"""
import time

from cluster import (AGREED, IS_CONTROL, Cluster, call_method, create_overlap, create_topology, create_triples, describe_response, heal_network,
                     is_acknowledged, partition_network, read_overlap, run_main, wait_until, write_values)

TIMEOUT_S = 30


def run_attempt() -> str:
    """Returns a description of the bug, or ""."""
    tiles = [{"name": "a", "node": "n3"}, {"name": "b", "node": "n0"}]
    cluster = Cluster(create_topology(create_triples(6), tiles, [create_overlap("a", "b", "border")]), "--disable-balancing").bootstrap_nodes()
    partition_network([3], [0, 1, 2, 4, 5])
    time.sleep(3)
    assert is_acknowledged(write_values(0, "a", "border", train=1))
    if IS_CONTROL:
        heal_network()
        cluster.wait_until_settled()
    cluster.kill_nodes(4, 5)
    for index in (4, 5): cluster.wipe_node(index)
    heal_network()
    for index in (4, 5): cluster.start_node(index)

    def accept_loss() -> bool:
        cluster.run_command("cluster", "accept-data-loss", "--all", must_succeed=False)
        return call_method(3, "GetClusterStatus", nodesOnly=True).get("redundancyRestored")

    assert wait_until(accept_loss, 40), "redundancy is not restored"
    assert wait_until(lambda: is_acknowledged(write_values(3, "a", "border", train=2)) or read_overlap(3, "a", "a-b").get("status"), 10), "n3 does not serve a"
    if wait_until(lambda: is_acknowledged(write_values(0, "a", "border", train=3)) and read_overlap(0, "b", "a-b").get("status") == AGREED, TIMEOUT_S):
        cluster.kill_nodes(*range(6))
        return ""
    owners = [next((tile.get("owner"), tile.get("epoch")) for tile in call_method(slot, "GetTopology")["tiles"] if tile["name"] == "a") for slot in (0, 3)]
    return (f"{TIMEOUT_S} s after redundancy was restored, n0 and n3 have the owners and epochs {owners}; a write through n0 gets "
            f"{describe_response(write_values(0, 'a', 'border', train=3))!r}, one at n3 {describe_response(write_values(3, 'a', 'border', train=3))!r}, "
            f"and b reads {describe_response(read_overlap(0, 'b', 'a-b'))}")


def main() -> tuple[bool, str]:
    for attempt in range(1, 5):
        if description := run_attempt():
            return True, f"attempt {attempt}: {description}"
    return False, "the tile was reachable and agreed after each of 4 recoveries"

run_main(main)
