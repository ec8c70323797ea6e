#!/usr/bin/env python3
"""Usage: SCRIPT SHEAF_BINARY [--image] [--control]

Five machines are backed up during a rolling restart. Tile t4 is then removed by mistake, and the cluster is restored to undo that,
on hosts that have lost their records.
n0, which holds a replica of the cluster state, keeps its later directory. All machines start together.
Expected: t4 has its keys, at the latest once n0 has reported 'another history' and has been restored too. The control restores n0 too.
With --image the copies are like block-level images."""
import copy
import os
import re
import signal
import sys
import time
from cluster_harness import ARGUMENTS, CallError, Cluster, IS_CONTROL, build_topology, enter_namespace, report_result

enter_namespace()
first_topology = build_topology(5)
cluster = Cluster(first_topology, ARGUMENTS[0])
cluster.start_nodes("--bootstrap")
cluster.wait_until_settled()
identity = re.search(r"identity +(\w{16})", cluster.require_command("status")).group(1)
expected = {f"key-{index}": index for index in range(10)}
cluster.write_values("t4", "p4", expected)
for node in cluster.list_nodes():
    cluster.stop_node(node)
    cluster.copy_directory(node, "backup")
    if "--image" in sys.argv:
        os.remove(f"{cluster.directory}/backup-{node}/copy-marker")
    cluster.start_node(node)
    cluster.wait_until_settled()
topology = copy.deepcopy(first_topology)
del topology["tiles"][4], topology["overlaps"][3]
cluster.apply_topology(topology, "--delete-data")

# SIGTERM could exclude n0 as a voter, and the others would then elect without it.
cluster.stop_nodes(signal.SIGKILL)
cluster.state_directory = cluster.directory + "/new-hosts"
cluster.topology, cluster.topology_path = first_topology, cluster.save_topology(first_topology)
for node in cluster.list_nodes():
    if IS_CONTROL or node != "n0":
        cluster.restore_directory(node, "backup")
cluster.start_nodes("--identity", identity)
time.sleep(3)
status, output = cluster.run_command("status", "--wait", "--timeout", "20s")
if "another history" in output:
    cluster.stop_node("n0")
    cluster.restore_directory("n0", "backup")
    cluster.start_node("n0", "--identity", identity)
    status, _ = cluster.run_command("status", "--wait", "--timeout", "20s")
try:
    actual = cluster.read_values("t4", "p4")
except CallError as error:
    actual = str(error)
report_result(actual != expected, f"status --wait exits {status}; t4: {actual}")
