"""Overwrites fill a disk that has 30% free, because the checkpoint that would free their space does not fit.

With --control 80% is free.
"""

import random
import shutil
import subprocess

from cluster import CallError, Cluster, build_topology, build_write, run_script

KEY_COUNT, VALUE_BYTES, KEYS_PER_REQUEST = 8000, 10_000, 20


class SeparateDiskCluster(Cluster):
    def start_node(self, node: str, *flags: str) -> None:
        (self.directory / node).mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", self.directory / node], check=True)
        super().start_node(node, *flags)

    def kill_node(self, node: str) -> None:
        super().kill_node(node)
        subprocess.run(["umount", self.directory / node], check=True)


def check_writes(binary: str, is_control: bool) -> tuple[bool, str]:
    def build_writes(first: int) -> list[dict]:
        return [build_write("p0", f"key-{index}", random.randbytes(VALUE_BYTES // 2).hex()) for index in range(first, first + KEYS_PER_REQUEST)]

    free_share = 0.8 if is_control else 0.3
    with SeparateDiskCluster(binary, build_topology(), environment={"GOMEMLIMIT": "2GiB", "GOMAXPROCS": "2"}) as cluster:
        for first in range(0, KEY_COUNT, KEYS_PER_REQUEST):
            cluster.commit_writes("n0", "t0", build_writes(first))
        disk_bytes = int(max(shutil.disk_usage(cluster.directory / node).used for node in cluster.addresses) / (1 - free_share))
        for node in cluster.addresses:
            subprocess.run(["mount", "-o", f"remount,size={disk_bytes}", cluster.directory / node], check=True)
        summary = f"with {free_share:.0%} of {disk_bytes >> 20} MiB free, "
        for first in range(0, KEY_COUNT, KEYS_PER_REQUEST):
            try:
                cluster.call_method("n0", "Write", {"tile": "t0", "writes": build_writes(first)})
            except CallError:
                if any("the disk is full" in (cluster.directory / f"{node}.log").read_text() for node in cluster.addresses):
                    return True, summary + f"overwriting {first} of {KEY_COUNT} keys has filled it"
    return False, summary + "all keys were overwritten"


run_script(check_writes)
