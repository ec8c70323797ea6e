"""One write of 10,000 keys with 1,000 watchers blocks the event loop if it is spread over several overlaps.

Tile t0 has 40 overlaps, and 1,000 prompt watchers of the whole tile. One request writes 250 keys to each overlap.
Later writes to a private strip must not fail, and the tile must not fail over. The control writes all 10,000 keys to one overlap.
"""

import threading
import time

from cluster import KIND_WATCH, CallError, Cluster, build_topology, build_write, encode_field, encode_frame, run_script, wait_until

WATCHER_COUNT, OVERLAP_COUNT, KEY_COUNT, REQUEST_COUNT = 1000, 40, 10000, 3


def drain_socket(connection):
    try:
        while connection.recv(1 << 20):
            pass
    except OSError:
        pass


def check_fan_out(binary, is_control):
    topology, numbers = build_topology(), range(1, OVERLAP_COUNT + 1)
    topology["tiles"] += [{"name": f"t{number}", "node": "n1", "pinned": True} for number in numbers[1:]]
    topology["overlaps"] = [{"name": f"o{number}", "tiles": ["t0", f"t{number}"], "strips": [{"name": f"s{number}"}]} for number in numbers]
    with Cluster(binary, topology, environment={"GOMAXPROCS": "2", "GOMEMLIMIT": "256MiB"}) as cluster:
        for _ in range(10):
            connection = cluster.open_multiplexed_socket("n0")
            connection.sendall(b"".join(encode_frame(KIND_WATCH, index, encode_field(1, "t0")) for index in range(WATCHER_COUNT // 10)))
            threading.Thread(target=drain_socket, args=(connection,), daemon=True).start()
        wait_until(lambda: cluster.read_metric("n0", "sheaf_watches") == WATCHER_COUNT, 10, "the watches")
        time.sleep(1)
        wait_until(lambda: cluster.read_metric("n0", "sheaf_watches") == WATCHER_COUNT, 1, "the watches after 1 s")
        worst_s = failure_count = failover_count = request_count = 0
        while request_count < REQUEST_COUNT and failover_count == 0:
            request_count += 1
            writes = [build_write("s1" if is_control else f"s{index % OVERLAP_COUNT + 1}", f"train-{index}", request_count) for index in range(KEY_COUNT)]
            cluster.commit_writes("n0", "t0", writes)
            deadline = time.monotonic() + 5
            while (start := time.monotonic()) < deadline:
                try:
                    cluster.call_method("n0", "Write", {"tile": "t0", "writes": [build_write("p0", "probe", 1)]})
                except CallError:
                    failure_count += 1
                worst_s = max(worst_s, time.monotonic() - start)
                time.sleep(0.01)
            failover_count = sum(cluster.read_metric(node, "sheaf_failovers_total") for node in ("n1", "n2"))
    return failure_count > 0 or failover_count > 0, (
        f"after {request_count} requests: {failover_count:.0f} failovers, {failure_count} later writes failed, and the slowest took {worst_s:.2f} s")


run_script(check_fan_out)
