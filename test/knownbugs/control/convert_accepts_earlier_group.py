"""Usage: SCRIPT SHEAF_BINARY [FORMAT_6_BINARY] [--control]

The three machines of t0 are stopped, copied and started again while the controller runs on. t0 then acknowledges a write.
Expected: 'snapshot convert' refuses those copies beside the later directories of the other machines. The control writes nothing.
With FORMAT_6_BINARY, that release runs the cluster."""

import sys

from backup_steps import NODES, TILE_NODES
from backup_steps import copy_directories, create_split_topology, kill_nodes, restore_directories, start_nodes, write_keys
from sheaf_cluster import Cluster, run_script


def check_conversion(binary: str, is_control: bool) -> tuple[bool, str]:
    node_binary = next((argument for argument in sys.argv[2:] if not argument.startswith("--")), binary)
    with Cluster(node_binary, create_split_topology(), ["--disable-balancing"]) as cluster:
        kill_nodes(cluster, TILE_NODES)
        copy_directories(cluster, TILE_NODES, "backup")
        start_nodes(cluster, TILE_NODES)
        key_count = 0 if is_control else 1
        write_keys(cluster, "later", key_count)
        kill_nodes(cluster, NODES)
        restore_directories(cluster, TILE_NODES, "backup")
        arguments = ["--topology", cluster.topology_path, "--output", cluster.directory / "snapshot", *(cluster.directory / node for node in NODES)]
        cluster.binary = binary
        status, _ = cluster.run_command("snapshot", "convert", *arguments, node=None)
        return status == 0 and key_count > 0, f"convert exited with {status}, and the directories lack {key_count} acknowledged writes"


run_script(check_conversion)
