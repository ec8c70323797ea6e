#!/usr/bin/env python3
"""A node that crashes and restarts at once is taken for one behind a firewall, so the other sites relay their calls to it (sites.md).

--control: the node stays down for longer than a check waits for its datagrams.
Usage: restart_switches_calls_to_relay.py SHEAF_BINARY [--control]"""
import itertools
import threading
import time

from cluster import IS_CONTROL, Cluster, create_node, create_topology, run_main, write_values

RESTART_COUNT, WRITER_COUNT = 4, 4


def send_writes(index: int) -> None:
    for value in itertools.count():
        write_values(1 + index % 2, "east", "yard", **{f"train{index}": value})
        time.sleep(0.01)


def main() -> tuple[bool, str]:
    nodes = [{**create_node(index), "site": f"site-{index}"} for index in range(3)]
    cluster = Cluster(create_topology(nodes, [{"name": "east", "node": "n0", "private_strips": ["yard"]}])).bootstrap_nodes()
    for index in range(WRITER_COUNT):
        threading.Thread(target=send_writes, args=(index,), daemon=True).start()
    for _ in range(RESTART_COUNT):
        time.sleep(1)
        cluster.kill_nodes(0)
        time.sleep(5 if IS_CONTROL else 0)
        cluster.start_node(0)
        time.sleep(8)
    switch_count = sum(cluster.read_log(index).count("check the firewalls") for index in (1, 2))
    return switch_count > 0, f"{RESTART_COUNT} restarts have caused {switch_count} switches to a relay"


run_main(main)
