"""O10: a node whose disk cannot hold a copied log waits for space until it is restarted, although the move has been abandoned.

n3 has a disk of 200 MiB, and owns the tile "small". The tile "big", with a log of 270 MB, is moved to n3.
With --control, the disk has 1,000 MiB.
"""

import base64
import os
import subprocess

from sheaf_cluster import Cluster, SetupError, create_node, create_topology, run_script, wait_until

DISK_MIB = 200


def generate_text(byte_count):
    return base64.b64encode(os.urandom(byte_count)).decode()


def check_recovery(binary, is_control):
    nodes = [create_node(0, backups=["n1", "n2"]), create_node(1), create_node(2), create_node(3)]
    tiles = [{"name": "big", "node": "n0", "private_strips": ["p"]}, {"name": "small", "node": "n3", "pinned": True, "private_strips": ["q"]}]
    with Cluster(binary, create_topology(nodes, tiles, []), starts_nodes=False) as cluster:
        path = cluster.directory / "n3"
        path.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={1000 if is_control else DISK_MIB}m,mode=700", "none", path], check=True)
        for node in nodes:
            cluster.start_node(node["name"], "--bootstrap")
        cluster.wait_until_settled()
        for index in range(4000):
            wait_until(lambda: cluster.write_value("n0", "big", "p", f"k{index}", generate_text(45_000)), 10)
        cluster.wait_until_settled()
        move = cluster.start_command("cluster", "move-tile", "big", "n3")
        if not wait_until(lambda: move.poll() == 0 or "dropping a released replica" in cluster.read_log("n3"), 150):
            raise SetupError("the move neither completed nor was abandoned")
        move.kill()
        wait_until(lambda: cluster.get_routes()["small"].get("owner") == "n3", 60)
        owner = cluster.get_routes()["small"].get("owner")
        return owner != "n3", f"{owner} owns the tile that is pinned to n3, up to 60 s after the end of the move"


run_script(check_recovery)
