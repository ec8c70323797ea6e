"""Usage: SCRIPT SHEAF_BINARY [--control]

One request writes a private and a shared cell at t0, between the copies of t0's machines and those of t1's.
Expected after the restore: t0 has both cells or neither. The control writes before the first copy."""

from backup_steps import NODES, STATE_NODES, copy_directories, create_split_topology, kill_nodes, restore_directories, start_nodes
from sheaf_cluster import Cluster, run_script


def check_restore(binary, is_control):
    with Cluster(binary, create_split_topology(), ["--disable-balancing"]) as cluster:
        writes = [{"strip": strip, "field": "position", "key": strip, "value": {"integer": 1}} for strip in ("depot0", "line")]
        for node in NODES:
            if node == (NODES if is_control else STATE_NODES)[0]:
                cluster.call_method("n0", "Write", tile="t0", writes=writes)
                cluster.wait_until_settled()
            cluster.stop_node(node)
            copy_directories(cluster, [node], "backup")
            cluster.start_node(node)
            cluster.wait_until_settled()
        kill_nodes(cluster, NODES)
        restore_directories(cluster, NODES, "backup")
        start_nodes(cluster, NODES)
        cluster.wait_until_settled()
        keys = [cell["key"] for cell in cluster.call_method("n0", "ReadTile", tile="t0").get("cells", [])]
        return len(keys) == 1, f"t0 has the keys {keys}"


run_script(check_restore)
