#!/usr/bin/env python3
"""Usage: SCRIPT SHEAF_BINARY [--control]

All directories of a paused cluster are copied. The three replicas of tile t0, which do not hold the cluster state, then restart
together three times while no controller runs, and the directories are copied again. The whole cluster is restored from the first copy
and takes writes. Later one of those machines is restored from the second copy, while the others run.
Expected: one old copy is safe or is refused. The control restores that machine from the first copy."""
import signal
import time
from cluster_harness import ARGUMENTS, Cluster, IS_CONTROL, build_node, build_topology, enter_namespace, report_result

enter_namespace()
nodes = [build_node(index, [index // 3 * 3 + (index + step) % 3 for step in (1, 2)]) for index in range(6)]
cluster = Cluster(build_topology(6, 2) | {"nodes": nodes}, ARGUMENTS[0], ["--disable-balancing"])


def copy_paused_cluster(label):
    for process in cluster.processes.values():
        process.send_signal(signal.SIGSTOP)
    time.sleep(0.05)
    for node in cluster.list_nodes():
        cluster.copy_directory(node, label)
    for process in cluster.processes.values():
        process.send_signal(signal.SIGCONT)


cluster.start_nodes("--bootstrap")
cluster.wait_until_settled()
cluster.write_values("t0", "p0", {"block": 0})
time.sleep(3)
copy_paused_cluster("first")
# A controller would record the new epochs in a revision, by which the second copy is recognised.
for node in ("n3", "n4", "n5"):
    cluster.kill_node(node)
for _ in range(3):
    for node in ("n0", "n1", "n2"):
        cluster.kill_node(node)
    for node in ("n0", "n1", "n2"):
        cluster.start_node(node)
    time.sleep(3)
    cluster.write_values("t0", "p0", {"block": 0})
copy_paused_cluster("second")

cluster.stop_nodes(signal.SIGKILL)
for node in cluster.list_nodes():
    cluster.restore_directory(node, "first")
cluster.start_nodes()
cluster.wait_until_settled()
expected = {f"key-{index}": index for index in range(10)}
cluster.write_values("t0", "p0", expected)
cluster.wait_until_settled()

cluster.kill_node("n2")
cluster.restore_directory("n2", "first" if IS_CONTROL else "second")
cluster.start_node("n2")
time.sleep(6)
print(cluster.run_command("status")[1])
lost_count = len(expected.items() - cluster.read_values("t0", "p0", node="n0").items())
report_result(lost_count > 0, f"{lost_count} of {len(expected)} acknowledged keys are lost")
