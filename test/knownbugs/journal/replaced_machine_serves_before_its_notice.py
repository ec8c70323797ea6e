#!/usr/bin/env python3
"""A machine of a large replaced cluster acknowledges writes between its start and its notice (P1).

A cluster has 3,000 machines, of which n0 to n5 have ever run. It is saved and killed, and restored on n6 to n8 with --replace.
A round of notices then takes 4.7 s. The replicas of tile b start just after one has passed their addresses.

--control: the cluster has 100 machines.
Usage: replaced_machine_serves_before_its_notice.py SHEAF_BINARY [--control]"""
import json, socket

from cluster import IS_CONTROL, Cluster, create_node, create_topology, create_triples, is_acknowledged, run_main, wait_until, write_values

MACHINE_COUNT = 100 if IS_CONTROL else 3000

def wait_for_notice(slot: int) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as listener:
        listener.bind(("127.0.0.1", 7000 + slot))
        listener.settimeout(30)
        listener.recv(100)

def main() -> tuple[bool, str]:
    nodes = create_triples(9)
    tiles = [{"name": "a", "node": "n0", "private_strips": ["yard"]}, {"name": "b", "node": "n3", "private_strips": ["depot"]}]
    earlier = Cluster(create_topology(nodes[:6], tiles)).bootstrap_nodes()
    snapshot = f"{earlier.directory}/snapshot"
    identity = json.loads(earlier.run_command("status", "--json").stdout)["identity"]
    # Each thousand nodes takes 2,000 ports.
    absent_nodes = [create_node(index, [0, 1], slot=10000 + 2000 * (index // 1000) + index % 1000) for index in range(9, MACHINE_COUNT + 3)]
    earlier.apply_topology(create_topology(nodes[:6] + absent_nodes, tiles, generation=2))
    earlier.run_command("snapshot", "save", snapshot)
    earlier.kill_nodes(*range(6))
    restored = Cluster(create_topology(nodes[6:], [tile | {"node": "n6"} for tile in tiles]))
    restored.command_node = 6
    restored.bootstrap_nodes().run_command("snapshot", "restore", snapshot, "--replace", identity)
    wait_for_notice(3)
    for index in range(3, 6): earlier.start_node(index)
    responses = []
    def has_verdict() -> bool:
        responses.append(write_values(3, "b", "depot", train=1))
        return is_acknowledged(responses[-1]) or "has replaced" in responses[-1].get("message", "")
    assert wait_until(has_verdict, 20), responses[-1]
    has_written = is_acknowledged(responses[-1])
    return has_written, f"the replaced cluster of {MACHINE_COUNT} machines has acknowledged {'a' if has_written else 'no'} write"

run_main(main)
