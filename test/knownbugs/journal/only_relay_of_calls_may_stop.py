#!/usr/bin/env python3
"""While the link between two sites drops only TCP, the advice approves the stop of the third site's only node, and calls then fail (C6).

--idle: no call crosses the link before the advice.
--drain: the advice is that of 'sheaf cluster drain'.
--control: the third site has a second machine.
Usage: only_relay_of_calls_may_stop.py SHEAF_BINARY [--control] [--idle] [--drain]"""
from cluster import IS_CONTROL, Cluster, create_node, create_topology, describe_response, has_flag, is_acknowledged, partition_pairs, run_main, wait_until, write_values


def find_failure() -> str:
    """Writes through n1 and n2 in turn. One round could pass by a failover of the tile to the second node."""
    for index in (1, 2) * 10:
        if not is_acknowledged(response := write_values(index, "east", "yard", train=2)):
            return describe_response(response)
    return ""


def main() -> tuple[bool, str]:
    # A survey's calls begin at n0, so they do not cross the cut.
    nodes = [{**create_node(index), "site": f"site-{index % 3}"} for index in range(4 if IS_CONTROL else 3)]
    # A failover on a busy host would take the tile from behind the cut.
    cluster = Cluster(create_topology(nodes, [{"name": "east", "node": "n1", "private_strips": ["yard"]}]), "--failure-timeout", "1s").bootstrap_nodes()
    partition_pairs([([1], [2])], protocols="tcp")
    if not has_flag("idle"):
        assert wait_until(lambda: is_acknowledged(write_values(2, "east", "yard", train=1)), 20), "the calls take no relay"
    command = ("cluster", "drain", "m0") if has_flag("drain") else ("status", "--wait", "--can-restart", "m0")
    advice = cluster.run_command(*command, "--timeout", "15s" if IS_CONTROL else "4s", node=0, must_succeed=False)
    if advice.returncode != 0:
        assert "only through node" in advice.stdout, f"m0 is refused for another cause: {advice.stdout}"
        return IS_CONTROL, "the stop of m0 is refused"
    cluster.stop_nodes(0)
    if wait_until(lambda: not find_failure(), 15):
        return False, "n1 and n2 acknowledge writes after the approved stop"
    return True, f"15 s after the approved stop, a write gives {find_failure()}"


run_main(main)
