#!/usr/bin/env python3
"""A duplicate of a conclusively expired write commits within seconds, beside its repetition under a new ID (W7, W12; K480).

A producer claims through a tile with a reused name, whose owner then restarts. The field is added again as an ordinary one, and the tile's
floor expires the producer's next write with an age. The restart has raised the removed log's bound above the stamp, but refuseExpiredClaim
does not apply that bound to a producer with routes, so a duplicate commits once the field is exclusive again.

--control: another producer makes the first claim, so this one has no route.
Usage: routed_producer_passes_own_expiry.py SHEAF_BINARY [--control]"""
import http.client
import json
import time

from cluster import IS_CONTROL, Cluster, create_overlap, create_topology, create_triples, get_address, run_main


def create_generation(generation: int, has_east: bool, is_exclusive: bool | None) -> dict:
    """An is_exclusive of None omits the field."""
    tiles = [{"name": name, "node": "n0", "private_strips": [f"{name}-yard"]} for name in ["central", "east"][:1 + has_east]]
    topology = create_topology(create_triples(3), tiles, [create_overlap("central", "east", "track")] * has_east, generation)
    topology["fields"] += [{"name": "holder", "type": "text", "exclusive": is_exclusive}] * (is_exclusive is not None)
    return topology


def send_write(stamp: int, sequence: int) -> tuple[dict, dict]:
    producer_name = "other" if IS_CONTROL and sequence == 1 else "gateway"
    write = {"strip": "track", "field": "holder", "key": "block", "value": {"text": "train"}}
    body = {"tile": "east", "producerId": f"@{stamp}:{producer_name}", "sequence": sequence, "writes": [write]}
    connection = http.client.HTTPConnection(get_address(1), timeout=6)
    connection.request("POST", "/sheaf.v1.SheafService/Write", json.dumps(body), {"Content-Type": "application/json"})
    response = connection.getresponse()
    return json.loads(response.read()), dict(response.getheaders())


def commit_with_renewals(stamp: int, sequence: int) -> int:
    for _ in range(4):
        response, headers = send_write(stamp, sequence)
        if "results" in response:
            return stamp
        stamp = int(headers["Sheaf-Min-Producer-Stamp"])
    raise AssertionError(response)


def main() -> tuple[bool, str]:
    cluster = Cluster(create_generation(1, True, True), "--disable-balancing").bootstrap_nodes()

    def apply_generation(generation: int, has_east: bool, is_exclusive: bool | None) -> None:
        cluster.apply_topology(create_generation(generation, has_east, is_exclusive), "--delete-data")
        cluster.wait_until_settled()

    apply_generation(2, False, True)
    apply_generation(3, True, True)
    stamp = commit_with_renewals(int(time.time() * 1000), 1)
    time.sleep(2)
    cluster.kill_nodes(0, 1, 2)
    for index in range(3):
        cluster.start_node(index)
    cluster.wait_until_settled()
    apply_generation(4, True, None)
    apply_generation(5, True, False)
    refusal, headers = send_write(stamp, 2)
    assert refusal.get("code") == "out_of_range", refusal
    age_ms = int(headers.get("Sheaf-Expiry-Age-Ms", 0))
    if age_ms == 0:
        return False, "the expiry has the age 0, so the write is not repeated"
    commit_with_renewals(int(headers["Sheaf-Min-Producer-Stamp"]), 2)
    apply_generation(6, True, None)
    apply_generation(7, True, True)
    duplicate, _ = send_write(stamp, 2)
    return "results" in duplicate, f"after an expiry with the age {age_ms} ms and a commit under a new ID, the duplicate gets {duplicate}"


run_main(main)
