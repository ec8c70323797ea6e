#!/usr/bin/env python3
"""Usage: SCRIPT SHEAF_BINARY [--control]

n2 is down while n0 and n1 restart together 33 times. n1 is then declared lost, and n2 returns on its own directory.
n0 restarts while n2 receives the log of t0, and the declaration is repeated. Expected: t0 is served (O8). The control has 5 restarts."""
import os
import signal
import subprocess
import time
from cluster_harness import ARGUMENTS, Cluster, IS_CONTROL, build_topology, enter_namespace, report_result, wait_until

enter_namespace()
cluster = Cluster(build_topology(3, 2), ARGUMENTS[0])
os.environ["XDG_STATE_HOME"] = cluster.directory + "/state"
cluster.start_nodes("--bootstrap")
cluster.wait_until_settled()
cluster.stop_nodes(signal.SIGKILL)
cluster.start_nodes()
cluster.wait_until_settled()
cluster.write_values("t0", "p0", {"first": 1})
time.sleep(1)
cluster.kill_node("n2")
time.sleep(4)
for index in range(5 if IS_CONTROL else 33):
    cluster.stop_nodes(signal.SIGKILL)
    cluster.start_node("n0")
    cluster.start_node("n1")
    assert wait_until(lambda: cluster.write_values("t0", "p0", {f"k{index}": index}), 15)
for index in range(100):
    assert wait_until(lambda: cluster.write_values("t0", "p0", {f"v{index}.{part}": os.urandom(30000).hex() for part in range(5)}, field="note"), 15)
expected = cluster.read_values("t0", "p0")
cluster.stop_nodes(signal.SIGKILL)
subprocess.run("tc qdisc add dev lo root tbf rate 30mbit burst 256kb latency 20ms".split(), check=True)
cluster.start_node("n0")
cluster.start_node("n2")
time.sleep(2)
print(cluster.require_command("cluster", "declare-lost", "m1"))
time.sleep(2)
cluster.kill_node("n0")
cluster.start_node("n0")
time.sleep(2)
print(cluster.run_command("cluster", "declare-lost", "m1")[1])
subprocess.run("tc qdisc del dev lo root".split(), check=True)
is_served = wait_until(lambda: cluster.read_values("t0", "p0") == expected, 20)
status = cluster.run_command("status")[1]
report_result(not is_served, status.strip().splitlines()[-1])
