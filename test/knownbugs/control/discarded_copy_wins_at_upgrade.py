"""Usage: SCRIPT SHEAF_BINARY FORMAT_3_BINARY [--control]

Under stored format 3, a backup is restored, and t0 acknowledges 30 writes. The discarded history has more epochs and more writes,
has trimmed its log, and has excluded n2.
The cluster is then upgraded, with n1 on its copy from that history.
Expected: t0 keeps its writes, or reports 'another history'. The control gives n1 its copy from the restored backup."""

import os
import sys
import time

from backup_steps import NODES, check_keys, copy_directories, create_split_topology, kill_nodes, restore_directories, start_nodes, write_keys
from sheaf_cluster import Cluster, run_script


def check_upgrade(binary, is_control):
    with Cluster(os.path.abspath(sys.argv[2]), create_split_topology(), ["--disable-balancing"]) as cluster:
        kill_nodes(cluster, NODES)
        copy_directories(cluster, NODES, "restored")
        for _ in range(3):
            start_nodes(cluster, NODES)
            write_keys(cluster, "old", 60)
            kill_nodes(cluster, NODES)
        start_nodes(cluster, NODES)
        for _ in range(100):
            write_keys(cluster, "old" * 40, 20)
        kill_nodes(cluster, ["n2"])
        time.sleep(4)
        kill_nodes(cluster, [node for node in NODES if node != "n2"])
        copy_directories(cluster, ["n1"], "discarded")
        restore_directories(cluster, NODES, "restored")
        start_nodes(cluster, NODES)
        write_keys(cluster, "new", 30)
        cluster.wait_until_settled()
        kill_nodes(cluster, NODES)
        restore_directories(cluster, ["n1"], "restored" if is_control else "discarded")
        cluster.binary = binary
        start_nodes(cluster, NODES)
        if "another history" in cluster.run_command("status", "--wait", "--timeout", "15s")[1]:
            return False, "the copy is refused"
        return check_keys(cluster, "new", 30)


run_script(check_upgrade)
