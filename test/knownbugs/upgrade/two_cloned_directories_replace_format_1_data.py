#!/usr/bin/env python3
"""Usage: SCRIPT SHEAF_BINARY DC5F4D6_BINARY [--control]

A trial cluster is started from the rolling backup of a format 1 cluster, and both take other writes. The real cluster, whose
nodes have not restarted since the backup, is upgraded with n1 and n2 on the trial's directories. The operator then corrects both.
Expected: no read lacks an acknowledged key. The control starts only n2 on the trial's directory."""
import os
from cluster_harness import ARGUMENTS, CallError, Cluster, IS_CONTROL, build_topology, enter_namespace, report_result, wait_until

enter_namespace()
new_binary, old_binary = ARGUMENTS
cluster = Cluster(build_topology(3), old_binary)
os.environ["XDG_STATE_HOME"] = f"{cluster.directory}/hosts"
affected_nodes = ["n2"] if IS_CONTROL else ["n1", "n2"]
expected = {f"key-{index}": index for index in range(10)}
later_values = {"later": 1}


def write_to_all_tiles(values):
    cluster.wait_until_settled()
    for index in range(3):
        assert wait_until(lambda: cluster.write_values(f"t{index}", f"p{index}", values), 20)
    cluster.wait_until_settled()


def count_missing_keys(index, values):
    return len(values.items() - cluster.read_values(f"t{index}", f"p{index}").items())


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
missing_count, written_indexes = 0, []
for index in range(3):
    try:
        missing_count += count_missing_keys(index, expected)
        cluster.write_values(f"t{index}", f"p{index}", later_values)
        written_indexes.append(index)
    except CallError:
        pass  # A tile that waits loses nothing.

cluster.stop_nodes()
for node in affected_nodes:
    cluster.restore_directory(node, "own")
cluster.start_nodes()
if cluster.run_command("status", "--wait", "--timeout", "10s")[0]:
    # n0 alone has a cluster state now, so n1 and n2 refuse it.
    cluster.stop_node("n0")
    cluster.wipe_directory("n0")
    cluster.start_node("n0")
    cluster.wait_until_settled()
lost_count = sum(count_missing_keys(index, expected | (later_values if index in written_indexes else {})) for index in range(3))
report_result(missing_count + lost_count > 0, f"reads lacked {missing_count} of {3 * len(expected)} acknowledged keys; "
              f"{len(written_indexes)} further writes were acknowledged, and {lost_count} writes are lost after the correction")
