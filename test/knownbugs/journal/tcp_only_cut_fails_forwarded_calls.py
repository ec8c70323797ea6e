#!/usr/bin/env python3
"""If the link between two sites drops only TCP, forwarded calls across it keep failing, although the third site reaches both (P8).

A forwarded call takes a relay only if the datagrams to its node do (internal/server/site_relay.go).

--control: the link drops UDP too.
Usage: tcp_only_cut_fails_forwarded_calls.py SHEAF_BINARY [--control]"""
import time

from cluster import IS_CONTROL, Cluster, create_node, create_topology, describe_response, is_acknowledged, partition_pairs, run_main, wait_until, write_values

RECOVERY_TIMEOUT_S = 20


def main() -> tuple[bool, str]:
    nodes = [{**create_node(index), "site": f"site-{index}"} for index in range(3)]
    # A failover on a busy host would take the tile from behind the cut.
    Cluster(create_topology(nodes, [{"name": "east", "node": "n0", "private_strips": ["yard"]}]), "--failure-timeout", "1s").bootstrap_nodes()
    assert wait_until(lambda: is_acknowledged(write_values(2, "east", "yard", train=1)), 20), "a write fails before the cut"
    partition_pairs([([0], [2])], protocols="tcp, udp" if IS_CONTROL else "tcp")
    time.sleep(1)
    if wait_until(lambda: is_acknowledged(write_values(2, "east", "yard", train=2)), RECOVERY_TIMEOUT_S):
        return False, "a write through n2 is acknowledged"
    assert is_acknowledged(write_values(1, "east", "yard", train=3)), "a write through n1 fails too"
    return True, f"{RECOVERY_TIMEOUT_S} s after the cut, a write through n2 gives {describe_response(write_values(2, 'east', 'yard', train=4))}"


run_main(main)
