#!/usr/bin/env python3
"""After a recreated log and reset-claims, a key's fencing token is below an earlier one (P16, F1).

A client whose clock is 1 min ahead claims a key, so the token is its producer's time (computeMinClaimTimestamp). The deciding tile's log is
lost and recreated. The next token follows the node's clock alone, so a resource that fences by tokens accepts the former holder and rejects the new one.

--control: the client's clock is correct.
Usage: token_falls_after_reset.py SHEAF_BINARY [--control]"""
import time

from cluster import IS_CONTROL, Cluster, call_method, create_topology, create_triples, is_acknowledged, run_main


def claim_block(**options: object) -> int:
    write = {"strip": "yard", "field": "position", "key": "block", "value": {"integer": 1}, "precondition": {}}
    assert is_acknowledged(response := call_method(3, "Write", tile="a", writes=[write], **options)), response
    return int(response["results"][0]["version"]["timestamp"])


def main() -> tuple[bool, str]:
    topology = create_topology(create_triples(6), [{"name": "a", "node": "n3", "private_strips": ["yard"]}])
    topology["fields"][0]["exclusive"] = True
    cluster = Cluster(topology, "--disable-balancing").bootstrap_nodes()
    first = claim_block(producerId=f"@{int(time.time() * 1000) + (0 if IS_CONTROL else 60_000)}:dispatcher", sequence=1)
    cluster.kill_nodes(3, 4, 5)
    for index in (3, 4, 5): cluster.wipe_node(index)
    for index in (3, 4, 5): cluster.start_node(index, "--recreate-lost-logs")
    cluster.wait_until_settled()
    cluster.run_command("cluster", "reset-claims")
    second = claim_block()
    return second <= first, f"the token after reset-claims differs from the earlier one by {(second - first) / 1e6:+.1f} s"

run_main(main)
