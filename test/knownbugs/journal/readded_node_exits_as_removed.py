#!/usr/bin/env python3
"""A member of the current topology exits as removed, because a lagging peer shows it the generation that lacked it (TC10, U4).

n3 is down. Generation 2 removes it and generation 3 adds it again, which the partitioned n4 misses.
n3 starts with its directory and its generation 1 file, on the side of n4.
--empty: n3 starts on an empty directory.  --running: n3 is partitioned instead of down, and never restarts.
--control: n4 has generation 3 too.
Usage: readded_node_exits_as_removed.py SHEAF_BINARY [--empty | --running] [--control]"""
import signal
import time
from cluster import Cluster, IS_CONTROL, call_method, create_node, create_topology, create_triples, get_option, has_flag, heal_network, partition_network, run_main, wait_until

def main():
    nodes, tiles = create_triples(3) + [create_node(3), create_node(4)], [{"name": "west", "node": "n0", "private_strips": ["yard"]}, {"name": "east", "node": "n4", "private_strips": ["depot"]}]
    first_nodes = nodes[:4] + [create_node(4, [3, 0])]
    cluster = Cluster(create_topology(first_nodes, tiles), "--disable-balancing").bootstrap_nodes()
    if has_flag("running"): partition_network([3], [0, 1, 2, 4])
    elif has_flag("empty"): cluster.wipe_node(3)
    else: cluster.kill_nodes(3)
    cluster.apply_topology(create_topology(nodes[:3] + nodes[4:], tiles, generation=2))
    assert wait_until(lambda: call_method(4, "GetNodeStatus").get("generation") == "2", 15)
    if not IS_CONTROL: cluster.nodes[4].send_signal(signal.SIGSTOP); partition_network([3, 4], range(5))
    cluster.apply_topology(create_topology(nodes, tiles, generation=3))
    cluster.nodes[4].send_signal(signal.SIGCONT)
    time.sleep(get_option("hold", 0))
    partition_network([3, 4], [0, 1, 2])
    if not has_flag("running"): cluster.start_node(3)
    wait_until(lambda: cluster.nodes[3].poll() is not None, 20)
    print("generation of n4:", call_method(4, "GetNodeStatus").get("generation"))
    heal_network()
    time.sleep(5)
    status = second_status = cluster.nodes[3].poll()
    if status is not None:
        cluster.start_node(3)
        time.sleep(5)
        second_status = cluster.nodes[3].poll()
    print(cluster.read_log(3)[-900:], cluster.run_command("status").stdout)
    return status is not None, f"exit status of n3: {status}; after a restart in the healed network: {second_status}"

run_main(main)
