#!/usr/bin/env python3
"""A cluster that was never upgraded refuses to remove an exclusive field because of "the finalization of the upgrade" (K621's fix).

FindFinalizationTime takes the oldest entry of a full audit trail for a finalization. Route changes are therefore refused whenever the last
1,000 entries span less than 10 minutes, also at a controller that has run since the cluster's creation at version 7.

--control: only 10 commands precede the apply.
Usage: full_audit_trail_refuses_route_change.py SHEAF_BINARY [--control]"""
from cluster import IS_CONTROL, Cluster, create_overlap, create_topology, create_triples, run_main

COMMAND_COUNT = 10 if IS_CONTROL else 1005


def create_generation(generation: int, has_field: bool) -> dict:
    tiles = [{"name": name, "node": "n0"} for name in ("east", "west")]
    topology = create_topology(create_triples(3), tiles, [create_overlap("east", "west", "track")], generation)
    topology["fields"] += [{"name": "holder", "type": "text", "exclusive": True}] * has_field
    return topology


def main() -> tuple[bool, str]:
    cluster = Cluster(create_generation(1, True)).bootstrap_nodes()
    for _ in range(COMMAND_COUNT): cluster.run_command("cluster", "reset-claims")
    result = cluster.apply_topology(create_generation(2, False), "--delete-data", "--dry-run", must_succeed=False)
    assert result.returncode == 0 or "finalization of the upgrade" in result.stdout, result.stdout
    return result.returncode != 0, f"the apply prints {result.stdout.strip().splitlines()[-1]!r}"


run_main(main, timeout_s=400)
