"""Usage: SCRIPT SHEAF_BINARY [--control]

The whole cluster stops, and t0's machines are copied. In the next run both tiles acknowledge a write, and the power fails before the
cluster state's machines have started, so no controller records the restart.
Expected: 'snapshot convert' refuses t0's copies beside the later directories of t1. The control starts every machine."""

from backup_steps import TILE_NODES, copy_directories, kill_nodes, restore_directories, start_nodes, write_keys
from sheaf_cluster import Cluster, create_line_topology, run_script, wait_until

NODES = [f"n{index}" for index in range(9)]


def check_conversion(binary: str, is_control: bool) -> tuple[bool, str]:
    topology = create_line_topology(len(NODES), 2)
    topology["tiles"][1]["node"] = "n3"
    for index, node in enumerate(topology["nodes"]):
        node["backups"] = [f"n{index // 3 * 3 + (index + step) % 3}" for step in (1, 2)]
    with Cluster(binary, topology, ["--disable-balancing"]) as cluster:
        kill_nodes(cluster, NODES)
        copy_directories(cluster, TILE_NODES, "backup")
        started_nodes = NODES if is_control else NODES[:6]
        start_nodes(cluster, started_nodes)
        write_keys(cluster, "later", 1)
        assert wait_until(lambda: cluster.write_value("n3", "t1", "depot1", "later", 1), 20)
        kill_nodes(cluster, started_nodes)
        restore_directories(cluster, TILE_NODES, "backup")
        arguments = ["--topology", cluster.topology_path, "--output", cluster.directory / "snapshot", *(cluster.directory / node for node in NODES)]
        status, _ = cluster.run_command("snapshot", "convert", *arguments, node=None)
        return status == 0, f"convert exited with {status}, and the directories have the later write of t1, but not that of t0"


run_script(check_conversion)
