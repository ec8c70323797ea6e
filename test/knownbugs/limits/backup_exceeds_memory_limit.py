"""P11: a node accepts records as a backup beyond its GOMEMLIMIT, and no write is refused.

n2 owns no tile and has a limit of 64 MiB. The owner has 2 GiB, and gets 160 MB of new keys. With --control every node has 2 GiB.
"""

import base64
import os
import time

from cluster import CallError, Cluster, build_topology, build_write, run_script

REQUEST_COUNT, CELLS_PER_REQUEST, OWNER_LIMIT_MIB = 800, 200, 2048


def check_memory(binary, is_control):
    limit_mib = OWNER_LIMIT_MIB if is_control else 64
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
            if (peak_mib := cluster.read_memory_mib("n2", "VmHWM")) > 2 * limit_mib:
                break
    return peak_mib > 2 * limit_mib, f"the backup reached {peak_mib} MiB with GOMEMLIMIT={limit_mib}MiB; {refusal_count} of {request + 1} requests were refused"


run_script(check_memory)
