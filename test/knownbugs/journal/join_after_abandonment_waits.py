#!/usr/bin/env python3
"""Three tiles join a strip whose two founders are lost, and the founders are then abandoned while the third joined tile is down (P8).

If the strip stayed, t2 would refuse writes until t4 returns, although it has heard from t3. The apply must instead be refused, and
the renamed strip must accept the write while t4 is down.

Usage: join_after_abandonment_waits.py SHEAF_BINARY"""
from cluster import (AGREED, Cluster, call_method, create_overlap, create_topology, create_triples, describe_response, get_values, is_acknowledged,
                     read_overlap, run_main, wait_until, write_values)

TILES = [{"name": f"t{index}", "node": f"n{node}"} for index, node in enumerate((1, 0, 6, 7, 3))]
FLAGS = ("--delete-data", "--abandon-writes")


def create_generation(generation: int, first_tiles: range, strip: str) -> dict:
    """Each of first_tiles overlaps the next tile."""
    return create_topology(create_triples(9), TILES, [create_overlap(f"t{index}", f"t{index + 1}", strip) for index in first_tiles], generation)


def main() -> tuple[bool, str]:
    cluster = Cluster(create_generation(1, range(1), "line"), "--disable-balancing").bootstrap_nodes()
    cluster.command_node = 8
    cluster.kill_nodes(0, 1, 2)
    cluster.run_command("cluster", "declare-lost", "m0", "m1", "m2")
    cluster.apply_topology(create_generation(2, range(4), "line"), *FLAGS)
    cluster.kill_nodes(3, 4, 5)
    strip, result = "line", cluster.apply_topology(create_generation(3, range(2, 4), "line"), *FLAGS, must_succeed=False)
    if result.returncode:
        if "only tiles that have joined it later" not in result.stdout:
            return True, f"the apply has failed with {result.stdout[-300:]!r}"
        strip = "renamed"
        for index in (3, 4, 5): cluster.start_node(index)
        assert wait_until(lambda: "code" not in call_method(3, "ReadTile", tile="t4", allowStale=True), 20), "t4 has not returned"
        cluster.apply_topology(create_generation(3, range(2, 4), strip), *FLAGS)
        cluster.kill_nodes(3, 4, 5)
    if not wait_until(lambda: is_acknowledged(write_values(6, "t2", strip, train=1)), 20):
        return True, f"a write of t2 to {strip} gives {describe_response(write_values(6, 't2', strip, train=1))}"
    is_agreed = wait_until(lambda: (read := read_overlap(7, "t3", "t2-t3")).get("status") == AGREED and get_values(read) == {"train": 1}, 20)
    return not is_agreed, f"t2 has written to {strip}, and t3 reads {describe_response(read_overlap(7, 't3', 't2-t3'))}"


run_main(main)
