#!/usr/bin/env python3
"""While a site is down, a tile that was moved to its temporary replica leaves it again, and no later move-tile to that node completes.

The former permanent replica becomes the temporary one before the owner has excluded it, so the log's header keeps the earlier roles.
Owner.findPermanentSuccessor follows the header and hands the tile to the former one. beginHandoverIfDue never returns it, because
isReliable is false for a voter in the owner's group.

--control: the target is the machine of that site which has no replica of the tile.
Usage: move_to_temporary_replica_is_undone.py SHEAF_BINARY [--control]"""
import subprocess
import time

from cluster import IS_CONTROL, Cluster, call_method, create_node, create_topology, run_main, wait_until


def main() -> tuple[bool, str]:
    nodes = [create_node(index) | {"site": f"s{index % 3}"} for index in range(9)]
    tiles = [{"name": f"t{index}", "node": f"n{node}", "private_strips": [f"p{index}"]} for index, node in enumerate((0, 1, 3, 4, 6, 7))]
    cluster = Cluster(create_topology(nodes, tiles), "--repair-delay", "2s", "--disable-balancing").bootstrap_nodes()
    names = [tile["name"] for tile in tiles]
    def locate_tile(name: str, node: str = "n0") -> dict: return call_method(int(node[1:]), "LocateTile", tile=name)
    def move_tile(name: str, node: str) -> subprocess.CompletedProcess: return cluster.run_command("cluster", "move-tile", name, node, "--timeout", "15s", must_succeed=False)
    cluster.kill_nodes(2, 5, 8)
    assert wait_until(lambda: all(len(locate_tile(name).get("route", {}).get("replicas", [])) == 5 for name in names), 40)
    time.sleep(3)
    targets = {}
    for name in names:
        replicas = locate_tile(name)["route"]["replicas"]
        site_nodes = [f"n{index}" for index in range(int(replicas[0][1:]) % 3, 9, 3)]
        targets[name] = next(node for node in site_nodes if node != replicas[0] and (node in replicas) != IS_CONTROL)
        print(name, replicas, "to", targets[name], "exits with", move_tile(name, targets[name]).returncode)
    time.sleep(10)
    displaced = [name for name in names if locate_tile(name, targets[name])["owner"]["node"] != targets[name]]
    if not displaced: return False, "every tile has stayed on its target"
    print(locate_tile(displaced[0]))
    repeated = move_tile(displaced[0], targets[displaced[0]])
    return repeated.returncode != 0, f"{displaced} have left their targets, and a repeated move says: {repeated.stdout.splitlines()[-1]}"


run_main(main)
