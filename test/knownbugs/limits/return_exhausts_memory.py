"""P8: the preload for a tile's return takes its node to the memory limit, so that node's own tile refuses writes.

n0 has 96 MiB, and is down while t0 gets 480,000 keys. It then has memory for the log of t0, but not for its cells. With --control it has 2 GiB.
"""

import time

from cluster import CallError, Cluster, build_topology, build_write, run_script

KEY_COUNT, CELLS_PER_REQUEST = 480_000, 2000
# The probes cover the second attempt, which follows the first after a minute.
PROBE_DURATION_S = 90


def check_writes(binary, is_control):
    topology = build_topology()
    topology["tiles"][1]["node"] = "n0"
    with Cluster(binary, topology, environment={"GOMEMLIMIT": "2GiB", "GOMAXPROCS": "2"}) as cluster:
        cluster.kill_node("n0")
        for first in range(0, KEY_COUNT, CELLS_PER_REQUEST):
            cluster.commit_writes("n1", "t0", [build_write("p0", f"key-{index}", 1) for index in range(first, first + CELLS_PER_REQUEST)])
        cluster.environment["GOMEMLIMIT"] = "2GiB" if is_control else "96MiB"
        cluster.start_node("n0")
        deadline = time.monotonic() + PROBE_DURATION_S
        while time.monotonic() < deadline:
            try:
                cluster.call_method("n1", "Write", {"tile": "t1", "writes": [build_write("p1", "probe", 1)]})
            except CallError as error:
                if "memory limit" in str(error):
                    return True, str(error)
            time.sleep(0.1)
    return False, "no write was refused for lack of memory"


run_script(check_writes)
