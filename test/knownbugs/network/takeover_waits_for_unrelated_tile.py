#!/usr/bin/env python3
"""After the deciding tile has left a strip, its successor grants no claim while another tile of the strip is out of reach.

The tiles a - b - c - d share a strip, and the datagrams of the machines of d are dropped. An apply takes a off the strip.

--distant-holder: the order is a - d - c - b, and the machines of d reach all but the owner of c. d gets the cells of a, and
b waits for them (internal/core/tile/claim_takeover.go). The status must name that wait.
--control: a stays on the strip.
Usage: takeover_waits_for_unrelated_tile.py SHEAF_BINARY [--distant-holder] [--control]"""
import itertools
import sys
import time

from network_cluster import IS_CONTROL, Cluster, build_topology, build_write, run_script, wait_until

CLAIM_TIMEOUT_S = 15
HAS_DISTANT_HOLDER = "--distant-holder" in sys.argv


def check_claims() -> tuple[bool, str]:
    order = "adcb" if HAS_DISTANT_HOLDER else "abcd"
    overlaps = {f"{first}-{second}": (first, second, ["border", "line"] if first == "a" else ["line"]) for first, second in zip(order, order[1:])}
    topology = build_topology(6, {"a": 3, "b": 5, "c": 4, "d": 0}, overlaps, [{"name": "note", "type": "text", "exclusive": True}], group_size=3)
    cluster, key_indexes = Cluster(topology, has_proxy=True), itertools.count()

    def claim_key() -> dict:
        return cluster.call_method(4, "Write", tile="b", writes=[{**build_write("line", f"block-{next(key_indexes)}", "train-7"), "precondition": {}}])

    # The cut covers the backups of d too, so that a failover on a busy host does not bypass it.
    cluster.set_links(range(3), [4] if HAS_DISTANT_HOLDER else range(3, 6), loss_percent=100)
    time.sleep(2)
    assert wait_until(claim_key, CLAIM_TIMEOUT_S), "a claim fails before the apply"
    if not IS_CONTROL:
        topology["generation"] = 2
        topology["overlaps"][0]["strips"].pop()
        cluster.save_topology()
        cluster.run_command("topology", "apply", cluster.topology_path, "--delete-data", "--timeout", "30s", node=4)
    is_granted = wait_until(claim_key, CLAIM_TIMEOUT_S, 0.5)
    if not is_granted and HAS_DISTANT_HOLDER:
        status = cluster.run_command("status", node=4, is_checked=False).stdout
        assert 'deciding tile of strip "line"' in status, status
    return not is_granted, "b grants claims" if is_granted else f"b has refused every claim for {CLAIM_TIMEOUT_S} s"


run_script(check_claims)
