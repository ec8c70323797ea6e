#!/usr/bin/env python3
"""During an upgrade from 6f7d712, one accept-data-loss also covers every later loss of two disks of that tile (K253).

n2 runs the new release. It is cut off while n0 and n1 acknowledge a write, and both return empty on 6f7d712. The tile waits, and the
operator accepts. After "redundancy restored" the same happens again, and the tile serves n2's old copy without an acceptance.

--control: n2 restarts between the two losses.
Usage: acceptance_covers_second_loss.py SHEAF_BINARY FORMAT_5_BINARY [--control]"""
import time

from cluster import (ARGUMENTS, BINARY, IS_CONTROL, Cluster, call_method, create_topology, create_triples, get_values, heal_network, is_acknowledged,
                     partition_network, run_main, wait_until, write_values)


def lose_two_disks(cluster: Cluster, value: int) -> dict[str, int]:
    """Returns what the tile serves within 8 s after the only two copies of value are lost."""
    assert wait_until(lambda: is_acknowledged(write_values(0, "east", "yard", train=value - 1)), 20)
    cluster.wait_until_settled()
    assert wait_until(lambda: call_method(0, "LocateTile", tile="east")["owner"]["node"] == "n0", 20)
    time.sleep(2)
    partition_network([2], [0, 1, 3, 4, 5])
    assert wait_until(lambda: is_acknowledged(write_values(0, "east", "yard", train=value)), 20)
    cluster.kill_nodes(0, 1)
    cluster.binary = ARGUMENTS[1]
    for index in (0, 1):
        cluster.wipe_node(index)
        cluster.start_node(index)
    cluster.binary = BINARY
    time.sleep(1)
    heal_network()
    return wait_until(lambda: get_values(call_method(0, "ReadTile", tile="east")), 8)


def main() -> tuple[bool, str]:
    tiles = [{"name": "east", "node": "n0", "private_strips": ["yard"]}]
    cluster = Cluster(create_topology(create_triples(6), tiles), "--disable-balancing", binary=ARGUMENTS[1]).bootstrap_nodes()
    cluster.stop_nodes(2)
    cluster.binary = BINARY
    cluster.start_node(2)
    if values := lose_two_disks(cluster, 11): return True, f"after the first loss, the tile serves {values} without an acceptance"
    cluster.run_command("cluster", "accept-data-loss", "--all", node=2, must_succeed=False)
    cluster.wait_until_settled()
    if IS_CONTROL:
        cluster.stop_nodes(2)
        cluster.start_node(2)
    if values := lose_two_disks(cluster, 21): return True, f"train=21 was acknowledged, and after the second loss the tile serves {values} without an acceptance"
    return False, "the tile waits after both losses"


run_main(main)
