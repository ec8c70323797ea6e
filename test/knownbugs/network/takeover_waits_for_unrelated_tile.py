#!/usr/bin/env python3
"""After the deciding tile has left a strip, no claim is granted while any other tile of the strip is out of reach.

The tiles a - b - c - d share a strip, and the datagrams of the machines of d are dropped. An apply takes a off the strip.
b has all cells of a, but waits for a view of every member (internal/core/tile/claim_takeover.go).

--control: a stays on the strip.
Usage: takeover_waits_for_unrelated_tile.py SHEAF_BINARY [--control]"""
import itertools
import time

from network_cluster import IS_CONTROL, Cluster, build_topology, build_write, run_script, wait_until

CLAIM_TIMEOUT_S = 15


def check_claims() -> tuple[bool, str]:
    overlaps = {"a-b": ("a", "b", ["border", "line"]), "b-c": ("b", "c", ["line"]), "c-d": ("c", "d", ["line"])}
    topology = build_topology(6, {"a": 3, "b": 4, "c": 5, "d": 0}, overlaps, [{"name": "note", "type": "text", "exclusive": True}], group_size=3)
    cluster, key_indexes = Cluster(topology, has_proxy=True), itertools.count()

    def claim_key() -> dict:
        return cluster.call_method(4, "Write", tile="b", writes=[{**build_write("line", f"block-{next(key_indexes)}", "train-7"), "precondition": {}}])

    # The cut covers the backups too, so that a failover on a busy host does not bypass it.
    cluster.set_links(range(3), range(3, 6), loss_percent=100)
    time.sleep(2)
    assert wait_until(claim_key, CLAIM_TIMEOUT_S), "a claim fails before the apply"
    if not IS_CONTROL:
        topology["generation"] = 2
        topology["overlaps"][0]["strips"].pop()
        cluster.save_topology()
        cluster.run_command("topology", "apply", cluster.topology_path, "--delete-data", "--timeout", "30s", node=4)
    is_granted = wait_until(claim_key, CLAIM_TIMEOUT_S, 0.5)
    return not is_granted, "b grants claims" if is_granted else f"b has refused every claim for {CLAIM_TIMEOUT_S} s"


run_script(check_claims)
