#!/usr/bin/env python3
"""The machines of a replaced cluster serve indefinitely once its successor has been replaced too (P1).

Cluster A is saved and killed, and restored as B with --replace A. B is saved, and restored as C with --replace for both. A's machines then
start, on a healthy network and with the same key. Only C can notify them.

--control: there is no second restore.
Usage: second_restore_forgets_replaced_cluster.py SHEAF_BINARY [--control]"""
import json, signal, time

from cluster_harness import ARGUMENTS, IS_CONTROL, CallError, Cluster, build_node, build_topology, enter_namespace, report_result


def create_cluster(first_index: int) -> Cluster:
    topology = build_topology(3, 1)
    topology["nodes"] = [build_node(first_index + index) for index in range(3)]
    topology["tiles"][0]["node"] = f"n{first_index}"
    cluster = Cluster(topology, ARGUMENTS[0])
    cluster.start_nodes("--bootstrap")
    cluster.wait_until_settled()
    return cluster


def save_snapshot(cluster: Cluster) -> list[str]:
    """Returns the arguments of the restore that replaces cluster."""
    cluster.require_command("snapshot", "save", f"{cluster.directory}/snapshot")
    return [f"{cluster.directory}/snapshot", "--replace", json.loads(cluster.require_command("status", "--json"))["identity"]]


enter_namespace()
first = create_cluster(0)
restore_arguments = save_snapshot(first)
first.stop_nodes(signal.SIGKILL)
present = create_cluster(3)
present.require_command("snapshot", "restore", *restore_arguments)
if not IS_CONTROL:
    restore_arguments = save_snapshot(present) + restore_arguments[1:]
    present = create_cluster(6)
    present.require_command("snapshot", "restore", *restore_arguments)
time.sleep(2)
first.start_nodes()
time.sleep(5)
try:
    first.write_values("t0", "p0", {"train": 1})
except CallError as error:
    assert "has replaced" in str(error), error
    report_result(False, str(error))
report_result(True, f"the first cluster acknowledged a write 5 s after its start; the present cluster has {present.read_values('t0', 'p0')}")
