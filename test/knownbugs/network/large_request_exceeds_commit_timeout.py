"""P8: a request that needs more than the commit timeout of 1 s on its link never commits, and aborts other writes to its tile.

The request has 2 MB, and the links carry 8 Mbit/s. With --control it has 100 kB.
"""

import base64
import os
import threading
import time

from network_cluster import IS_CONTROL, CallError, Cluster, build_topology, build_write, run_script, wait_until

ATTEMPT_COUNT, CELL_COUNT = 5, 100 if IS_CONTROL else 2000


def check_request():
    cluster = Cluster(build_topology(3, {"a": 0, "b": 1}, {"ab": ("a", "b", ["border"])}), has_proxy=True)
    assert wait_until(cluster.is_redundant, 30)
    cluster.set_links(range(3), range(3), bits_per_second=8e6)
    small_errors, large_errors = [], []

    def send_writes(writes, errors):
        try:
            cluster.call_method(0, "Write", tile="a", writes=writes)
        except CallError as error:
            errors.append(error)

    writes = [build_write("border", f"k{index}", base64.b64encode(os.urandom(750)).decode()) for index in range(CELL_COUNT)]
    for attempt in range(ATTEMPT_COUNT):
        small_writer = threading.Timer(0.3, send_writes, ([build_write("border", "small", attempt)], small_errors))
        small_writer.start()
        send_writes(writes, large_errors)
        small_writer.join()
        time.sleep(3)
    print(*large_errors, sep="\n")
    assert all(error.code != "invalid_argument" for error in large_errors), "the request is invalid"
    return len(large_errors) == ATTEMPT_COUNT, (
        f"{len(large_errors)} of {ATTEMPT_COUNT} requests of {CELL_COUNT} kB failed, and {len(small_errors)} of {ATTEMPT_COUNT} concurrent small ones"
    )


run_script(check_request)
