#!/usr/bin/env python3
"""A read with allowStale lacks an acknowledged write, although P9 extends P4 to every client at every node.

n2 is down during the write, and is the only replica that runs during the read.

--control: the read has the write's session instead, and is refused.
Usage: stale_read_lacks_acknowledged_write.py SHEAF_BINARY [--control]"""
from cluster import (IS_CONTROL, Cluster, call_method, create_overlap, create_topology, create_triples, describe_response, get_values,
                     is_acknowledged, run_main, wait_until, write_values)


def write_until_acknowledged(value: int) -> dict:
    response = wait_until(lambda: is_acknowledged(result := write_values(0, "west", "border", train=value)) and result, 20)
    assert response, f"the write of {value} is not acknowledged"
    return response


def main() -> tuple[bool, str]:
    tiles = [{"name": "west", "node": "n0"}, {"name": "east", "node": "n0"}]
    cluster = Cluster(create_topology(create_triples(3), tiles, [create_overlap("west", "east", "border")])).bootstrap_nodes()
    write_until_acknowledged(1)
    cluster.wait_until_settled()
    cluster.kill_nodes(2)
    session = write_until_acknowledged(2)["session"]
    cluster.kill_nodes(0, 1)
    cluster.start_node(2)
    options = {"session": session} if IS_CONTROL else {"allowStale": True}
    response = wait_until(lambda: "code" not in (result := call_method(2, "ReadTile", tile="west", **options)) and result, 5) or {"code": "refused"}
    return "code" not in response and get_values(response) != {"train": 2}, f"the read gives {describe_response(response)}, expected the value 2 or a refusal"


run_main(main)
