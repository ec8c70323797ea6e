"""An apply that changes a large tile loads a second copy of it beyond GOMEMLIMIT, and its writes fail.

Every node has 256 MiB, and t0 has 800,000 keys. The apply changes a field's residual_unit, or with --control only a label.
"""

import json
import subprocess
import time

from cluster import CallError, Cluster, SetupError, build_topology, build_write, run_script

LIMIT_MIB, KEY_COUNT, CELLS_PER_REQUEST = 256, 800_000, 5000


def check_memory(binary, is_control):
    topology = build_topology()
    with Cluster(binary, topology, environment={"GOMEMLIMIT": f"{LIMIT_MIB}MiB", "GOMAXPROCS": "2"}) as cluster:
        for first in range(0, KEY_COUNT, CELLS_PER_REQUEST):
            cluster.commit_writes("n0", "t0", [build_write("p0", f"key-{index}", 1) for index in range(first, first + CELLS_PER_REQUEST)])
        time.sleep(5)
        cluster.wait_until_redundant()
        topology["generation"], topology["tiles"][0]["labels"] = 2, {"note": "changed"}
        if not is_control:
            topology["fields"][0]["residual_unit"] = 100
        path = cluster.directory / "changed.json"
        path.write_text(json.dumps(topology))
        peak_mib, failure_count, deadline = 0, 0, time.monotonic() + 8
        with subprocess.Popen([binary, "topology", "apply", path, "--address", cluster.addresses["n2"]]) as process:
            while process.poll() is None or time.monotonic() < deadline:
                try:
                    cluster.call_method("n0", "Write", {"tile": "t0", "writes": [build_write("p0", "key-0", 2)]})
                except CallError:
                    failure_count += 1
                peak_mib = max(peak_mib, cluster.read_memory_mib("n0", "RssAnon"))
                time.sleep(0.02)
        if process.returncode != 0:
            raise SetupError(f"apply exited with status {process.returncode}")
    return peak_mib > 1.1 * LIMIT_MIB or failure_count > 0, f"{failure_count} writes failed, and the owner reached {peak_mib} MiB of anonymous memory with GOMEMLIMIT={LIMIT_MIB}MiB"


run_script(check_memory)
