#!/usr/bin/env python3
"""Usage: SCRIPT SHEAF_BINARY DC5F4D6_BINARY [--control]

A format 1 cluster is copied during a rolling restart, with one write to each tile between the stops. The backup is restored
with the new executable. Expected: every tile is served. The control copies all directories during one stop."""
import os
import time
from cluster_harness import ARGUMENTS, Cluster, IS_CONTROL, build_topology, enter_namespace, report_result, wait_until

enter_namespace(150)
cluster = Cluster(build_topology(3), ARGUMENTS[1])
os.environ["XDG_STATE_HOME"] = cluster.directory + "/state"
cluster.start_nodes("--bootstrap")
for node in cluster.list_nodes():
    cluster.wait_until_settled()
    for index in range(3):
        assert wait_until(lambda: cluster.write_values(f"t{index}", f"p{index}", {f"before_{node}": 1}), 10)
    time.sleep(1)  # The second backup receives records in batches.
    cluster.stop_node(node)
    if not IS_CONTROL:
        cluster.copy_directory(node, "backup")
    cluster.start_node(node)
cluster.wait_until_settled()
cluster.stop_nodes()
for node in cluster.list_nodes():
    if IS_CONTROL:
        cluster.copy_directory(node, "backup")
    cluster.restore_directory(node, "backup")
cluster.binary = ARGUMENTS[0]
cluster.start_nodes()
unserved = [f"t{index}" for index in range(3) if not wait_until(lambda: "before_n0" in cluster.read_values(f"t{index}", f"p{index}"), 25)]
if unserved:
    print(cluster.run_command("status")[1])
report_result(bool(unserved), f"tiles without service: {unserved}")
