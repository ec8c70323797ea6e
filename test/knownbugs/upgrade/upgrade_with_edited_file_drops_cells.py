#!/usr/bin/env python3
"""Usage: SCRIPT SHEAF_BINARY FORMAT_1_BINARY [--control]

A cluster is upgraded from stored format 1 with a file that was edited during the stop: one field has another type, and
one tile has left the strip "line". No tile moves. The old release and 'sheaf topology apply' both refuse such a file.
Expected: the nodes refuse it, or keep the cells. The control upgrades with the unchanged file."""
import copy
from cluster_harness import ARGUMENTS, Cluster, IS_CONTROL, build_topology, decode_values, enter_namespace, report_result

enter_namespace()
new_binary, old_binary = ARGUMENTS
cluster = Cluster(build_topology(3), old_binary)
cluster.start_nodes("--bootstrap")
cluster.wait_until_settled()
cluster.write_values("t0", "b0", {"remark": "closed"}, field="note")
cluster.write_values("t2", "line", {"train": 7})
cluster.wait_until_settled()
cluster.stop_nodes()

if not IS_CONTROL:
    topology = copy.deepcopy(cluster.topology) | {"generation": 2}
    topology["fields"][1]["type"] = "integer"
    topology["overlaps"][1]["strips"].remove({"name": "line"})
    cluster.topology_path = cluster.save_topology(topology)
cluster.binary = new_binary
cluster.start_nodes()
if cluster.run_command("status", "--wait", "--timeout", "10s")[0] != 0:
    assert not IS_CONTROL, "the upgrade failed"
    report_result(False, "the cluster does not start with the edited file")
overlap = cluster.read_overlap("t0", "o0")
actual, expected = decode_values(overlap.get("cells", [])), {"remark": "closed", "train": 7}
report_result(actual != expected, f"o0 is {overlap['status']} with {actual}, expected {expected}")
