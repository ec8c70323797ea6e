#!/usr/bin/env python3
"""The memory limits of the nodes of one `sheaf machine` exceed the cgroup that they share.

The cgroup's files are mocked in the script's mount namespace. With --control, the machine has one node.
"""

import os
import re
import subprocess
from pathlib import Path

from cluster import Cluster, SetupError, build_topology, run_script, wait_until

CGROUP_LIMIT_BYTES = 1 << 30


def mock_cgroup_limit() -> None:
    cgroup_paths = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
    for line in Path("/proc/self/mounts").read_text().splitlines():
        mount_point, file_system, options = line.split()[1:4]
        if file_system == "cgroup2" or file_system == "cgroup" and "memory" in options.split(","):
            subprocess.run(["mount", "-t", "tmpfs", "tmpfs", mount_point], check=True)
            directory = Path(mount_point + cgroup_paths["" if file_system == "cgroup2" else "memory"])
            directory.mkdir(parents=True, exist_ok=True)
            for name, prefix in {"memory.max": "", "memory.limit_in_bytes": "", "memory.stat": "hierarchical_memory_limit "}.items():
                (directory / name).write_text(f"{prefix}{CGROUP_LIMIT_BYTES}\n")


def read_memory_limit(cluster: Cluster, node: str) -> float:
    wait_until(lambda: cluster.send_request(node, "GET", "/metrics")[0].status == 200, 30, f"the metrics of {node}")
    return float(re.search(rb"^go_gc_gomemlimit_bytes (\S+)", cluster.send_request(node, "GET", "/metrics")[1], re.MULTILINE)[1])


def check(binary: str, is_control: bool) -> tuple[bool, str]:
    os.environ.pop("GOMEMLIMIT", None)
    mock_cgroup_limit()
    topology = build_topology(6)
    for node in topology["nodes"]:
        del node["backups"]
    for node in [] if is_control else topology["nodes"][3:]:
        node["machine"] = "m0"
    names = [node["name"] for node in topology["nodes"] if node["machine"] == "m0"]
    cluster = Cluster(binary, topology)
    cluster.environment["XDG_STATE_HOME"] = str(cluster.directory / "state")
    command = [binary, "machine", "--topology", cluster.topology_path, "--name", "m0", "--data-dir", cluster.directory / "m0", "--bootstrap"]
    supervisor = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env=cluster.environment)
    try:
        limits = [read_memory_limit(cluster, name) for name in names]
    finally:
        supervisor.terminate()
        supervisor.wait()
        cluster.__exit__()
    if max(limits) > CGROUP_LIMIT_BYTES:
        raise SetupError(f"the limits are {limits}, so a node did not read the mocked cgroup")
    summary = f"{len(limits)} nodes in a cgroup of {CGROUP_LIMIT_BYTES >> 20} MiB have limits of {sum(limits) / 2**20:.0f} MiB together"
    return sum(limits) > CGROUP_LIMIT_BYTES, summary


run_script(check)
