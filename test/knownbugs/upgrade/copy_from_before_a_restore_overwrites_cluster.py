#!/usr/bin/env python3
"""Usage: SCRIPT SHEAF_BINARY [FORMAT_2_BINARY] [--control]

All directories of a stopped cluster are copied twice, with a rolling restart in between. The whole cluster is restored
from the first copy, takes writes and reports restored redundancy. Later one machine is restored from its most recent
copy, the second, while the other two run. With FORMAT_2_BINARY the first copy is that of step 2 of the upgrade, the
restore is the manual's way back to the old release, and the cluster is then upgraded again.
Expected: one old copy is safe or is refused. The control restores that machine from the first copy."""
import time
from cluster_harness import ARGUMENTS, Cluster, IS_CONTROL, build_topology, decode_values, enter_namespace, report_result

enter_namespace()
new_binary, first_binary = ARGUMENTS[0], ARGUMENTS[-1]
cluster = Cluster(build_topology(3), first_binary)


def start_cluster(binary, *flags):
    cluster.binary = binary
    cluster.start_nodes(*flags)
    cluster.wait_until_settled()


def copy_cluster(label):
    cluster.stop_nodes()
    for node in cluster.list_nodes():
        cluster.copy_directory(node, label)


start_cluster(first_binary, "--bootstrap")
cluster.write_values("t0", "b0", {"block": 0})
time.sleep(2)
copy_cluster("first")
start_cluster(new_binary)
for node in cluster.list_nodes() * 2:
    cluster.stop_node(node)
    cluster.start_node(node)
    cluster.wait_until_settled()
copy_cluster("second")

for node in cluster.list_nodes():
    cluster.restore_directory(node, "first")
start_cluster(first_binary)
if first_binary != new_binary:
    cluster.stop_nodes()
    start_cluster(new_binary)
expected = {f"key-{index}": index for index in range(10)}
for index in range(3):
    cluster.write_values(f"t{index}", f"p{index}", expected)
cluster.write_values("t0", "b0", {"block": 1})
cluster.wait_until_settled()

cluster.kill_node("n2")
cluster.restore_directory("n2", "first" if IS_CONTROL else "second")
cluster.start_node("n2")
time.sleep(6)
print(cluster.run_command("status")[1])
lost_count = sum(len(expected.items() - cluster.read_values(f"t{index}", f"p{index}", node="n0").items()) for index in range(3))
overlap = cluster.read_overlap("t0", "o0", node="n0")
border = decode_values(overlap.get("cells", []))
report_result(lost_count > 0 or border != {"block": 1}, f"{lost_count} of 30 acknowledged keys are lost; o0 is {overlap['status']} with {border}, expected block 1")
