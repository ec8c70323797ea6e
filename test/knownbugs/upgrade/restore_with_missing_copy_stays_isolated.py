#!/usr/bin/env python3
"""Usage: SCRIPT SHEAF_BINARY [--control]

All data disks are lost, and a start with --bootstrap creates an empty cluster. The operator restores the backup, and leaves
one machine empty, whose copy is missing. Expected: 'status --wait' passes. The control creates no empty cluster."""
import os
import time
from cluster_harness import ARGUMENTS, Cluster, IS_CONTROL, build_topology, enter_namespace, report_result

enter_namespace()
cluster = Cluster(build_topology(4), ARGUMENTS[0])
os.environ["XDG_STATE_HOME"] = cluster.directory + "/state"
cluster.start_nodes("--bootstrap")
cluster.wait_until_settled()
cluster.write_values("t0", "p0", {"key": 1})
cluster.wait_until_settled()
cluster.stop_nodes()
for node in cluster.list_nodes():
    cluster.copy_directory(node, "backup")
    cluster.wipe_directory(node)
if not IS_CONTROL:
    cluster.start_nodes("--bootstrap")
    cluster.wait_until_settled()
    time.sleep(1)
    cluster.stop_nodes()
for node in cluster.list_nodes():
    cluster.restore_directory(node, "backup")
cluster.wipe_directory("n3")
cluster.start_nodes()
status, output = cluster.run_command("status", "--wait", "--timeout", "40s")
report_result(status != 0, output)
