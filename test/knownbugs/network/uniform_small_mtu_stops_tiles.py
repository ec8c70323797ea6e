"""P8, O2: if every path drops large datagrams, three large writes for each tile leave the tiles without service, also for small writes.

Three nodes own one tile each. With --single only t0 gets large writes. With --control none does.
"""

import os
import sys
import threading
import time

from network_cluster import IS_CONTROL, CallError, Cluster, build_topology, build_write, run_script, wait_until

TILE_COUNT, MAX_DATAGRAM_BYTES, MAX_OWNER_CHANGE_COUNT = 3, 1000, 30


def check_small_writes():
    topology = build_topology(3, {f"t{index}": index for index in range(TILE_COUNT)}, {"o0": ("t0", "t1", ["s0"]), "o1": ("t1", "t2", ["s1"])})
    for index, tile in enumerate(topology["tiles"]):
        tile["private_strips"] = [f"p{index}"]
    cluster = Cluster(topology, has_proxy=True)
    assert wait_until(cluster.is_redundant, 30)
    cluster.set_links(range(3), range(3), max_bytes=MAX_DATAGRAM_BYTES)
    outcomes = []

    def try_write(index, value):
        try:
            return bool(cluster.call_method(index, "Write", tile=f"t{index}", writes=[build_write(f"p{index}", "key", value)]))
        except CallError:
            return False

    def run_large_writes(index):
        for _ in range(3):
            try_write(index, os.urandom(2000).hex())

    def run_small_writes(index):
        while True:
            outcomes.append(try_write(index, 1))
            time.sleep(0.1)

    for index in range(0 if IS_CONTROL else 1 if "--single" in sys.argv else TILE_COUNT):
        threading.Thread(target=run_large_writes, args=(index,), daemon=True).start()
    for index in range(TILE_COUNT):
        threading.Thread(target=run_small_writes, args=(index,), daemon=True).start()
    time.sleep(20)
    outcomes.clear()
    time.sleep(15)
    failure_count, write_count = outcomes.count(False), len(outcomes)
    change_count = sum(cluster.read_log(node).count("no longer owns a tile") for node in range(3))
    print(cluster.run_command("status", is_checked=False).stdout)
    has_bug = failure_count > write_count // 10 or change_count > MAX_OWNER_CHANGE_COUNT
    return has_bug, f"{failure_count} of {write_count} small writes failed 20 to 35 s after the first large one; owners changed {change_count} times"


run_script(check_small_writes)
