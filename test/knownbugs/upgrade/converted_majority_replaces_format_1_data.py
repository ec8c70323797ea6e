#!/usr/bin/env python3
"""Usage: SCRIPT SHEAF_BINARY DC5F4D6_BINARY [--rollback] [--control]

Three machines are upgraded from format 1. n1 and n2 start on the converted directories of a trial cluster that was created
from the same file on other hosts. With --rollback they start on their own directories of an upgrade that was rolled back.
The operator then stops all nodes, and gives n1 and n2 their own directories of format 1.
Expected: no read lacks an acknowledged key. The control starts only n2 on a converted directory."""
import os
import sys
from cluster_harness import ARGUMENTS, Cluster, IS_CONTROL, build_topology, enter_namespace, wait_until
from directory_correction import check_correction

enter_namespace()
new_binary, old_binary = ARGUMENTS
cluster = Cluster(build_topology(3), old_binary)
is_rollback = "--rollback" in sys.argv
affected_nodes = ["n2"] if IS_CONTROL else ["n1", "n2"]
expected = {f"key-{index}": index for index in range(10)}


def count_completed_migrations(node):
    return cluster.read_log(node).count("deleting the data of format 1")


def run_with_writes(binary, values, *flags):
    cluster.binary = binary
    cluster.start_nodes(*flags)
    cluster.wait_until_settled()
    for index in range(3):
        assert wait_until(lambda: cluster.write_values(f"t{index}", f"p{index}", values), 20)
    cluster.wait_until_settled()
    assert binary == old_binary or wait_until(lambda: all(map(count_completed_migrations, cluster.list_nodes())), 30)
    cluster.stop_nodes()


os.environ["XDG_STATE_HOME"] = f"{cluster.directory}/first-hosts"
run_with_writes(old_binary, {"first": 1}, "--bootstrap")
for node in cluster.list_nodes():
    cluster.copy_directory(node, "backup")
run_with_writes(new_binary, {"trial": 1})
for node in cluster.list_nodes():
    cluster.copy_directory(node, "converted")
    cluster.restore_directory(node, "backup") if is_rollback else cluster.wipe_directory(node)
if not is_rollback:
    os.environ["XDG_STATE_HOME"] = f"{cluster.directory}/second-hosts"
run_with_writes(old_binary, expected, *([] if is_rollback else ["--bootstrap"]))

cluster.binary = new_binary
for node in affected_nodes:
    cluster.copy_directory(node, "own")
    cluster.restore_directory(node, "converted")
cluster.start_nodes()
print("with the wrong directories, status --wait exits with", cluster.run_command("status", "--wait", "--timeout", "15s")[0])
print("n0 deleted its data of format 1:", wait_until(lambda: count_completed_migrations("n0") > 1, 10))
check_correction(cluster, affected_nodes, expected)
