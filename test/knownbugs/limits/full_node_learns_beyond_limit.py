"""Deletes let a full node learn the keys that it lacks, which takes it far beyond GOMEMLIMIT before the purge.

Three nodes own 2, 2 and 3 tiles of one strip, and t0 adds keys until it is refused. With --control it stops at 60,000 keys.
"""

import time

from cluster import CallError, Cluster, build_topology, build_write, run_script

LIMIT_MIB, KEYS_PER_REQUEST, PURGE_WAIT_S = 100, 2000, 20


def check_memory(binary: str, is_control: bool) -> tuple[bool, str]:
    topology = build_topology()
    topology["tiles"] = [{"name": f"t{index}", "node": f"n{node}"} for index, node in enumerate("0011222")]
    topology["overlaps"] = [{"name": f"o{index}", "tiles": [f"t{index}", f"t{index + 1}"], "strips": [{"name": "s"}]} for index in range(6)]
    with Cluster(binary, topology, ["--purge-delay", "3s"], {"GOMEMLIMIT": f"{LIMIT_MIB}MiB", "GOMAXPROCS": "2"}) as cluster:
        peaks_mib = []

        def sample_memory() -> None:
            time.sleep(0.1)
            peaks_mib.append(max(cluster.read_memory_mib(node, "RssAnon") for node in cluster.addresses))

        key_count = 0
        while key_count < (60_000 if is_control else 400_000):
            writes = [build_write("s", f"k{index}", index) for index in range(key_count, key_count + KEYS_PER_REQUEST)]
            try:
                cluster.call_method("n0", "Write", {"tile": "t0", "writes": writes})
                key_count += KEYS_PER_REQUEST
            except CallError as error:
                if "memory limit" in str(error):
                    break
            sample_memory()
        for first in range(0, key_count * 7 // 10, KEYS_PER_REQUEST):
            deletes = [{"strip": "s", "field": "position", "key": f"k{index}", "delete": True} for index in range(first, first + KEYS_PER_REQUEST)]
            cluster.commit_writes("n0", "t0", deletes)
            sample_memory()
        for _ in range(10 * PURGE_WAIT_S):
            sample_memory()
    return max(peaks_mib) > 1.25 * LIMIT_MIB, f"with {key_count} keys, a node reached {max(peaks_mib)} MiB of anonymous memory with GOMEMLIMIT={LIMIT_MIB}MiB"


run_script(check_memory)
