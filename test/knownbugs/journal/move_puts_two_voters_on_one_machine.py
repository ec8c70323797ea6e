#!/usr/bin/env python3
"""A move between two nodes of a machine makes both voters if a replica fails meanwhile. One lost disk then stops the tile (P8, O7).

The tile has the replicas n4, n1 and n2, and moves to n0, on the machine of n4. A low gossip budget makes the copy take seconds.
One backup crashes during it, and is excluded. When n0 has become a voter, the other backup is lost, and the first starts again.
--replace: the lost backup starts again too, empty.
--no-move: the same failures without the move.
--control: the move, without the first crash.
Usage: move_puts_two_voters_on_one_machine.py SHEAF_BINARY [--replace] [--no-move] [--control]"""
import uuid
import subprocess
import time
from cluster import BINARY, Cluster, IS_CONTROL, call_method, create_node, create_topology, describe_response, get_address, has_flag, is_acknowledged, run_main, start_process, wait_until, write_values

def main():
    nodes = [create_node(0, [1, 2]), create_node(4, [1, 2], machine=0), create_node(1), create_node(2), create_node(3), create_node(5), create_node(6, [3, 5])]
    topology = create_topology(nodes, [{"name": "west", "node": "n4", "private_strips": ["yard"]}])
    cluster = Cluster(topology, "--disable-balancing", "--gossip-bytes-per-second", "50000").bootstrap_nodes()
    for _ in range(3): assert is_acknowledged(write_values(4, "west", "yard", **{uuid.uuid4().hex: 1 for _ in range(2000)}))
    cluster.wait_until_settled()
    wiped, crashed = 2, 1
    if not has_flag("no-move"):
        start_process([BINARY, "cluster", "move-tile", "west", "n0", "--address", get_address(3)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        wiped, = wait_until(lambda: [index for index in (1, 2) if "owns a tile" in cluster.read_log(index)], 10)
        crashed = 3 - wiped
        assert wait_until(lambda: call_method(0, "GetNodeStatus").get("tiles"), 10)
    if not IS_CONTROL: cluster.kill_nodes(crashed)
    time.sleep(3.5)
    assert is_acknowledged(write_values(3, "west", "yard", train=1))
    print(*(line for line in cluster.read_log(wiped).splitlines() if "voters" in line), sep="\n")
    cluster.wipe_node(wiped)
    if not IS_CONTROL: cluster.start_node(crashed)
    if has_flag("replace"): cluster.start_node(wiped)
    start, can_write = time.monotonic(), lambda: is_acknowledged(write_values(3, "west", "yard", probe=1))
    is_prompt = wait_until(can_write, 40)
    if not is_prompt: print(cluster.run_command("status", node=3).stdout, describe_response(write_values(3, "west", "yard", probe=1)))
    print(*(line for index in (3, 5, 6) for line in cluster.read_log(index).splitlines() if "replacing" in line), sep="\n")
    duration_s = time.monotonic() - start
    if not is_prompt:
        cluster.run_command("cluster", "declare-lost", f"m{wiped}", node=3, must_succeed=False)
        print("writable after declare-lost:", wait_until(can_write, 30))
    return not is_prompt, f"{'writable' if is_prompt else 'not writable'} after {duration_s:.1f} s"

run_main(main)
