#!/usr/bin/env python3
"""A member of the current topology does not exit as removed when a lagging peer shows it the generation that lacked it.

n3 is down. Generation 2 removes it and generation 3 adds it again, which the cut-off n4 misses.
n3 starts with its directory and its file of generation 1, on the side of n4.

--running: n3 is cut off instead of down, and never restarts.
Usage: readded_node_keeps_running.py SHEAF_BINARY [--running]"""
import signal
import time

from cluster import Cluster, call_method, create_node, create_topology, create_triples, has_flag, heal_network, partition_network, run_main, wait_until

def main() -> tuple[bool, str]:
    nodes = create_triples(3) + [create_node(3), create_node(4)]
    tiles = [{"name": "west", "node": "n0", "private_strips": ["yard"]}, {"name": "east", "node": "n4", "private_strips": ["depot"]}]
    cluster = Cluster(create_topology(nodes[:4] + [create_node(4, [3, 0])], tiles), "--disable-balancing").bootstrap_nodes()
    if has_flag("running"):
        partition_network([3], [0, 1, 2, 4])
    else:
        cluster.kill_nodes(3)
    cluster.apply_topology(create_topology(nodes[:3] + nodes[4:], tiles, generation=2))
    assert wait_until(lambda: call_method(4, "GetNodeStatus").get("generation") == "2", 15), "n4 lacks generation 2"
    cluster.nodes[4].send_signal(signal.SIGSTOP)
    partition_network([3, 4], range(5))
    cluster.apply_topology(create_topology(nodes, tiles, generation=3))
    cluster.nodes[4].send_signal(signal.SIGCONT)
    partition_network([3, 4], [0, 1, 2])
    if not has_flag("running"):
        cluster.start_node(3)
    wait_until(lambda: cluster.nodes[3].poll() is not None, 20)
    heal_network()
    time.sleep(5)
    return cluster.nodes[3].poll() is not None, f"the exit status of n3 is {cluster.nodes[3].poll()}, expected None"

run_main(main)
