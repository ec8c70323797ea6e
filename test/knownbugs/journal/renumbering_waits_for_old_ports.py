#!/usr/bin/env python3
"""At cluster version 5, a stopped cluster that gets new ports on its hosts waits while another program holds the old peer ports.

--control: the upgrade is finalized.
Usage: renumbering_waits_for_old_ports.py SHEAF_BINARY FORMAT_5_BINARY [--control]"""
import socket

from cluster import ARGUMENTS, IS_CONTROL, Cluster, create_node, create_topology, describe_response, is_acknowledged, run_main, wait_until, write_values

NODE_COUNT, SLOT_OFFSET = 3, 10


def create_generation(generation: int, slot_offset: int) -> dict:
    nodes = [create_node(index, slot=index + slot_offset) for index in range(NODE_COUNT)]
    return create_topology(nodes, [{"name": "east", "node": "n0", "private_strips": ["yard"]}], generation=generation)


def main() -> tuple[bool, str]:
    cluster = Cluster(create_generation(1, 0), binary=ARGUMENTS[1]).bootstrap_nodes()
    cluster.upgrade_nodes(finalizes=IS_CONTROL)
    cluster.stop_nodes(*range(NODE_COUNT))
    sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(NODE_COUNT)]
    for index, peer_socket in enumerate(sockets):
        peer_socket.bind(("127.0.0.1", 7000 + index))
    path = cluster.save_topology(create_generation(2, SLOT_OFFSET))
    for index in range(NODE_COUNT):
        cluster.start_node(index, path=path)
    is_served = wait_until(lambda: is_acknowledged(write_values(SLOT_OFFSET, "east", "yard", train=1)), 20)
    assert all(process.poll() is None for process in cluster.nodes.values()), f"a node has exited: {cluster.read_log(0)[-300:]}"
    return not is_served, f"a write at the new address gives {describe_response(write_values(SLOT_OFFSET, 'east', 'yard', train=2))}"


run_main(main)
