#!/usr/bin/env python3
"""A deleted value comes back after the tiles that hold its delete are removed with --abandon-writes (P11).

On the line a - b - c - d, a and b delete a key while c and d, which have its value, are cut off from them.
The machines of a and b are lost. Their removal must not leave d and c agreed on the value, and must succeed once the strip is renamed.

--control: c returns before the loss.
Usage: abandoned_purge_revives_value.py SHEAF_BINARY [--control]"""
from cluster import AGREED, Cluster, IS_CONTROL, call_method, create_overlap, create_topology, create_triples, get_values, heal_network, is_acknowledged, partition_network, read_overlap, run_main, wait_until, write_values

def create_line(names, generation, strip="line"):
    tiles = [{"name": name, "node": f"n{3 * 'abcd'.index(name)}"} for name in names]
    return create_topology(create_triples(12), tiles, [create_overlap(*pair, strip) for pair in zip(names, names[1:])], generation)

def delete_key(slot, tile, key):
    assert is_acknowledged(call_method(slot, "Write", tile=tile, writes=[{"strip": "line", "field": "position", "key": key, "delete": True}]))

def read_agreed_values(overlap):
    response = wait_until(lambda: (read := read_overlap(9, "d", overlap)).get("status") == AGREED and read, 20)
    assert response, f"overlap {overlap} is not agreed"
    return get_values(response)

def main():
    cluster = Cluster(create_line("abcd", 1), "--disable-balancing", "--purge-delay", "1s").bootstrap_nodes()
    cluster.command_node = 9
    assert is_acknowledged(write_values(0, "a", "line", train=1))
    cluster.wait_until_settled()
    partition_network(range(6), range(6, 12))
    delete_key(0, "a", "train")
    assert wait_until(lambda: any(cell.get("deleted") for cell in call_method(3, "ReadTile", tile="b", local=True).get("cells", [])), 30), "b has not received the delete"
    if IS_CONTROL:
        heal_network()
        cluster.wait_until_settled()
    cluster.kill_nodes(*range(6))
    heal_network()
    cluster.run_command("cluster", "declare-lost", *(f"m{index}" for index in range(6)))
    result = cluster.apply_topology(create_line("cd", 2), "--delete-data", "--abandon-writes", must_succeed=IS_CONTROL)
    if result.returncode != 0:
        assert "may have deleted" in result.stdout, result.stdout
        cluster.apply_topology(create_line("cd", 2, "renamed"), "--delete-data", "--abandon-writes")
    values = read_agreed_values("c-d")
    return bool(values), f"c and d agreed on {values} after the acknowledged delete"

run_main(main)
