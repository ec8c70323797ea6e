#!/usr/bin/env python3
"""An apply removes an exclusive field just after the finalization, while the claims from before it have no route and may be retried (K255).

The apply must be refused with the time left, also once every node has restarted.

--control: the field is an ordinary one, so the apply must succeed.
Usage: route_changes_after_finalization.py SHEAF_BINARY FORMAT_6_BINARY [--control]"""
from cluster import ARGUMENTS, IS_CONTROL, Cluster, create_overlap, create_topology, create_triples, run_main


def create_generation(generation: int, has_field: bool) -> dict:
    tiles = [{"name": name, "node": "n0"} for name in ("east", "west")]
    topology = create_topology(create_triples(3), tiles, [create_overlap("east", "west", "track")], generation)
    topology["fields"] += [{"name": "holder", "type": "text", "exclusive": not IS_CONTROL}] * has_field
    return topology


def main() -> tuple[bool, str]:
    cluster = Cluster(create_generation(1, True), binary=ARGUMENTS[1]).bootstrap_nodes()
    cluster.upgrade_nodes(finalizes=True)

    def try_removal() -> str:
        path = cluster.save_topology(create_generation(2, False))
        return cluster.run_command("topology", "apply", path, "--delete-data", "--dry-run", must_succeed=False).stdout.strip()

    outputs = [try_removal()]
    cluster.kill_nodes(0, 1, 2)
    for index in range(3):
        cluster.start_node(index)
    cluster.wait_until_settled()
    outputs.append(try_removal())
    return any(("repeat the command in" in output) == IS_CONTROL for output in outputs), f"the applies printed {outputs}"


run_main(main)
