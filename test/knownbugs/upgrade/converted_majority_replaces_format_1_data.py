#!/usr/bin/env python3
"""Usage: SCRIPT SHEAF_BINARY DC5F4D6_BINARY [--rollback] [--control]

Three machines are upgraded from format 1. n1 and n2 start on the converted directories of a trial cluster that was created
from the same file on other hosts. With --rollback they start on their own directories of an upgrade that was rolled back.
The operator then stops all nodes, and gives n1 and n2 their own directories of format 1.
Expected: no read lacks an acknowledged key. The control starts only n2 on a converted directory."""
import os
import sys
from cluster_harness import ARGUMENTS, CallError, Cluster, IS_CONTROL, build_topology, enter_namespace, report_result, wait_until

enter_namespace()
new_binary, old_binary = ARGUMENTS
cluster = Cluster(build_topology(3), old_binary)
is_rollback = "--rollback" in sys.argv
affected_nodes = ["n2"] if IS_CONTROL else ["n1", "n2"]
expected = {f"key-{index}": index for index in range(10)}
later_values = {"later": 1}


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


def count_missing_keys(index, values):
    return len(values.items() - cluster.read_values(f"t{index}", f"p{index}").items())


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
