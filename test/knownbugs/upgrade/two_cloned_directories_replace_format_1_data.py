#!/usr/bin/env python3
"""Usage: SCRIPT SHEAF_BINARY DC5F4D6_BINARY [--control]

A trial cluster is started from the rolling backup of a format 1 cluster, and both take other writes. The real cluster, whose
nodes have not restarted since the backup, is upgraded with n1 and n2 on the trial's directories. The operator then corrects both.
Expected: no read lacks an acknowledged key. The control starts only n2 on the trial's directory."""
import os
from cluster_harness import ARGUMENTS, Cluster, IS_CONTROL, build_topology, enter_namespace, wait_until
from directory_correction import check_correction

enter_namespace()
new_binary, old_binary = ARGUMENTS
cluster = Cluster(build_topology(3), old_binary)
os.environ["XDG_STATE_HOME"] = f"{cluster.directory}/hosts"
affected_nodes = ["n2"] if IS_CONTROL else ["n1", "n2"]
expected = {f"key-{index}": index for index in range(10)}


def write_to_all_tiles(values):
    cluster.wait_until_settled()
    for index in range(3):
        assert wait_until(lambda: cluster.write_values(f"t{index}", f"p{index}", values), 20)
    cluster.wait_until_settled()


cluster.start_nodes("--bootstrap")
write_to_all_tiles({"first": 1})
for node in cluster.list_nodes():
    cluster.stop_node(node)
    cluster.copy_directory(node, "backup")
    cluster.start_node(node)
    cluster.wait_until_settled()
write_to_all_tiles(expected)
cluster.stop_nodes()

for node in cluster.list_nodes():
    cluster.copy_directory(node, "own")
    cluster.restore_directory(node, "backup")
cluster.start_nodes()
write_to_all_tiles({"trial": 1})
cluster.stop_nodes()

cluster.binary = new_binary
for node in set(cluster.list_nodes()) - set(affected_nodes):
    cluster.restore_directory(node, "own")
cluster.start_nodes()
print("with the wrong directories, status --wait exits with", cluster.run_command("status", "--wait", "--timeout", "15s")[0])
check_correction(cluster, affected_nodes, expected)
