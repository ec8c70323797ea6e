#!/usr/bin/env python3
"""Usage: SCRIPT SHEAF_BINARY [--control]

Five idle machines are backed up with the manual's rolling restart: stop one, copy its directory, start it. The whole
cluster is later restored from those copies. No tile has moved, and no topology was applied.
Expected: the cluster regains its redundancy and accepts a new generation. The control copies all machines during one stop."""
import copy
import time
from cluster_harness import ARGUMENTS, Cluster, IS_CONTROL, build_topology, enter_namespace, report_result

enter_namespace()
cluster = Cluster(build_topology(5), ARGUMENTS[0])
cluster.start_nodes("--bootstrap")
cluster.wait_until_settled()
cluster.write_values("t0", "p0", {"key": 1})
# n0, n1 and n4 hold the cluster state's log.
for node in ("n0", "n1", "n4", "n2", "n3"):
    cluster.require_command("status", "--wait", "--can-restart", f"m{node[1:]}")
    cluster.stop_node(node)
    cluster.copy_directory(node, "rolling")
    cluster.start_node(node)
    time.sleep(4)
cluster.stop_nodes()
for node in cluster.list_nodes():
    cluster.copy_directory(node, "stopped")
    cluster.restore_directory(node, "stopped" if IS_CONTROL else "rolling")
cluster.start_nodes()
wait_status, output = cluster.run_command("status", "--wait", "--timeout", "30s")
print("\n".join(line for line in output.splitlines() if not line.startswith("waiting:")))
print("revisions:", {node: cluster.call_method(node, "GetNodeStatus")["revision"] for node in cluster.list_nodes()})
topology = copy.deepcopy(cluster.topology) | {"generation": 2}
topology["tiles"].append({"name": "added", "node": "n2", "private_strips": ["yard"]})
apply_status, output = cluster.run_command("topology", "apply", cluster.save_topology(topology), "--timeout", "20s")
report_result(wait_status != 0 or apply_status != 0, f"status --wait exits {wait_status}; apply exits {apply_status}: {output.splitlines()[-1]}")
