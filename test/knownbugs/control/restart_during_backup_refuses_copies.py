"""Usage: SCRIPT SHEAF_BINARY [--control]

The whole cluster restarts between the copies of the cluster state's machines and those of t0's. At the restore the latter start 4 s late.
Expected: t0 has its keys. The control copies all machines before that restart."""

from backup_steps import NODES, STATE_NODES, TILE_NODES, check_keys, copy_directories, create_split_topology, kill_nodes, restore_directories, start_nodes, write_keys
from sheaf_cluster import Cluster, run_script


def check_restore(binary, is_control):
    with Cluster(binary, create_split_topology(), ["--disable-balancing"]) as cluster:
        write_keys(cluster, "key", 10)
        kill_nodes(cluster, NODES)
        copy_directories(cluster, NODES if is_control else STATE_NODES, "backup")
        start_nodes(cluster, NODES)
        cluster.wait_until_settled()
        kill_nodes(cluster, NODES)
        copy_directories(cluster, [] if is_control else TILE_NODES, "backup")
        restore_directories(cluster, NODES, "backup")
        start_nodes(cluster, STATE_NODES)
        start_nodes(cluster, TILE_NODES)
        cluster.run_command("status", "--wait", "--timeout", "10s")
        return check_keys(cluster, "key", 10)


run_script(check_restore)
