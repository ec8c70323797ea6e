"""A dry run of a well-typed topology with an overlap of five million empty strips is parsed whole, beyond GOMEMLIMIT.

With --control the overlap has one valid strip.
"""

import json
import subprocess

from cluster import Cluster, build_topology, run_script

LIMIT_MIB, STRIP_COUNT = 128, 5_000_000


def check_memory(binary: str, is_control: bool) -> tuple[bool, str]:
    topology = build_topology()
    with Cluster(binary, topology, environment={"GOMEMLIMIT": f"{LIMIT_MIB}MiB", "GOMAXPROCS": "2"}) as cluster:
        strips = [{"name": "added"}] if is_control else [{}] * STRIP_COUNT
        overlap = {"name": "added", "tiles": [tile["name"] for tile in topology["tiles"][:2]], "strips": strips}
        path = cluster.directory / "changed.json"
        path.write_text(json.dumps({**topology, "generation": 2, "overlaps": topology["overlaps"] + [overlap]}))
        command = [binary, "topology", "apply", path, "--dry-run", "--timeout", "30s", "--address", cluster.addresses["n0"]]
        result = subprocess.run(command, capture_output=True, text=True, timeout=80, check=is_control)
        peak_mib = max(cluster.read_memory_mib(node, "VmHWM") for node in cluster.addresses)
    print(result.stderr[-300:])
    return peak_mib > 1.5 * LIMIT_MIB, f"the dry run exited with status {result.returncode}, and a node reached {peak_mib} MiB with GOMEMLIMIT={LIMIT_MIB}MiB"


run_script(check_memory)
