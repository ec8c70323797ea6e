#!/usr/bin/env python3
"""During an upgrade from 6f7d712, a replica on that release is elected beside two empty disks, without the acknowledged writes.

n2 is down while n0 and n1 acknowledge a write. Both return empty on the new release, and n2 on the previous one.

--swapped: n0 and n1 return on the previous release, and n2 on the new one, which must also end the wait on an acceptance.
--one-wipe: only n0 returns empty, so the tile must serve the write.
--control: n2 returns on the new release too.
Usage: previous_release_elects_beside_two_wipes.py SHEAF_BINARY FORMAT_5_BINARY [--swapped] [--one-wipe] [--control]"""
import sys
import time

from cluster import BINARY, IS_CONTROL, Cluster, call_method, create_topology, create_triples, get_values, has_flag, is_acknowledged, run_main, wait_until, write_values

def main() -> tuple[bool, str]:
    previous_binary = sys.argv[2]
    tiles = [{"name": "east", "node": "n0", "private_strips": ["yard"]}]
    cluster = Cluster(create_topology(create_triples(6), tiles), "--disable-balancing", binary=previous_binary).bootstrap_nodes()
    assert is_acknowledged(write_values(0, "east", "yard", train=0))
    cluster.wait_until_settled()
    time.sleep(1)
    cluster.kill_nodes(2)
    assert wait_until(lambda: is_acknowledged(write_values(0, "east", "yard", train=1)), 20)
    cluster.kill_nodes(0, 1)
    for index in (0,) if has_flag("one-wipe") else (0, 1): cluster.wipe_node(index)
    for index in range(3):
        cluster.binary = previous_binary if (index == 2) != has_flag("swapped") and not IS_CONTROL else BINARY
        cluster.start_node(index)
    response = wait_until(lambda: "code" not in (read := call_method(0, "ReadTile", tile="east")) and [read], 20)
    if has_flag("one-wipe"):
        cluster.wait_until_settled()
    elif not response:
        detail = cluster.run_command("status", node=2, must_succeed=False).stdout if has_flag("swapped") else call_method(0, "ReadTile", tile="east").get("message", "")
        assert "accept-data-loss" in detail, detail
        if not has_flag("swapped"): return False, "the tile waits"
        acceptance = cluster.run_command("cluster", "accept-data-loss", "--all", node=2, must_succeed=False).stdout
        is_served = wait_until(lambda: get_values(call_method(2, "ReadTile", tile="east")) == {"train": 0}, 20)
        return not is_served, f"the tile waits, and {'serves' if is_served else 'does not serve'} after the acceptance: {' '.join(acceptance.split())}"
    return get_values(response[0]) != {"train": 1}, f"the tile serves {get_values(response[0])}"

run_main(main)
