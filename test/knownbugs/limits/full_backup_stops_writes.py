"""P8: a backup at its memory limit stops its tile's writes, although the two other replicas have memory.

n2 owns no tile and has a limit of 64 MiB. The others have 2 GiB, and t0 gets 80 MB of new keys. With --control every node has 2 GiB.
"""

import base64
import os
import time

from cluster import CallError, Cluster, SetupError, build_topology, build_write, run_script

REQUEST_COUNT, CELLS_PER_REQUEST, RETRY_TIMEOUT_S = 400, 200, 10


def write_with_retries(cluster, writes):
    """Returns None after a commit, and otherwise the last error."""
    deadline = time.monotonic() + RETRY_TIMEOUT_S
    while True:
        try:
            cluster.call_method("n0", "Write", {"tile": "t0", "writes": writes})
            return None
        except CallError as error:
            if time.monotonic() > deadline:
                return error
        time.sleep(0.1)


def check_writes(binary, is_control):
    with Cluster(binary, build_topology(), ["--failure-timeout", "5s"], {"GOMEMLIMIT": "2GiB", "GOMAXPROCS": "2"}) as cluster:
        cluster.kill_node("n2")
        cluster.environment["GOMEMLIMIT"] = "2GiB" if is_control else "64MiB"
        cluster.start_node("n2")
        cluster.wait_until_redundant()
        for request in range(REQUEST_COUNT):
            writes = [build_write("p0", f"k{request}-{index}", base64.b64encode(os.urandom(750)).decode()) for index in range(CELLS_PER_REQUEST)]
            if error := write_with_retries(cluster, writes):
                if 'node "n2" has reached its memory limit' not in str(error):
                    raise SetupError(f"request {request} failed for another reason: {error}")
                return True, f"request {request} was refused for {RETRY_TIMEOUT_S} s: {error}"
            time.sleep(0.02)
    return False, f"all {REQUEST_COUNT} requests committed"


run_script(check_writes)
