"""The archiver and 'sheaf replay' hold all cells of an overlap at once, beyond their GOMEMLIMIT.

The overlap has 300,000 keys, or with --control 10,000.
"""

import os
import subprocess

from cluster import Cluster, SetupError, build_topology, build_write, run_script, wait_until

LIMIT_MIB, KEYS_PER_REQUEST = 128, 5000


def measure_peak_mib(process: subprocess.Popen) -> int:
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise SetupError(f"{process.args} ended with the wait status {status}")
    return usage.ru_maxrss // 1024


def check_memory(binary: str, is_control: bool) -> tuple[bool, str]:
    environment = {**os.environ, "GOMEMLIMIT": f"{LIMIT_MIB}MiB", "GOMAXPROCS": "2"}
    with Cluster(binary, build_topology(), environment={"GOMEMLIMIT": "2GiB", "GOMAXPROCS": "2"}) as cluster:
        for first in range(0, 10_000 if is_control else 300_000, KEYS_PER_REQUEST):
            cluster.commit_writes("n0", "t0", [build_write("s", f"key-{index}", 1) for index in range(first, first + KEYS_PER_REQUEST)])
        archive = cluster.directory / "archive"
        archiver = subprocess.Popen([binary, "archive", archive, "--file-interval", "2s", "--address", cluster.addresses["n0"]], env=environment)
        try:
            wait_until(lambda: len(list(archive.glob("borders/*.parquet"))) >= 5, 90, "five files of the archive")
        finally:
            archiver.terminate()
        archiver_mib = measure_peak_mib(archiver)
        replay_mib = measure_peak_mib(subprocess.Popen([binary, "replay", archive, "o"], env=environment, stdout=subprocess.DEVNULL))
    return max(archiver_mib, replay_mib) > 1.5 * LIMIT_MIB, f"the archiver reached {archiver_mib} MiB and replay {replay_mib} MiB, with GOMEMLIMIT={LIMIT_MIB}MiB"


run_script(check_memory)
