#!/usr/bin/env python3
"""Usage: restore_adds_ttl_and_unsettles_strip.py SHEAF_BINARY [--control]

A snapshot with a value that is older than TTL_SECONDS is restored into a cluster whose topology gives its field ttl_ms.
Expected: the overlap is agreed. --control: the target has no ttl_ms either, and gets it by an apply after the restore.
"""
import json
import time

from cluster import IS_CONTROL, Cluster, call_method, create_overlap, create_topology, create_triples, is_acknowledged, run_main, write_values

TTL_SECONDS = 12


def build_topology(first_index: int) -> dict:
    tiles = [{"name": "a", "node": f"n{first_index}"}, {"name": "b", "node": f"n{first_index + 1}"}]
    return create_topology(create_triples(6)[first_index:first_index + 3], tiles, [create_overlap("a", "b", "border")])


def main() -> tuple[bool, str]:
    source = Cluster(build_topology(0)).bootstrap_nodes()
    assert is_acknowledged(write_values(0, "a", "border", block=1))
    time.sleep(TTL_SECONDS + 2)
    identity = json.loads(source.run_command("status", "--json").stdout)["identity"]
    source.run_command("snapshot", "save", f"{source.directory}/snapshot")
    source.kill_nodes(0, 1, 2)
    topology = build_topology(3)
    topology["fields"] = [topology["fields"][0] | {"ttl_ms": TTL_SECONDS * 1000}, *topology["fields"][1:]]
    target = Cluster(build_topology(3) if IS_CONTROL else topology)
    target.command_node = 3
    target.bootstrap_nodes().run_command("snapshot", "restore", f"{source.directory}/snapshot", "--replace", identity)
    if IS_CONTROL:
        generation = int(call_method(3, "GetTopology")["generation"])
        target.apply_topology(topology | {"generation": generation + 1})
    deadline, reasons = time.monotonic() + TTL_SECONDS - 2, []
    while time.monotonic() < deadline:
        reasons.append(call_method(3, "ReadOverlap", tile="a", overlap="a-b", timeoutMs=300).get("reason", ""))
        time.sleep(0.2)
    backlog_count = sum("BACKLOG" in reason for reason in reasons)
    return backlog_count > 10, f"{backlog_count} of {len(reasons)} reads after the restore were unsettled with BACKLOG"


run_main(main)
