"""C2: 'sheaf get --require-agreed' exits 0 with an empty private strip from a replica that lacks an acknowledged write.

usage: python3 require_agreed_accepts_stale_empty_strip.py SHEAF_BINARY [--control]

Backup n2 is down during the strip's first write, and is later the only node that runs. The control reads the key instead of the strip.
"""

import subprocess

import time
from common import ARGUMENTS, Cluster, IS_CONTROL, build_topology, call_method, create_put, run_script, wait_until, write_cells


def check_exit_status(directory):
    binary = ARGUMENTS[0]
    cluster = Cluster(binary, directory, build_topology(3, [0, 1], [(0, 1, ["s0"])]))
    write_cells(8000, "t0", [create_put("s0", "signal", 1)])
    time.sleep(1)
    cluster.kill_node(2)
    write_cells(8000, "t0", [create_put("p0", "train-7", 1)])
    cluster.kill_node(0)
    cluster.kill_node(1)
    cluster.start_node(2)
    wait_until(lambda: call_method(8002, "ReadOverlap", tile="t0", overlap="o0", allowStale=True), 20, "a stale read")
    key = ["position", "train-7"] if IS_CONTROL else []
    result = subprocess.run([binary, "get", "t0", "p0", *key, "--allow-stale", "--require-agreed", "--json", "--address", "127.0.0.1:8002"], capture_output=True, text=True, timeout=30)
    return result.returncode == 0, f"the tile has no owner, and 'sheaf get --require-agreed' exits {result.returncode} with {result.stdout.strip()}"


run_script(check_exit_status)
