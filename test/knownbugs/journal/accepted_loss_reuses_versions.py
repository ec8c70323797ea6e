#!/usr/bin/env python3
"""After accept-data-loss, an overlap is agreed at a lower version, and at an earlier version with other values (B5, P3a, P3c).

Three machines. n0 is cut off, n1 and n2 take over, and both lose their disks. The operator accepts the loss. n0's next epoch follows its own
log (quorum.Ballot.GetNextNumber), and so repeats the lost one. A recreated log begins at State.GetOwnerEpochLimit instead.

--restart: n0 is down instead of cut off, and n1 and n2 restart once before the loss.
--control: n0 returns before the loss.
Usage: accepted_loss_reuses_versions.py SHEAF_BINARY [--restart] [--control]"""
import time

from cluster import (AGREED, IS_CONTROL, Cluster, create_overlap, create_topology, create_triples, get_values, has_flag, heal_network,
                     is_acknowledged, partition_network, read_overlap, run_main, wait_until, write_values)


def write_and_read(slot: int, values: range) -> list[tuple[int, dict]]:
    """Returns the agreed version and cells after the write of each of values."""
    reads = []
    for value in values:
        assert wait_until(lambda: is_acknowledged(write_values(slot, "a", "border", train=value)), 30), f"the write of {value} fails"
        response = wait_until(lambda: (read := read_overlap(slot, "a", "a-b")).get("status") == AGREED and read, 30)
        assert response, "the overlap is not agreed"
        reads.append((int(response["version"]), get_values(response)))
    return reads


def main() -> tuple[bool, str]:
    tiles = [{"name": "a", "node": "n0"}, {"name": "b", "node": "n1"}]
    cluster = Cluster(create_topology(create_triples(3), tiles, [create_overlap("a", "b", "border")]), "--disable-balancing").bootstrap_nodes()
    write_and_read(0, range(1))
    cluster.kill_nodes(0) if has_flag("restart") else partition_network([0], [1, 2])
    time.sleep(4)
    if has_flag("restart"):
        cluster.kill_nodes(1, 2)
        for index in (1, 2): cluster.start_node(index)
    before = write_and_read(1, range(100, 120))
    if IS_CONTROL:
        cluster.start_node(0) if has_flag("restart") else heal_network()
        cluster.wait_until_settled()
    cluster.kill_nodes(1, 2)
    for index in (1, 2): cluster.wipe_node(index)
    heal_network()
    for index in range(3):
        if cluster.nodes[index].poll() is not None: cluster.start_node(index)
    for _ in range(20):
        time.sleep(1)
        print(cluster.run_command("cluster", "accept-data-loss", "--all", must_succeed=False).stdout.strip())
        if cluster.run_command("status", "--wait", "--timeout", "3s", must_succeed=False).returncode == 0:
            break
    after = write_and_read(0, range(200, 220))
    reused = [(version, dict(before)[version], values) for version, values in after if version in dict(before)]
    describe = lambda version: f"{version} (epoch {version >> 34})"
    return after[0][0] <= before[-1][0], (f"last agreed version before the loss {describe(before[-1][0])}, first after it {describe(after[0][0])}; "
                                           f"{len(reused)} versions were agreed twice with other values {reused[:1]}")

run_main(main)
