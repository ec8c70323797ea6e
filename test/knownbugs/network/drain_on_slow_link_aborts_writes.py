"""A handover makes writes fail on a slow link if the tiles were in the middle of a log rewrite.

n0 owns 16 tiles of 2 MB, whose rewrites have begun. The load is then 10 small writes a second to each, over links of
10 Mbit/s (--rate=MEGABITS), and all commit in a few milliseconds. Then m0 is drained.
--control  leaves out the drain.
"""

import base64
import collections
import os
import sys
import threading
import time

from network_cluster import IS_CONTROL, CallError, Cluster, build_topology, build_write, run_script, wait_until

TILE_COUNT, KEY_COUNT, VALUE_SIZE, BATCH_SIZE = 16, 500, 4000, 10
MEGABITS = next((float(argument[7:]) for argument in sys.argv if argument.startswith("--rate=")), 10)


def check_drain():
    overlaps = {f"o{index}": (f"t{index}", f"t{index + 1}", [f"s{index}"]) for index in range(TILE_COUNT - 1)}
    topology = build_topology(3, {f"t{index}": 0 for index in range(TILE_COUNT)}, overlaps)
    for index, tile in enumerate(topology["tiles"]):
        tile["private_strips"] = [f"p{index}"]
    cluster = Cluster(topology, has_proxy=True)
    assert wait_until(cluster.is_redundant, 40)
    results, first_key = [], 0

    def write_continuously(index):
        while True:
            began_at, outcome = time.monotonic(), "committed"
            try:
                cluster.call_method(1, "Write", tile=f"t{index}", writes=[build_write(f"p{index}", "train", 1)])
            except CallError as error:
                outcome = str(error)[:140]
            results.append((outcome, time.monotonic() - began_at))
            time.sleep(0.1)

    def overwrite_batches():
        """Returns the growth of n0's logs."""
        nonlocal first_key
        first_key, previous_size = (first_key + BATCH_SIZE) % KEY_COUNT, get_log_bytes()
        for index in range(TILE_COUNT):
            texts = [base64.b64encode(os.urandom(VALUE_SIZE * 3 // 4)).decode() for _ in range(BATCH_SIZE)]
            cluster.write_cells(0, f"t{index}", [build_write(f"p{index}", f"b{first_key + offset}", text) for offset, text in enumerate(texts)])
        return get_log_bytes() - previous_size

    def get_log_bytes():
        return cluster.sum_metric(0, "sheaf_log_bytes")

    def summarize_results(phase):
        outcomes = collections.Counter(outcome for outcome, _ in results)
        print(phase, dict(outcomes), f"slowest {max(duration for _, duration in results):.2f} s, {sum(duration > 0.2 for _, duration in results)} above 0.2 s")
        results.clear()
        return outcomes.total() - outcomes["committed"]

    for index in range(TILE_COUNT):
        threading.Thread(target=write_continuously, args=(index,), daemon=True).start()
    for _ in range(4 * KEY_COUNT // BATCH_SIZE):
        overwrite_batches()
    while overwrite_batches() > 0:
        pass
    for _ in range(5):
        overwrite_batches()
    while get_log_bytes() < 3.2 * TILE_COUNT * KEY_COUNT * VALUE_SIZE:
        overwrite_batches()
    time.sleep(2)
    cluster.set_links(range(3), range(3), bits_per_second=MEGABITS * 1e6)
    results.clear()
    time.sleep(4)
    assert summarize_results("before:") == 0, "writes fail before the drain"
    if not IS_CONTROL:
        cluster.run_command("cluster", "drain", "m0")
    time.sleep(15)
    failure_count = summarize_results("after:")
    return failure_count > 0, f"{failure_count} writes failed; aborts by node: {[cluster.sum_metric(node, 'sheaf_aborts_total') for node in range(3)]}"


run_script(check_drain)
