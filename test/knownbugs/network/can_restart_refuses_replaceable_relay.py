#!/usr/bin/env python3
"""While the link s0-s1 is cut, --can-restart refuses an undrained relay, although the other machine of s2 could take over (C6).

--control: no link is cut.
Usage: can_restart_refuses_replaceable_relay.py SHEAF_BINARY [--control]"""
import time

from network_cluster import IS_CONTROL, Cluster, build_topology, run_script, wait_until


def check_restart_advice() -> tuple[bool, str]:
    topology = build_topology(6, {f"t{index}": index for index in range(6)}, {})
    for index, node in enumerate(topology["nodes"]):
        node.update(site=f"s{index // 2}", backups=[f"n{(index + step) % 6}" for step in (2, 4)])
    cluster = Cluster(topology, has_proxy=True)
    assert wait_until(cluster.is_redundant, 40), "the cluster is not redundant"
    if not IS_CONTROL:
        cluster.set_links((0, 1), (2, 3), loss_percent=100)
    time.sleep(8)
    for machine in ("m4", "m5"):
        result = cluster.run_command("status", "--wait", "--timeout", "10s", "--can-restart", machine, node=4, is_checked=False)
        if result.returncode != 0:
            assert "only through node" in result.stdout + result.stderr, f"{machine} is refused for another cause: {result.stderr}"
            return True, f"--can-restart refuses the relay {machine}"
    return False, "--can-restart approves m4 and m5"


run_script(check_restart_advice)
