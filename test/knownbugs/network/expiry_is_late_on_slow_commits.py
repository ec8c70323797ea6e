#!/usr/bin/env python3
"""In a healthy cluster with a round trip of 100 ms, 100,000 values that expire together are flagged late. The limit is 1 s.

The pending records of expiries begin at 16 KiB, and grow with each round trip up to 4 MiB (internal/core/expiry/window.go).

--control: the nodes have no delay.
Usage: expiry_is_late_on_slow_commits.py SHEAF_BINARY [--control]"""
import time
import uuid

from network_cluster import IS_CONTROL, Cluster, build_topology, build_write, run_script, wait_until

TTL_S, MAX_DELAY_S, REQUEST_COUNT, WRITES_PER_REQUEST = 5, 1, 10, 10000


def check_expiry() -> tuple[bool, str]:
    topology = build_topology(3, {"west": 0}, {}, [{"name": "position", "type": "integer"}])
    topology["tiles"][0]["private_strips"] = ["yard"]
    # A failover would restart the ages, so a stall of the host must cause none.
    cluster = Cluster(topology, ["--failure-timeout", "3s"], has_proxy=True)
    keys = []
    for _ in range(REQUEST_COUNT):
        writes = [build_write("yard", str(uuid.uuid4()), 0) for _ in range(WRITES_PER_REQUEST)]
        cluster.write_cells(0, "west", writes)
        keys.append({"strip": "yard", "field": "position", "key": writes[-1]["key"]})
    cluster.set_links(range(3), range(3), delay_ms=0 if IS_CONTROL else 50)
    # The values count their age from the apply, so all are due together.
    topology["generation"], topology["fields"][0]["ttl_ms"] = 2, TTL_S * 1000
    cluster.save_topology()
    cluster.run_command("topology", "apply", cluster.topology_path, "--timeout", "30s")
    due_at, delays_s = time.monotonic() + TTL_S, [0.0]

    def have_values_expired() -> bool:
        started_at = time.monotonic()
        fresh_cells = [cell for cell in cluster.call_method(0, "ReadTile", tile="west", keys=keys)["cells"] if not cell.get("expired")]
        if fresh_cells:
            delays_s.append(started_at - due_at)
        return not fresh_cells

    assert wait_until(have_values_expired, 60), "the values have not expired within 60 s"
    return max(delays_s) > MAX_DELAY_S, f"one of {REQUEST_COUNT * WRITES_PER_REQUEST} values was not flagged {max(delays_s):.1f} s after its TTL"


run_script(check_expiry)
