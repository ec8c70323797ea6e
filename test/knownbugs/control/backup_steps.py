"""Steps for the scripts that copy and restore data directories."""

import shutil
import time

from sheaf_cluster import CallError, create_line_topology, wait_until

NODES = [f"n{index}" for index in range(6)]
TILE_NODES, STATE_NODES = NODES[:3], NODES[3:]


def create_split_topology(tile_count=2):
    """Puts t0 on TILE_NODES, and the other tiles and the cluster state on STATE_NODES."""
    topology = create_line_topology(6, tile_count)
    for tile in topology["tiles"][1:]:
        tile["node"] = "n3"
    for index, node in enumerate(topology["nodes"]):
        node["backups"] = [f"n{index // 3 * 3 + (index + step) % 3}" for step in (1, 2)]
    return topology


def kill_nodes(cluster, nodes):
    for node in nodes:
        cluster.processes[node].kill()
    for node in nodes:
        cluster.kill_node(node)


def start_nodes(cluster, nodes):
    for node in nodes:
        cluster.start_node(node)
    time.sleep(4)


def copy_directories(cluster, nodes, backup_name):
    for node in nodes:
        shutil.copytree(cluster.directory / node, cluster.directory / backup_name / node)


def restore_directories(cluster, nodes, backup_name):
    for node in nodes:
        cluster.wipe_node(node)
        shutil.copytree(cluster.directory / backup_name / node, cluster.directory / node)


def remove_copy_markers(cluster, nodes):
    """Makes the copies as indistinguishable from their originals as block-level images are."""
    for node in nodes:
        (cluster.directory / node / "copy-marker").unlink()


def write_keys(cluster, prefix, key_count):
    for index in range(key_count):
        assert wait_until(lambda: cluster.write_value("n0", "t0", "depot0", f"{prefix}{index}", index), 20)


def check_keys(cluster, prefix, key_count):
    """Returns (has_bug, summary) for the keys of write_keys."""
    try:
        cells = cluster.call_method("n2", "ReadTile", tile="t0", strips=["depot0"]).get("cells", [])
    except CallError as error:
        return True, f"t0 cannot be read: {error}"
    kept_count = sum(cell["key"].startswith(prefix) for cell in cells)
    return kept_count != key_count, f"t0 has {kept_count} of {key_count} acknowledged writes"
