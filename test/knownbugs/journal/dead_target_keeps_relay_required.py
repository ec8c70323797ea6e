#!/usr/bin/env python3
"""After a TCP-only cut has healed, --can-restart refuses the former relay for as long as the node behind it is down (cli.md: --can-restart; K506).

n2's calls to n1 take a relay in the third site. n1 dies, the cut heals, and n1's replicas are rebuilt. No probe reaches n1, so n2 keeps the
relay, although it has no call for n1.

--control: there is no cut.
Usage: dead_target_keeps_relay_required.py SHEAF_BINARY [--control]"""
from cluster import IS_CONTROL, Cluster, create_node, create_topology, heal_network, is_acknowledged, partition_pairs, run_main, wait_until, write_values


def main() -> tuple[bool, str]:
    nodes = [{**create_node(index), "site": f"site-{index % 3}"} for index in range(6)]
    tiles = [{"name": "east", "node": "n1", "private_strips": ["yard"]}]
    cluster = Cluster(create_topology(nodes, tiles), "--failure-timeout", "1s", "--repair-delay", "3s", "--disable-balancing").bootstrap_nodes()
    if not IS_CONTROL:
        partition_pairs([([1, 4], [2, 5])], protocols="tcp")
    assert wait_until(lambda: is_acknowledged(write_values(2, "east", "yard", train=1)), 20), "the calls take no relay"
    cluster.kill_nodes(1)
    heal_network()
    assert wait_until(lambda: is_acknowledged(write_values(2, "east", "yard", train=2)), 20), "the tile has not failed over"
    cluster.run_command("status", "--wait", "--can-restart", "m5", "--timeout", "40s")
    for machine in ("m0", "m3"):
        advice = cluster.run_command("status", "--wait", "--can-restart", machine, "--timeout", "20s", must_succeed=False)
        if advice.returncode != 0:
            assert "only through node" in advice.stdout, f"{machine} is refused for another cause: {advice.stdout}"
            return True, f"20 s after the repair, {machine} is refused: {advice.stdout.splitlines()[-1]}"
    return False, "both machines of the third site may restart"


run_main(main)
