"""Usage: SCRIPT SHEAF_BINARY [--control]

A producer whose clock is an hour ahead writes 1 at t0, and t1 overwrites it with 2. t0 loses all replicas and is recreated.
Expected: the producer's retry does not commit again (W5). The control has a correct clock."""

import time

from backup_steps import TILE_NODES, create_split_topology, kill_nodes
from sheaf_cluster import CallError, Cluster, run_script, wait_until


def read_values(cluster, node, tile):
    return [int(cell["value"]["integer"]) for cell in cluster.call_method(node, "ReadTile", tile=tile, strips=["line"]).get("cells", [])]


def send_write(cluster, request):
    """Returns whether the answer is final."""
    try:
        cluster.call_method("n0", "Write", **request)
    except CallError as error:
        return error.code == "out_of_range"
    return True


def check_retry(binary, is_control):
    with Cluster(binary, create_split_topology(), ["--disable-balancing"]) as cluster:
        issue_time = int(time.time() * 1000) + (0 if is_control else 3_600_000)
        request = {"tile": "t0", "producerId": f"@{issue_time}:gateway", "sequence": 1,
                   "writes": [{"strip": "line", "field": "position", "key": "key", "value": {"integer": 1}}]}
        assert wait_until(lambda: send_write(cluster, request), 30)
        assert wait_until(lambda: read_values(cluster, "n3", "t1") == [1], 30)
        assert wait_until(lambda: cluster.write_value("n3", "t1", "line", "key", 2), 30)
        kill_nodes(cluster, TILE_NODES)
        for node in TILE_NODES:
            cluster.wipe_node(node)
            cluster.start_node(node, "--recreate-lost-logs")
        assert wait_until(lambda: read_values(cluster, "n0", "t0") == [2], 60)
        assert wait_until(lambda: send_write(cluster, request), 30)
        values = []
        assert wait_until(lambda: values.extend(read_values(cluster, "n0", "t0")) or values, 30)
        return values != [2], f"t0 has {values} after the retry"


run_script(check_retry)
