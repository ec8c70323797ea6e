#!/usr/bin/env python3
"""While the link between two sites drops only TCP, the advice approves the stop of the third site's only node, and calls then fail (C6).

--idle: no call crosses the link before the advice.
--drain: the advice is that of 'sheaf cluster drain'.
--second-machine: the third site has one that could take over, and the relay is refused all the same (K355).
    With --drain, each of the two is drained in turn, which must end, and leave no call on it.
--control: there is no cut.
Usage: only_relay_of_calls_may_stop.py SHEAF_BINARY [--control] [--idle] [--drain] [--second-machine]"""
import os

from cluster import IS_CONTROL, Cluster, call_method, create_node, create_topology, describe_response, has_flag, is_acknowledged, partition_pairs, run_main, run_nft, wait_until, write_values


def find_failure() -> str:
    """Writes through n1 and n2 in turn. One round could pass by a failover of the tile to the second node."""
    for index in (1, 2) * 10:
        if not is_acknowledged(response := write_values(index, "east", "yard", train=2)):
            return describe_response(response)
    return ""


def check_replaceable_relay(cluster: Cluster) -> tuple[bool, str]:
    for machine in ("m0", "m3"):
        advice = cluster.run_command("status", "--wait", "--can-restart", machine, "--timeout", "15s", node=0, must_succeed=False)
        if advice.returncode != 0:
            assert "only through node" in advice.stdout, f"{machine} is refused for another cause: {advice.stdout}"
            return True, f"--can-restart refuses the relay {machine}"
    return False, "--can-restart approves m0 and m3"


def check_drained_relay(cluster: Cluster) -> tuple[bool, str]:
    for machine in ("m0", "m3"):
        drain = cluster.run_command("cluster", "drain", machine, "--timeout", "30s", node=0, must_succeed=False)
        if drain.returncode != 0:
            return True, f"the drain of {machine} does not end: {drain.stdout.splitlines()[-1]}"
        if "its calls reach" in (reason := call_method(2, "GetNodeStatus").get("requiredMachines", {}).get(machine, "")):
            return True, f"after the drain of {machine}, n2 reports that {reason}"
        cluster.run_command("cluster", "undrain", machine, node=0)
    failure = find_failure()
    return bool(failure), failure or "both drains have moved the calls"


def main() -> tuple[bool, str]:
    nodes = [{**create_node(index), "site": f"site-{index % 3}"} for index in range(4 if has_flag("second-machine") else 3)]
    # A failover on a busy host would take the tile from behind the cut.
    cluster = Cluster(create_topology(nodes, [{"name": "east", "node": "n1", "private_strips": ["yard"]}]), "--failure-timeout", "1s").bootstrap_nodes()
    if not IS_CONTROL:
        partition_pairs([([1], [2])], protocols="tcp")
    if not has_flag("idle"):
        assert wait_until(lambda: is_acknowledged(write_values(2, "east", "yard", train=1)), 20), "the calls take no relay"
    if has_flag("second-machine"):
        return check_drained_relay(cluster) if has_flag("drain") else check_replaceable_relay(cluster)
    if has_flag("idle"):
        # The command may pick any node for a survey, and only the calls of n0 do not cross the cut.
        run_nft("add table inet command\nadd chain inet command out { type filter hook output priority 0; }\n"
                f"add rule inet command out meta skgid {os.getgid()} tcp dport {{ 8001, 8002 }} reject with tcp reset\n")
    command = ("cluster", "drain", "m0") if has_flag("drain") else ("status", "--wait", "--can-restart", "m0")
    advice = cluster.run_command(*command, "--timeout", "15s", node=0, must_succeed=False)
    if advice.returncode != 0:
        assert "only through node" in advice.stdout, f"m0 is refused for another cause: {advice.stdout}"
        for is_passive in (False, True) if has_flag("drain") else ():
            if not wait_until(lambda: "m0" in call_method(0, "GetClusterStatus", passive=is_passive).get("controller", {}).get("pendingDrains", {}), 10):
                return True, f"with passive={is_passive}, the status shows the relay m0 as drained (K635)"
        return IS_CONTROL, "the stop of m0 is refused"
    run_nft("add table inet command\ndelete table inet command\n")
    cluster.stop_nodes(0)
    if wait_until(lambda: not find_failure(), 15):
        return False, "n1 and n2 acknowledge writes after the approved stop"
    return True, f"15 s after the approved stop, a write gives {find_failure()}"


run_main(main)
