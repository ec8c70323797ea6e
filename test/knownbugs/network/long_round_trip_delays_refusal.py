"""P5: with round trips of 600 ms, an idle owner does not refuse a write within 100 ms, 1.05 s after both backups were cut off.

The delay depends on the phase of the owner's probes, so the script cuts the links several times. --control uses round trips of 100 ms.
"""

import random
import time

from network_cluster import IS_CONTROL, CallError, Cluster, build_topology, build_write, run_script, wait_until

CUT_COUNT, CUT_TO_WRITE_S, MAX_REFUSAL_S = 8, 1.05, 0.1


def check_refusal():
    cluster = Cluster(build_topology(3, {"a": 0, "b": 1}, {"ab": ("a", "b", ["border"])}), ["--failure-timeout", "3s"], has_proxy=True)
    assert wait_until(cluster.is_redundant, 30)
    cluster.set_links(range(3), range(3), delay_ms=50 if IS_CONTROL else 300)
    late_count = 0
    for _ in range(CUT_COUNT):
        for value in range(12):  # lets the round trip estimators converge
            cluster.write_cells(0, "a", [build_write("border", "k", value)])
        time.sleep(random.uniform(2, 3))
        cluster.set_links([0], [1, 2], loss_percent=100)
        time.sleep(CUT_TO_WRITE_S)
        sent_at = time.monotonic()
        try:
            cluster.call_method(0, "Write", tile="a", writes=[build_write("border", "k", 0)])
            raise AssertionError("a write committed without a backup")
        except CallError as error:
            duration_s = time.monotonic() - sent_at
            print(f"after {duration_s:.2f} s, is_refused={error.is_refused}: {error}")
            late_count += not error.is_refused or duration_s > MAX_REFUSAL_S
        cluster.set_links([0], [1, 2], loss_percent=0)
    return late_count > 0, f"{late_count} of {CUT_COUNT} writes were not refused within {MAX_REFUSAL_S} s"


run_script(check_refusal)
