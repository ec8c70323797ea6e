#!/usr/bin/env python3
"""With correct clocks, a lease that follows a takeover reads as fresh and agreed beyond its TTL (fields.md: Expiry).

The deciding tile leaves the strip. Its successor refuses earlier producers and advises a stamp about 10 s ahead (claim.TakeoverMargin), which
must not become the next claim's timestamp, from which its age after an outage is counted (K568).

--second-field: the lease is the first claim of another exclusive field.
--fast-client: no tile leaves, but the timestamp of the producer ID is 15 s ahead (K264).
--readded: no tile takes over, but the lease is claimed through a tile with a reused name, which advises a stamp 10 min ahead (K614).
--control: no tile leaves.
Usage: takeover_hides_overdue_lease.py SHEAF_BINARY [--second-field | --fast-client | --readded] [--control]"""
import re
import time

from cluster import (AGREED, IS_CONTROL, Cluster, call_method, create_overlap, create_topology, create_triples, has_flag, is_acknowledged, read_overlap,
                     run_main, wait_until)

TTL_S = 5


def create_generation(generation: int, names: str) -> dict:
    overlaps = [create_overlap(first, second, "line") for first, second in zip(names, names[1:])]
    topology = create_topology(create_triples(3), [{"name": name, "node": "n0"} for name in "abc"], overlaps, generation)
    topology["fields"] = [{"name": name, "type": "integer", "exclusive": True, "ttl_ms": TTL_S * 1000} for name in ("position", "platform")]
    return topology


def create_reuse_generation(generation: int) -> dict:
    """Generation 2 lacks tile b, and adds the exclusive fields."""
    topology = create_generation(generation, "ac" if generation == 2 else "acb")
    topology["tiles"] = [tile for tile in topology["tiles"] if generation != 2 or tile["name"] != "b"]
    topology["overlaps"][1:] = [create_overlap("b", "c", "line")] * (generation != 2)
    topology["fields"] = [{"name": "note", "type": "text"}] + topology["fields"] * (generation > 1)
    return topology


def start_cluster() -> Cluster:
    if has_flag("readded"):
        cluster = Cluster(create_reuse_generation(1), "--disable-balancing").bootstrap_nodes()
        for generation in (2, 3): cluster.apply_topology(create_reuse_generation(generation), "--delete-data")
        return cluster
    cluster = Cluster(create_generation(1, "abc"), "--disable-balancing").bootstrap_nodes()
    assert is_acknowledged(claim_lease("first", int(time.time() * 1000)))
    cluster.apply_topology(create_generation(2, "abc" if IS_CONTROL or has_flag("fast-client") else "bc"), "--delete-data")
    return cluster


def claim_lease(key: str, stamp: int) -> dict:
    field = "platform" if key == "second" and has_flag("second-field") else "position"
    write = {"strip": "line", "field": field, "key": key, "value": {"integer": 1}, "precondition": {}}
    return wait_until(lambda: (response := call_method(0, "Write", tile="b", producerId=f"@{stamp}:{key}", sequence=1, writes=[write])).get("code") != "unavailable" and response, 10)


def main() -> tuple[bool, str]:
    cluster = start_cluster()
    cluster.wait_until_settled()
    clock_offset_s = 15 if has_flag("fast-client") and not IS_CONTROL else 0
    if not is_acknowledged(response := claim_lease("second", int((time.time() + clock_offset_s) * 1000))):
        response = claim_lease("second", int(re.search(r"stamp above (\d+)", response["message"])[1]) + 1)
    assert is_acknowledged(response), response
    written_at, stale_ages = time.time(), []
    lead_s = int(response["results"][0]["version"]["timestamp"]) / 1e6 - written_at
    assert is_acknowledged(call_method(0, "Write", tile="b", writes=[{"strip": "line", "field": "position", "key": "first", "delete": True}]))
    cluster.kill_nodes(0, 1, 2)
    time.sleep(TTL_S + 2)
    for index in range(3): cluster.start_node(index)
    while (age := time.time() - written_at) < 60:
        if (read := read_overlap(1, "c", "b-c")).get("status") == AGREED:
            if next(cell for cell in read["cells"] if cell["key"] == "second").get("expired"):
                return bool(stale_ages), (f"the timestamp was {lead_s:.1f} s ahead; with a TTL of {TTL_S} s, {len(stale_ages)} reads were agreed and unflagged, "
                                          f"at the ages {stale_ages[:1] + stale_ages[-1:]} s")
            stale_ages.append(round(age, 1))
        time.sleep(0.1)
    raise TimeoutError("the lease has not expired after 60 s")

run_main(main)
