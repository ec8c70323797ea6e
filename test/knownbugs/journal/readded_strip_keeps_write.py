#!/usr/bin/env python3
"""A large tile keeps an acknowledged write to a strip that was removed and added again (P1, P11).

The owner serves the old definition until it has loaded its log. The operator empties a private strip with two generations, and
repeats each command with --timeout 1s, so no command waits for that. The write follows as soon as every node has generation 3.

Usage: readded_strip_keeps_write.py SHEAF_BINARY"""
import base64
import os

from cluster import Cluster, call_method, create_topology, create_triples, get_values, is_acknowledged, run_main, wait_until, write_values

REQUEST_COUNT, WRITES_PER_REQUEST, TEXT_BYTES = 120, 16, 60_000

def create_generation(generation: int, strips: list[str]) -> dict:
    topology = create_topology(create_triples(3), [{"name": "west", "node": "n0", "private_strips": strips}], generation=generation)
    topology["fields"].append({"name": "note", "type": "text"})
    return topology

def fill_tile() -> None:
    for request_index in range(REQUEST_COUNT):
        texts = [base64.b64encode(os.urandom(TEXT_BYTES * 3 // 4)).decode() for _ in range(WRITES_PER_REQUEST)]
        writes = [{"strip": "depot", "field": "note", "key": f"{request_index}-{index}", "value": {"text": text}} for index, text in enumerate(texts)]
        assert wait_until(lambda: is_acknowledged(call_method(0, "Write", tile="west", writes=writes)), 30), "the tile refuses writes"

def main() -> tuple[bool, str]:
    cluster = Cluster(create_generation(1, ["depot", "yard"]), "--disable-balancing")
    cluster.memory_limit = "4GiB"
    cluster.bootstrap_nodes()
    fill_tile()
    assert is_acknowledged(write_values(0, "west", "yard", old=1))
    cluster.wait_until_settled()
    for generation, strips in ((2, ["depot"]), (3, ["depot", "yard"])):
        topology = create_generation(generation, strips)
        def apply_briefly() -> bool:
            cluster.apply_topology(topology, "--delete-data", "--timeout", "1s", must_succeed=False)
            return all(call_method(slot, "GetNodeStatus").get("generation") == str(generation) for slot in range(3))
        assert wait_until(apply_briefly, 90), f"generation {generation} is not on every node"
    assert wait_until(lambda: is_acknowledged(write_values(0, "west", "yard", new=2)), 90), "the strip refuses writes"
    cluster.apply_topology(topology)
    response = call_method(0, "ReadTile", tile="west", strips=["yard"])
    assert "code" not in response, response
    return get_values(response) != {"new": 2}, f"the strip holds {get_values(response)}, expected only the acknowledged write of 'new'"

run_main(main)
