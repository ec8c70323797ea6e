#!/usr/bin/env python3
"""In a healthy cluster with a round trip of 100 ms, values that expire together are flagged seconds late. The limit is 1 s.

The owner has one record of expiries in flight, which stays at 16 KiB if a commit takes 100 ms (internal/core/expiry/tracker.go).

--control: the nodes have no delay.
Usage: expiry_is_late_on_slow_commits.py SHEAF_BINARY [--control]"""
import time
import uuid

from network_cluster import IS_CONTROL, Cluster, build_topology, build_write, run_script, wait_until

TTL_S, MAX_DELAY_S, REQUEST_COUNT, WRITES_PER_REQUEST = 5, 1, 5, 2000


def check_expiry() -> tuple[bool, str]:
    topology = build_topology(3, {"west": 0}, {}, [{"name": "position", "type": "integer", "ttl_ms": TTL_S * 1000}])
    topology["tiles"][0]["private_strips"] = ["yard"]
    # A failover would restart the ages, so a stall of the host must cause none.
    cluster = Cluster(topology, ["--failure-timeout", "3s"], has_proxy=True)
    cluster.set_links(range(3), range(3), delay_ms=0 if IS_CONTROL else 50)
    keys = []
    for _ in range(REQUEST_COUNT):
        writes = [build_write("yard", str(uuid.uuid4()), 0) for _ in range(WRITES_PER_REQUEST)]
        cluster.write_cells(0, "west", writes)
        keys.append({"strip": "yard", "field": "position", "key": writes[-1]["key"]})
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
