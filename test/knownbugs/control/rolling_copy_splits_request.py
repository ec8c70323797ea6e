"""Usage: SCRIPT SHEAF_BINARY [--image] [--control]

One request writes a private and a shared cell at t0, between the copies of t0's machines and those of t1 and t2. After the
restore, the two groups of machines run in turn, so t0 never hears from t1.
Expected: t0 has the private cell, or serves nothing, if t1 and t2 agree on the shared one. The control writes before the first copy.
With --image the copies are like block-level images."""

import sys

from backup_steps import NODES, STATE_NODES, TILE_NODES
from backup_steps import copy_directories, create_split_topology, kill_nodes, remove_copy_markers, restore_directories, start_nodes
from sheaf_cluster import CallError, Cluster, run_script

# The machines of the cluster state are down while t0's run.
COPY_WAIT_REASON = "a replica has lost its disk, so the controller must confirm"


def check_restore(binary, is_control):
    with Cluster(binary, create_split_topology(3), ["--disable-balancing"]) as cluster:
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
        remove_copy_markers(cluster, NODES if "--image" in sys.argv else [])
        start_nodes(cluster, TILE_NODES)
        try:
            private_cells = cluster.call_method("n0", "ReadTile", tile="t0", strips=["depot0"]).get("cells", [])
        except CallError as error:
            assert "unavailable" in str(error) and COPY_WAIT_REASON in str(error), error
            return False, f"t0 waits: {error}"
        kill_nodes(cluster, TILE_NODES)
        start_nodes(cluster, STATE_NODES)
        overlap = cluster.call_method("n3", "ReadOverlap", tile="t1", overlap="o1")
        has_agreed_part = "AGREED" in str(overlap) and bool(overlap.get("cells"))
        return has_agreed_part and not private_cells, f"t0 has {len(private_cells)} private cells, and t1 returns {overlap}"


run_script(check_restore)
