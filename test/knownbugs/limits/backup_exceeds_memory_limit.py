"""P11: a log rewrite takes a backup beyond its GOMEMLIMIT, although the owner refuses writes by then.

n2 owns no tile and has a limit of 128 MiB. The owner has 2 GiB, and gets 160 MB of new keys. With --control every node has 2 GiB.
"""

import base64
import os
import time

from cluster import CallError, Cluster, build_topology, build_write, run_script

REQUEST_COUNT, CELLS_PER_REQUEST, OWNER_LIMIT_MIB = 800, 200, 2048
# The resident memory includes the executable, which GOMEMLIMIT does not cover.
SLACK_MIB, REWRITE_TIMEOUT_S = 40, 30


def check_memory(binary, is_control):
    limit_mib = OWNER_LIMIT_MIB if is_control else 128
    with Cluster(binary, build_topology(), environment={"GOMEMLIMIT": f"{OWNER_LIMIT_MIB}MiB", "GOMAXPROCS": "2"}) as cluster:
        cluster.kill_node("n2")
        cluster.environment["GOMEMLIMIT"] = f"{limit_mib}MiB"
        cluster.start_node("n2")
        cluster.wait_until_redundant()
        refusal_count = 0
        for request in range(REQUEST_COUNT):
            writes = [build_write("p0", f"k{request}-{index}", base64.b64encode(os.urandom(750)).decode()) for index in range(CELLS_PER_REQUEST)]
            try:
                cluster.call_method("n0", "Write", {"tile": "t0", "writes": writes})
            except CallError as error:
                refusal_count += error.code == "resource_exhausted"
            time.sleep(0.02)
        deadline = time.monotonic() + REWRITE_TIMEOUT_S
        while (peak_mib := cluster.read_memory_mib("n2", "VmHWM")) <= limit_mib + SLACK_MIB and time.monotonic() < deadline:
            time.sleep(1)
    return peak_mib > limit_mib + SLACK_MIB, f"the backup reached {peak_mib} MiB with GOMEMLIMIT={limit_mib}MiB; {refusal_count} of {request + 1} requests were refused"


run_script(check_memory)
