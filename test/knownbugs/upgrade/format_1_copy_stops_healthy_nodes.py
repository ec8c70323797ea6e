#!/usr/bin/env python3
"""Usage: SCRIPT SHEAF_BINARY FORMAT_1_BINARY [--control]

Three machines are upgraded from stored format 1, and the migration completes. A later generation pins two tiles to other
nodes. n1 and n2 are restarted one at a time with that file; n0 keeps its stale file, which the manual permits.
n0 is then restored from the copy of its directory that step 2 of the upgrade made.
Expected: an old copy of one directory is safe, so the other nodes keep running and every tile stays writable.
The control restores a copy that was made just after the upgrade."""
import copy
import time
from cluster_harness import ARGUMENTS, CallError, Cluster, IS_CONTROL, build_topology, enter_namespace, report_result, wait_until

enter_namespace()
new_binary, old_binary = ARGUMENTS
cluster = Cluster(build_topology(3, 6), old_binary)
first_path = cluster.topology_path
cluster.start_nodes("--bootstrap")
cluster.wait_until_settled()
for index in range(6):
    cluster.write_values(f"t{index}", f"p{index}", {"key": index})
cluster.wait_until_settled()
cluster.stop_nodes()
cluster.copy_directory("n0", "before")

cluster.binary = new_binary
cluster.start_nodes()
cluster.wait_until_settled()
assert wait_until(lambda: all("migration complete" in cluster.read_log(node) for node in cluster.list_nodes()), 20)
time.sleep(1)
cluster.stop_node("n0")
cluster.copy_directory("n0", "after")
cluster.start_node("n0")
cluster.wait_until_settled()

topology = copy.deepcopy(cluster.topology)
topology["tiles"][4] |= {"node": "n2", "pinned": True}
topology["tiles"][5] |= {"node": "n1", "pinned": True}
cluster.apply_topology(topology)
for node in ("n1", "n2"):
    cluster.wait_until_settled()
    cluster.stop_node(node)
    cluster.start_node(node)
cluster.wait_until_settled()

cluster.stop_node("n0")
cluster.restore_directory("n0", "after" if IS_CONTROL else "before")
cluster.start_node("n0", topology_path=first_path)
exit_counts, failed_count, write_count, last_error = {"n1": 0, "n2": 0}, 0, 0, ""
deadline = time.monotonic() + 20
while time.monotonic() < deadline:
    for node in exit_counts:
        if not cluster.is_running(node):
            exit_counts[node] += 1
            last_error = cluster.read_log(node).splitlines()[-1]
            cluster.start_node(node)
    try:
        write_count += 1
        cluster.write_values(f"t{write_count % 6}", f"p{write_count % 6}", {"probe": write_count})
    except CallError:
        failed_count += 1
    time.sleep(0.1)
print(last_error)
report_result(any(exit_counts.values()), f"exits of the nodes that were not restored, in 20 s: {exit_counts}; {failed_count} of {write_count} writes failed")
