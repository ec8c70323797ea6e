"""A node refuses a topology with a million fields unparsed, but its copies of the request of 35 MiB exceed GOMEMLIMIT.

With --control the file has one more field.
"""

import json
import subprocess

from cluster import Cluster, build_topology, run_script

LIMIT_MIB, FIELD_COUNT = 128, 1_000_000


def check_memory(binary: str, is_control: bool) -> tuple[bool, str]:
    topology = build_topology()
    with Cluster(binary, topology, environment={"GOMEMLIMIT": f"{LIMIT_MIB}MiB", "GOMAXPROCS": "2"}) as cluster:
        fields = [{"name": f"f{index}", "type": "text"} for index in range(1 if is_control else FIELD_COUNT)]
        path = cluster.directory / "changed.json"
        path.write_text(json.dumps({**topology, "generation": 2, "fields": topology["fields"] + fields}))
        command = [binary, "topology", "apply", path, "--dry-run", "--timeout", "30s", "--address", cluster.addresses["n0"]]
        result = subprocess.run(command, capture_output=True, text=True, timeout=80, check=is_control)
        peak_mib = max(cluster.read_memory_mib(node, "VmHWM") for node in cluster.addresses)
    print(result.stderr[-300:])
    return peak_mib > LIMIT_MIB, f"the dry run exited with status {result.returncode}, and a node reached {peak_mib} MiB with GOMEMLIMIT={LIMIT_MIB}MiB"


run_script(check_memory)
