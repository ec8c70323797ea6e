#!/usr/bin/env python3
"""Usage: SCRIPT SHEAF_BINARY [--control]

Three machines are stopped for a backup, n0 first. At the restore n0 keeps its later directory, and starts last, with --trust-local-disk.
Expected: t0 has the later value. The control kills all machines at once for the backup."""
import signal
import time
from cluster_harness import ARGUMENTS, CallError, Cluster, IS_CONTROL, build_topology, enter_namespace, report_result

enter_namespace()
cluster = Cluster(build_topology(3), ARGUMENTS[0])
cluster.start_nodes("--bootstrap")
cluster.wait_until_settled()
cluster.write_values("t0", "p0", {"key": 1})
if not IS_CONTROL:
    cluster.stop_node("n0")
    time.sleep(3)
cluster.stop_nodes(signal.SIGKILL)
for node in ("n1", "n2"):
    cluster.copy_directory(node, "backup")
cluster.start_nodes()
cluster.wait_until_settled()
cluster.write_values("t0", "p0", {"key": 2})
time.sleep(2)

cluster.stop_nodes(signal.SIGKILL)
for node in ("n1", "n2"):
    cluster.restore_directory(node, "backup")
    cluster.start_node(node)
time.sleep(5)
cluster.start_node("n0", "--trust-local-disk")
status, _ = cluster.run_command("status", "--wait", "--timeout", "15s")
try:
    actual = cluster.read_values("t0", "p0")
except CallError as error:
    actual = str(error)
report_result(actual != {"key": 2}, f"status --wait exits {status}; t0: {actual}")
