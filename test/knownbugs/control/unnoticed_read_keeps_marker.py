"""Usage: SCRIPT SHEAF_BINARY [--control]

The paused n0 is copied with O_NOATIME, acknowledges writes while n2 is down, and crashes within the lifetime of its marker.
The copy then overwrites its files, and n1 returns empty.
Expected: t0 has the writes, or waits for an acceptance. The control's copy leaves an access time."""

import os
import signal
import time

from backup_steps import check_keys, kill_nodes, start_nodes, write_keys
from sheaf_cluster import Cluster, create_line_topology, run_script

KEY_COUNT = 5


def check_restore(binary: str, is_control: bool) -> tuple[bool, str]:
    with Cluster(binary, create_line_topology(3, 2), ["--disable-balancing"]) as cluster:
        directory = cluster.directory / "n0"
        # This read makes the node begin a new lifetime.
        (directory / "copy-marker").read_bytes()
        time.sleep(0.5)
        cluster.processes["n0"].send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        contents = {}
        for path in directory.iterdir():
            with open(os.open(path, os.O_RDONLY | (0 if is_control else os.O_NOATIME)), "rb") as file:
                contents[path] = file.read()
        cluster.processes["n0"].send_signal(signal.SIGCONT)
        cluster.wait_until_settled()
        kill_nodes(cluster, ["n2"])
        write_keys(cluster, "later", KEY_COUNT)
        kill_nodes(cluster, ["n0", "n1"])
        cluster.wipe_node("n1")
        for path in set(directory.iterdir()) - set(contents):
            path.unlink()
        for path, content in contents.items():
            path.write_bytes(content)
        start_nodes(cluster, ["n0", "n1", "n2"])
        has_bug, summary = check_keys(cluster, "later", KEY_COUNT)
        if "cannot be read" in summary:
            assert "lost its disk" in summary or "lost their disks" in summary, summary
            return False, summary
        return has_bug, summary


run_script(check_restore)
