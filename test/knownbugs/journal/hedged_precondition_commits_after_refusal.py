#!/usr/bin/env python3
"""The first attempt of a hedged gRPC write fails its precondition, and the second commits once the named version has arrived (P5).

Usage: hedged_precondition_commits_after_refusal.py SHEAF_BINARY"""
import json
import struct
import urllib.request

from cluster import (Cluster, create_overlap, create_topology, create_triples, get_address, get_values, heal_network, partition_network,
                     read_overlap, run_main, wait_until, write_values)

def send_attempt(message: dict, previous_attempt_count: int) -> bool:
    """Returns whether the attempt is reported as refused."""
    body = json.dumps(message).encode()
    headers = {"Content-Type": "application/grpc+json", "Te": "trailers", "User-Agent": "grpc-java-netty/1.70.0",
               "Grpc-Previous-Rpc-Attempts": str(previous_attempt_count)}
    request = urllib.request.Request(f"http://{get_address(0)}/sheaf.v1.SheafService/Write", struct.pack(">BI", 0, len(body)) + body, headers)
    with urllib.request.urlopen(request, timeout=5) as response:
        response.read()
        return response.headers.get("Sheaf-Outcome") == "refused"

def main() -> tuple[bool, str]:
    tiles = [{"name": "west", "node": "n0"}, {"name": "east", "node": "n3"}]
    Cluster(create_topology(create_triples(6), tiles, [create_overlap("west", "east", "border")])).bootstrap_nodes()
    def read_value() -> int | None: return get_values(read_overlap(0, "west", "west-east")).get("train")
    partition_network([0, 1, 2], [3, 4, 5])
    version = write_values(3, "east", "border", train=1)["results"][0]["version"]
    write = {"strip": "border", "field": "position", "key": "train", "value": {"integer": 2}, "precondition": {"versions": [version]}}
    message = {"tile": "west", "producerId": "gateway", "sequence": 1, "writes": [write]}
    is_refused = send_attempt(message, 0)
    heal_network()
    assert wait_until(lambda: read_value() == 1, 30), "the first write did not reach west"
    send_attempt(message, 1)
    value = read_value()
    return is_refused and value == 2, f"the first attempt was reported as refused: {is_refused}; the value is {value}"

run_main(main)
