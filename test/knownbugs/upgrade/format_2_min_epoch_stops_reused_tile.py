#!/usr/bin/env python3
"""Usage: SCRIPT SHEAF_BINARY FORMAT_2_BINARY [--control]

Under stored format 2, tile t0 changes its owner a few times, a move releases its replica on one node, and the tile is
removed and added again on three other nodes. The cluster is upgraded, and the new release moves t0 to the released node.
Expected: the move completes, and no write fails. The control moves it to a node that never held the earlier tile."""
import copy
import time
from cluster_harness import ARGUMENTS, Cluster, IS_CONTROL, build_topology, enter_namespace, report_result, wait_until

enter_namespace()
new_binary, old_binary = ARGUMENTS
cluster = Cluster(build_topology(8), old_binary, ["--disable-balancing"])


def list_replicas():
    return next(tile["replicas"] for tile in cluster.call_method("n7", "GetTopology")["tiles"] if tile["name"] == "t0")


cluster.start_nodes("--bootstrap")
cluster.wait_until_settled()
for node in ["n1", "n2", "n0"] * 3 + ["n3"]:
    cluster.require_command("cluster", "move-tile", "t0", node)
time.sleep(2)
(released_node,) = {"n0", "n1", "n2"} - set(list_replicas())
topology = copy.deepcopy(cluster.topology)
cluster.apply_topology(topology | {"tiles": topology["tiles"][1:], "overlaps": topology["overlaps"][1:]}, "--delete-data")
topology["generation"], topology["tiles"][0]["node"] = 2, "n4"
topology["overlaps"] = topology["overlaps"][1:]
cluster.apply_topology(topology)
cluster.wait_until_settled()
cluster.write_values("t0", "p0", {"key": 1})
cluster.stop_nodes()

cluster.binary = new_binary
cluster.start_nodes()
cluster.wait_until_settled()
print(cluster.run_command("cluster", "move-tile", "t0", "n7" if IS_CONTROL else released_node, "--timeout", "10s")[1].splitlines()[-1])
is_writable = wait_until(lambda: cluster.write_values("t0", "p0", {"key": 2}), 30)
print(cluster.run_command("status")[1])
report_result(not is_writable, f"t0 {'accepts writes' if is_writable else 'has refused writes for 30 s'} after the move, with every node running")
