#!/usr/bin/env python3
"""After accept-data-loss, an apply that extends a long strip refuses the tile's writes for many seconds at 2% packet loss, with all tiles reachable (TC1).

The tile has already heard from every member and has written the strip. That result is not logged, so each reload in the loss window collects
all views again (collectFutureWrites), hop by hop.

--control: no disk is lost.
Usage: apply_in_loss_window_stops_long_strip.py SHEAF_BINARY [--control]"""
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import (IS_CONTROL, Cluster, create_overlap, create_topology, create_triples, is_acknowledged, run_main, run_nft,
                     wait_until, write_values)

TILE_COUNT, LOSS_PERCENT, MAX_PAUSE_S = 400, 2, 3


def create_generation(generation: int) -> dict:
    tile_count = TILE_COUNT + generation - 1
    tiles = [{"name": f"t{index}", "node": f"n{index % 3}" if index else "n3"} for index in range(tile_count)]
    overlaps = [create_overlap(f"t{index}", f"t{index + 1}", "line") for index in range(tile_count - 1)]
    return create_topology(create_triples(9), tiles, overlaps, generation)


def write_train() -> bool:
    return is_acknowledged(write_values(3, "t0", "line", train=1))


def main() -> tuple[bool, str]:
    cluster = Cluster(create_generation(1), "--disable-balancing").bootstrap_nodes()
    cluster.command_node = 6
    cluster.kill_nodes(3, 4, 5)
    for index in () if IS_CONTROL else (3, 4): cluster.wipe_node(index)
    for index in (3, 4, 5): cluster.start_node(index)
    assert IS_CONTROL or wait_until(lambda: "t0 goes on" in cluster.run_command("cluster", "accept-data-loss", "--all", must_succeed=False).stdout, 30)
    assert wait_until(write_train, 30)
    cluster.wait_until_settled()
    run_nft("add table inet cut\nadd chain inet cut in { type filter hook input priority 0; }\n"
            f"add rule inet cut in meta l4proto udp numgen random mod 100 < {LOSS_PERCENT} drop\n")
    apply, pause_s = ThreadPoolExecutor().submit(cluster.apply_topology, create_generation(2)), 0.0
    deadline = time.monotonic() + 5
    while not apply.done() or time.monotonic() < deadline:
        began_at = time.monotonic()
        wait_until(write_train, 90)
        pause_s = max(pause_s, time.monotonic() - began_at)
        time.sleep(0.05)
    apply.result()
    return pause_s > MAX_PAUSE_S, f"the apply stopped the tile's writes to the strip for {pause_s:.1f} s"


run_main(main)
