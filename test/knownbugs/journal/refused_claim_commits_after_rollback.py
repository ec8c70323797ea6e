#!/usr/bin/env python3
"""FORMAT_6_BINARY adds a tile again. After an upgrade that is not finalized, the tile takes claims and changes its owner.
Each earlier attempt then arrives again.

An attempt that was refused as expired must not commit over a later claim once the owner runs FORMAT_6_BINARY.
--retries: the next owner runs SHEAF_BINARY instead, and must recognize the committed claims.
--early-ids: the IDs are stamped before the tile is added again.
--finalize: the upgrade is finalized and the owner killed. The caller renews a refused ID if Sheaf-Expiry-Age-Ms permits that.
--control: the owner stays.
Usage: refused_claim_commits_after_rollback.py SHEAF_BINARY FORMAT_6_BINARY [--retries | --early-ids | --finalize] [--control]"""
import http.client
import json
import time

from cluster import ARGUMENTS, IS_CONTROL, Cluster, create_overlap, create_topology, create_triples, get_address, get_values, has_flag, read_overlap, run_main

KEY_COUNT = 20

def create_generation(generation: int, names: list[str]) -> dict:
    overlaps = [create_overlap(first, second, "block") for first, second in zip(names, names[1:])]
    tiles = [{"name": name, "node": f"n{index}", "private_strips": [name]} for index, name in enumerate(names)]
    return create_topology(create_triples(3), tiles, overlaps, generation) | {"fields": [{"name": "holder", "type": "integer", "exclusive": True}]}

def get_stamp() -> str:
    return str(int(time.time() * 1000))

def send_claim(tile: str, producer_id: str, key: str, holder: int) -> tuple[str, str | None, int]:
    """Returns the code, the advised stamp and the expiry's age in milliseconds."""
    request = {"tile": tile, "producerId": producer_id, "sequence": 1, "writes": [{"strip": "block", "field": "holder", "key": key, "value": {"integer": holder}}]}
    for _ in range(100):
        connection = http.client.HTTPConnection(get_address(0), timeout=10)
        connection.request("POST", "/sheaf.v1.SheafService/Write", json.dumps(request), {"Content-Type": "application/json"})
        response = connection.getresponse()
        code = json.loads(response.read()).get("code", "ok")
        if code != "unavailable":
            return code, response.getheader("Sheaf-Min-Producer-Stamp"), int(response.getheader("Sheaf-Expiry-Age-Ms", "0"))
        time.sleep(0.1)
    raise AssertionError(f"tile {tile} stays unavailable")

def commit_claim(tile: str, key: str, holder: int, stamp: str | None = None) -> list[str]:
    """Renews the producer ID as advised. Returns the ID of each attempt; the last has committed."""
    stamp, producer_ids = stamp or get_stamp(), []
    while len(producer_ids) < 5:
        producer_ids.append(f"@{stamp}:{tile}-{key}")
        code, stamp, _ = send_claim(tile, producer_ids[-1], key, holder)
        if code == "ok":
            return producer_ids
        assert stamp, code
    raise AssertionError("five IDs have expired")

def main() -> tuple[bool, str]:
    cluster = Cluster(create_generation(1, ["east", "west"]), "--failure-timeout", "1s", binary=ARGUMENTS[1]).bootstrap_nodes()
    first_stamp = get_stamp() if has_flag("early-ids") else None
    cluster.apply_topology(create_generation(2, ["east"]), "--delete-data")
    cluster.apply_topology(create_generation(3, ["east", "west"]))
    cluster.upgrade_nodes(finalizes=False)
    time.sleep(2)
    attempts, start_time = {}, time.monotonic()
    for key in map(str, range(KEY_COUNT)):
        attempts[key] = commit_claim("west", key, 1, first_stamp)
        commit_claim("east", key, 2)
    cluster.binary = ARGUMENTS[0 if has_flag("retries") else 1]
    if has_flag("finalize"):
        cluster.run_command("cluster", "finalize-upgrade")
        cluster.wait_until_settled()
        if not IS_CONTROL:
            cluster.kill_nodes(1)
            time.sleep(3)
    elif not IS_CONTROL:
        for index in range(3):
            cluster.stop_nodes(index)
            cluster.start_node(index)
            cluster.wait_until_settled()
    codes = []
    for key, producer_ids in attempts.items():
        code, stamp, age_ms = [send_claim("west", producer_id, key, 1) for producer_id in producer_ids][-1]
        codes.append(code)
        if has_flag("finalize") and (time.monotonic() - start_time) * 1000 < age_ms:
            commit_claim("west", key, 1, stamp)
    holders = list(get_values(read_overlap(0, "east", "east-west")).values())
    return holders != [2] * KEY_COUNT or codes != ["ok"] * KEY_COUNT, \
        f"of {KEY_COUNT} keys, {holders.count(2)} have the later holder, and {codes.count('ok')} committed claims are recognized"

run_main(main, 100)
