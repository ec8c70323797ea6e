"""An apply that adds a strip to all 60,000 overlaps of a tile's backups stops that tile until one of them has decoded those overlaps.

n3 owns only t0, whose backups n0 and n1 hold all 3,000 tiles. With --control its backups are n4 and n5, which hold no other.
"""

import json
import subprocess
import time

from cluster import CallError, Cluster, SetupError, build_node, build_write, run_script

TILE_COUNT, MAX_PAUSE_S = 3000, 0.5


def check_writes(binary: str, is_control: bool) -> tuple[bool, str]:
    topology = json.loads(subprocess.check_output([binary, "topology", "generate", "--tiles", str(TILE_COUNT), "--nodes", "3", "--machines", "3"]))
    topology["nodes"] = [{**build_node(index), "backups": [f"n{index // 3 * 3 + (index + step) % 3}" for step in (1, 2)]} for index in range(6)]
    if not is_control:
        topology["nodes"][3]["backups"] = ["n0", "n1"]
    topology["tiles"][0]["node"] = "n3"
    with Cluster(binary, topology, ["--disable-balancing"], {"GOMEMLIMIT": "2GiB", "GOMAXPROCS": "2"}) as cluster:
        topology["generation"] += 1
        for index, overlap in enumerate(topology["overlaps"]):
            overlap["strips"].append({"name": f"added-{index}"})
        path = cluster.directory / "changed.json"
        path.write_text(json.dumps(topology))
        failure_count, pause_s, acknowledged_time = 0, 0.0, time.monotonic()
        with subprocess.Popen([binary, "topology", "apply", path, "--address", cluster.addresses["n3"]], stdout=subprocess.DEVNULL) as process:
            while process.poll() is None:
                try:
                    cluster.call_method("n3", "Write", {"tile": "t0", "writes": [build_write("depot-t0", "key", 1)]})
                    pause_s, acknowledged_time = max(pause_s, time.monotonic() - acknowledged_time), time.monotonic()
                except CallError:
                    failure_count += 1
                time.sleep(0.02)
        if process.returncode != 0:
            raise SetupError(f"apply exited with status {process.returncode}")
    return failure_count > 0 or pause_s > MAX_PAUSE_S, f"t0 acknowledged no write for {pause_s:.1f} s, and {failure_count} writes failed"


run_script(check_writes)
