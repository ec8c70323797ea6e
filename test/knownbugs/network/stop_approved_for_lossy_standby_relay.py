"""C6: --can-restart approves the relay m4 although the only other relay loses half of its datagrams to n2. The stop then halts three tiles.

The link between s0 and s1 is cut. --wait repeats the survey, so it must not rest on probes that are answered by chance.
"""

import itertools
import signal
import threading
import time

from network_cluster import CallError, Cluster, build_topology, build_write, run_script, wait_until

LOSS_PERCENT, DELAY_MS, OBSERVATION_S, MAX_OUTAGE_S = 50, 10, 20, 3
SITES, TILE_INDEXES = ((0, 1), (2, 3), (4, 5)), (0, 2, 4)


def send_writes(cluster: Cluster, index: int, results: list[tuple[float, bool]]) -> None:
    for value in itertools.count():
        try:
            cluster.call_method(index % 4, "Write", tile=f"t{index}", writes=[build_write(f"strip{index}", "k", value)])
            results.append((time.monotonic(), True))
        except CallError:
            results.append((time.monotonic(), False))
        time.sleep(0.05)


def check_restart_advice() -> tuple[bool, str]:
    topology = build_topology(6, {f"t{index}": index for index in range(6)}, {})
    for index, (node, tile) in enumerate(zip(topology["nodes"], topology["tiles"])):
        node.update(site=f"s{index // 2}", backups=[f"n{(index + step) % 6}" for step in (2, 4)])
        tile["private_strips"] = [f"strip{index}"]
    cluster = Cluster(topology, has_proxy=True)
    for first, second in itertools.combinations(SITES, 2):
        cluster.set_links(first, second, delay_ms=DELAY_MS)
    assert wait_until(cluster.is_redundant, 40), "the cluster is not redundant"
    results = {index: [] for index in TILE_INDEXES}
    for index in TILE_INDEXES:
        threading.Thread(target=send_writes, args=(cluster, index, results[index]), daemon=True).start()
    cluster.set_links([5], [2], loss_percent=LOSS_PERCENT)
    cluster.set_links(SITES[0], SITES[1], loss_percent=100)
    time.sleep(8)
    start_time = time.monotonic()
    advice = cluster.run_command("status", "--wait", "--timeout", "20s", "--can-restart", "m4", node=4, is_checked=False)
    if advice.returncode != 0:
        assert "only through node" in advice.stderr, advice.stderr
        return False, "--can-restart refuses m4"
    stop_time = time.monotonic()
    assert all(is_committed for tile_results in results.values() for at, is_committed in tile_results if at > start_time - 4), "writes failed before the stop"
    cluster.stop_node(4, signal.SIGTERM)
    time.sleep(OBSERVATION_S)
    outages, failed_count = {}, 0
    for index, tile_results in results.items():
        times = [stop_time, *(at for at, is_committed in tile_results if is_committed and at > stop_time), time.monotonic()]
        outages[f"t{index}"] = round(max(later - earlier for earlier, later in itertools.pairwise(times)), 1)
        failed_count += sum(at > stop_time and not is_committed for at, is_committed in tile_results)
    return max(outages.values()) > MAX_OUTAGE_S, (
        f"m4 was approved after {stop_time - start_time:.1f} s; in the {OBSERVATION_S} s after its stop {failed_count} writes failed, "
        f"and the longest intervals without a commit were {outages} s")


run_script(check_restart_advice)
