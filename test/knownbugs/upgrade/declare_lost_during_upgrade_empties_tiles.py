#!/usr/bin/env python3
"""Usage: SCRIPT SHEAF_BINARY FORMAT_1_BINARY [--control] [--never-starts]

Three machines are upgraded from stored format 1. Machine m0 dies for good during the migration, before its tile has a
first epoch. The operator declares it lost, as 'sheaf status' advises. The other two copies of its log are intact.
With --never-starts there are five machines with 60 MB each, m0 does not come back from the stop, and the operator first
runs 'sheaf cluster init', which 'sheaf status' advises too.
Expected: t0 keeps its acknowledged writes, or waits. The control omits the declaration.
In every case m0 finally returns on an empty directory."""
import os
import sys
import time
from cluster_harness import ARGUMENTS, Cluster, IS_CONTROL, build_topology, enter_namespace, report_result, wait_until

enter_namespace(400)
new_binary, old_binary = ARGUMENTS
never_starts = "--never-starts" in sys.argv
cluster = Cluster(build_topology(5 if never_starts else 3), old_binary)
cluster.start_nodes("--bootstrap")
cluster.wait_until_settled()
expected = {}
for batch in range(40):
    values = {f"key-{batch}-{index}": os.urandom(15000 if never_starts else 2).hex() for index in range(50 if never_starts else 2500)}
    expected |= values
    for index in range(len(cluster.list_nodes())):
        cluster.write_values(f"t{index}", f"p{index}", values, field="note")
cluster.wait_until_settled()
cluster.stop_nodes()

cluster.binary = new_binary
if never_starts:
    for node in cluster.list_nodes()[1:]:
        cluster.start_node(node)
    assert wait_until(lambda: all(cluster.call_method(node, "GetNodeStatus") for node in cluster.processes), 60), "the nodes did not start"
    time.sleep(1)
    print(cluster.run_command("status")[1])
    print(cluster.run_command("cluster", "init")[1])
else:
    cluster.start_nodes()
    assert wait_until(lambda: any("adopted the log of format 1" in cluster.read_log(node) for node in ("n1", "n2")), 20, 0.001), "no migration"
    cluster.kill_node("n0")
    assert "tile=t0" not in cluster.read_log("n0"), "n0 was killed too late"
    time.sleep(8)
    print(cluster.run_command("status")[1])
cluster.wipe_directory("n0")
if not IS_CONTROL:
    print(cluster.run_command("cluster", "declare-lost", "m0")[1])
    if wait_until(lambda: cluster.read_values("t0", "p0") is not None, 15):
        print(f"after declare-lost, t0 serves {len(cluster.read_values('t0', 'p0'))} of {len(expected)} keys")
cluster.start_node("n0")
print(cluster.wait_until_settled(120))
wait_until(lambda: all("migration complete" in cluster.read_log(node) for node in ("n1", "n2")), 10)
print("nodes that have deleted their data of format 1:", [node for node in cluster.list_nodes() if "migration complete" in cluster.read_log(node)])
actual = cluster.read_values("t0", "p0")
report_result(actual != expected, f"t0 has {len(actual)} of {len(expected)} acknowledged keys, with the cluster settled and redundancy restored")
