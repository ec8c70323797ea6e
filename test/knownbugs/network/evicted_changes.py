"""A tile whose changes only some of its replicas retain."""
import os
import signal
import time

from network_cluster import Cluster, build_topology, build_write, wait_until
from common.streams import read_messages

REQUEST_COUNT = 200


def start_cluster(limited_nodes: list[int]) -> Cluster:
    """n0 owns the tile. limited_nodes have a small --change-retention-bytes, like nodes that are short of memory."""
    topology = build_topology(3, {"east": 0}, {})
    topology["tiles"][0]["private_strips"] = ["depot"]
    cluster = Cluster(topology, ["--failure-timeout", "3s"])
    for node in limited_nodes:
        cluster.stop_node(node, signal.SIGTERM)
        cluster.start_node(node, "--change-retention-bytes", "1000000")
    assert wait_until(lambda: cluster.call_method(0, "ReadTile", {"Sheaf-Forward": "never"}, tile="east") is not None, 30), "n0 does not own the tile"
    return cluster


def write_changes(cluster: Cluster, port: int) -> dict[str, str]:
    """Returns the cursors from before the writes."""
    cursors = {"east": read_changes(port, {})[0]}
    for _ in range(REQUEST_COUNT):
        cluster.write_cells(0, "east", [build_write("depot", "key", os.urandom(20_000).hex())])
        time.sleep(0.02)
    time.sleep(3)
    return cursors


def read_changes(port: int, cursors: dict[str, str]) -> tuple[str, int]:
    """Returns the cursor at which the stream has caught up and the number of changes, or ("", 0) after out_of_range."""
    change_count = 0
    for message in read_messages(port, "ChangeService/StreamChanges", tiles=["east"], cursors=cursors):
        if "error" in message:
            assert message["error"]["code"] == "out_of_range", message
            return "", 0
        for part in message.get("tiles", []):
            change_count += len(part.get("changes", []))
            if part.get("caughtUp"):
                return part["cursor"], change_count
    raise AssertionError("the stream has ended without an error")
