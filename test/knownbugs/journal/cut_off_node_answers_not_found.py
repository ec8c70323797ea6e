#!/usr/bin/env python3
"""A running node that is cut off while a tile is added answers its streamed writes with not_found, which clients do not retry (FW1).

--control: the node is cut off after the addition.
Usage: cut_off_node_answers_not_found.py SHEAF_BINARY [--control]"""
import json, struct, urllib.request
from cluster import Cluster, IS_CONTROL, call_method, create_topology, create_triples, get_address, is_acknowledged, partition_network, run_main, write_values

def write_on_stream(slot, **request):
    message = json.dumps(request).encode()
    url, headers = f"http://{get_address(slot)}/sheaf.v1.SheafService/WriteStream", {"Content-Type": "application/connect+json"}
    body = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(urllib.request.Request(url, struct.pack(">BI", 0, len(message)) + message, headers), timeout=10).read()
    return json.loads(body[5:5 + struct.unpack(">I", body[1:5])[0]])

def main():
    nodes, tiles = create_triples(6), [{"name": name, "node": "n3", "private_strips": [f"{name}-yard"]} for name in ("west", "east")]
    cluster = Cluster(create_topology(nodes, tiles[:1]), "--disable-balancing").bootstrap_nodes()
    cluster.command_node = 3
    assert call_method(0, "ReadTile", tile="east")["code"] == "not_found"
    if not IS_CONTROL: partition_network([0], range(1, 6))
    cluster.apply_topology(create_topology(nodes, tiles, generation=2))
    partition_network([0], range(1, 6))
    assert is_acknowledged(write_values(3, "east", "east-yard", train=1))
    response = write_on_stream(0, tile="east", writes=[{"strip": "east-yard", "field": "position", "key": "train", "value": {"integer": 2}}])
    return response.get("error", {}).get("code") == "not_found", f"write at n0: {response}"

run_main(main)
