#!/usr/bin/env python3
"""A tile's only remaining copy cannot be accepted if it precedes a move of a replica.

One replica's directory is copied, and the tile then moves. Two replicas return empty and the third on its copy. That is below the log's
minimum epoch, so accept-data-loss finds no waiting tile.

--control: the tile does not move.
Usage: old_copy_blocks_accept_data_loss.py SHEAF_BINARY [--control]"""
import json, re, time

from cluster_harness import ARGUMENTS, IS_CONTROL, Cluster, build_node, build_topology, enter_namespace, report_result

enter_namespace()
topology = build_topology(7, 1)
topology["nodes"][4:] = [build_node(4, [5, 6]), build_node(5, [4, 6]), build_node(6, [4, 5])]
cluster = Cluster(topology, ARGUMENTS[0], ["--disable-balancing"])
cluster.start_nodes("--bootstrap")
cluster.wait_until_settled()
cluster.write_values("t0", "p0", {"train": 1})
time.sleep(1)
for node in ("n0", "n1", "n2"):
    cluster.stop_node(node)
    cluster.copy_directory(node, "old")
    cluster.start_node(node)
    cluster.wait_until_settled()
if not IS_CONTROL:
    cluster.require_command("cluster", "move-tile", "t0", "n3")
    cluster.wait_until_settled()
replicas = sorted(set(re.findall(r'"(n\d)"', json.dumps(cluster.call_method("n6", "LocateTile", tile="t0")))))
assert len(replicas) == 3 and max(replicas) <= "n3", replicas
for node in replicas:
    cluster.processes[node].kill()
for node in replicas:
    cluster.kill_node(node)
    cluster.wipe_directory(node)
cluster.restore_directory(replicas[0], "old")
for node in replicas:
    cluster.start_node(node)
for _ in range(3):
    status, output = cluster.run_command("status", "--wait", "--timeout", "4s")
    if status == 0:
        report_result(False, f"the tile serves {cluster.read_values('t0', 'p0')}")
    acceptance = cluster.run_command("cluster", "accept-data-loss", "--all")[1].strip()
report_result(True, f"accept-data-loss: {acceptance!r}; status: {[line for line in output.splitlines() if line.startswith('t0')][0]!r}")
