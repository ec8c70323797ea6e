"""Usage: SCRIPT SHEAF_BINARY [--control]

A cluster is restored to undo the removal of t0. The tile's machines start first, and acknowledge writes without a controller.
n3 then starts on its later directory, before the cluster state's other machines.
Expected: t0 keeps those writes. The control restores n3 too."""

import copy
import json
import time

from backup_steps import NODES, TILE_NODES, check_keys, copy_directories, create_split_topology, kill_nodes, restore_directories, start_nodes, write_keys
from sheaf_cluster import Cluster, run_script


def check_restore(binary, is_control):
    with Cluster(binary, create_split_topology(), ["--disable-balancing"]) as cluster:
        kill_nodes(cluster, NODES)
        copy_directories(cluster, NODES, "backup")
        start_nodes(cluster, NODES)
        cluster.wait_until_settled()
        topology = copy.deepcopy(cluster.topology)
        topology.update(generation=2, tiles=topology["tiles"][1:], overlaps=[])
        topology_path = cluster.directory / "without-t0.json"
        topology_path.write_text(json.dumps(topology))
        cluster.require_command("topology", "apply", "--delete-data", str(topology_path))
        kill_nodes(cluster, NODES)
        restore_directories(cluster, [node for node in NODES if is_control or node != "n3"], "backup")
        start_nodes(cluster, TILE_NODES)
        write_keys(cluster, "key", 10)
        start_nodes(cluster, ["n3"])
        # n3 withholds its cluster state for 5 s.
        time.sleep(10)
        start_nodes(cluster, ["n4", "n5"])
        cluster.run_command("status", "--wait", "--timeout", "10s")
        return check_keys(cluster, "key", 10)


run_script(check_restore)
