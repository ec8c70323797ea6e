"""P8: a tile refuses writes while a backup at its memory limit copies the rewritten log.

n2 owns no tile and has 128 MiB. The others have 2 GiB, and t0 gets 40 MB of keys four times. With --control every node has 2 GiB.
"""

import base64
import os
import time

from cluster import CallError, Cluster, build_topology, build_write, run_script

REQUEST_COUNT, DISTINCT_REQUEST_COUNT, CELLS_PER_REQUEST = 800, 200, 200


def check_writes(binary, is_control):
    with Cluster(binary, build_topology(), ["--failure-timeout", "5s"], {"GOMEMLIMIT": "2GiB", "GOMAXPROCS": "2"}) as cluster:
        cluster.kill_node("n2")
        cluster.environment["GOMEMLIMIT"] = "2GiB" if is_control else "128MiB"
        cluster.start_node("n2")
        cluster.wait_until_redundant()
        for request in range(REQUEST_COUNT):
            writes = [build_write("p0", f"k{request % DISTINCT_REQUEST_COUNT}-{index}", base64.b64encode(os.urandom(750)).decode()) for index in range(CELLS_PER_REQUEST)]
            try:
                cluster.call_method("n0", "Write", {"tile": "t0", "writes": writes})
            except CallError as error:
                if 'node "n2" has reached its memory limit' in str(error):
                    return True, f"request {request} was refused: {error}"
            time.sleep(0.02)
    return False, "no request was refused for the memory of n2"


run_script(check_writes)
