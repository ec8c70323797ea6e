"""TC1: the removal of a machine hands its tile to a backup that cannot hold it, whose tiles then refuse writes.

n0 owns t0, with 386,000 keys. Its first backup n1 has 96 MiB: enough for the log, but not for the cells. With --control n1 has 2 GiB.
"""

import json
import subprocess
import time

from cluster import CallError, Cluster, build_topology, build_write, run_script

KEY_COUNT, CELLS_PER_REQUEST, PROBE_COUNT = 386_000, 2000, 50


def count_refusals(cluster):
    refusal_count = 0
    for _ in range(PROBE_COUNT):
        try:
            cluster.call_method("n5", "Write", {"tile": "t1", "writes": [build_write("p1", "probe", 1)]})
        except CallError as error:
            refusal_count += error.code == "resource_exhausted"
        time.sleep(0.1)
    return refusal_count


def check_writes(binary, is_control):
    topology = build_topology(6) | {"overlaps": []}
    for tile in topology["tiles"]:
        del tile["pinned"]
    with Cluster(binary, topology, environment={"GOMEMLIMIT": "2GiB", "GOMAXPROCS": "2"}) as cluster:
        cluster.kill_node("n1")
        cluster.environment["GOMEMLIMIT"] = "2GiB" if is_control else "96MiB"
        cluster.start_node("n1")
        cluster.wait_until_redundant()
        for first in range(0, KEY_COUNT, CELLS_PER_REQUEST):
            cluster.commit_writes("n0", "t0", [build_write("p0", f"key-{index}", 1) for index in range(first, first + CELLS_PER_REQUEST)])
        cluster.wait_until_redundant()
        assert count_refusals(cluster) == 0, "writes are refused before the removal"

        topology["generation"], topology["nodes"], topology["tiles"][0]["node"] = 2, topology["nodes"][1:], "n2"
        for node in topology["nodes"]:
            node["backups"] = ["n3" if name == "n0" else name for name in node["backups"]]
        cluster.topology_path.write_text(json.dumps(topology))
        subprocess.run([binary, "topology", "apply", cluster.topology_path, "--address", cluster.addresses["n5"]], check=True, timeout=90)
        time.sleep(15)
        refusal_count = count_refusals(cluster)
    return refusal_count > 0, f"15 s after the removal, t1 refused {refusal_count} of {PROBE_COUNT} writes"


run_script(check_writes)
