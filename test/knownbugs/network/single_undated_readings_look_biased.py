#!/usr/bin/env python3
"""An exact tile is named as biased if each tile reports each train once, without observedAtMs, and the trains move one way.

Five tiles in a ring report the exact position of trains at 20 m/s. t2 observes and writes 400 ms after the others.

--control: the reports state observedAtMs.
Usage: single_undated_readings_look_biased.py SHEAF_BINARY [--control]"""
import time

from network_cluster import IS_CONTROL, Cluster, build_topology, build_write, run_script

TILES, LAST_TILE = [f"t{index}" for index in range(5)], "t2"
TRAIN_COUNT, SKEW_MS, CENTIMETRES_PER_MS = 6, 400, 2


def check_verdict() -> tuple[bool, str]:
    overlaps = {f"{first}-{second}": (first, second, [f"{first}-{second}"]) for first, second in zip(TILES, TILES[1:] + TILES[:1])}
    field = {"name": "position", "type": "integer", "supersedes": "own", "tolerance": 500}
    cluster = Cluster(build_topology(3, {tile: index % 3 for index, tile in enumerate(TILES)}, overlaps, [field]), ["--failure-timeout", "3s"])
    for train_index in range(TRAIN_COUNT):
        start_ms = int(time.time() * 1000)
        for tile in sorted(TILES, key=lambda name: name == LAST_TILE):
            elapsed_ms = SKEW_MS * (tile == LAST_TILE)
            time.sleep(max((start_ms + elapsed_ms) / 1000 - time.time(), 0))
            date = {"observedAtMs": start_ms + elapsed_ms} if IS_CONTROL else {}
            strips = [strip for strip, (first, second, _) in overlaps.items() if tile in (first, second)]
            writes = [build_write(strip, f"train-{train_index}", 10_000 + CENTIMETRES_PER_MS * elapsed_ms) | date for strip in strips]
            cluster.write_cells(TILES.index(tile) % 3, tile, writes)
    tiles = cluster.call_method(0, "GetDisagreements", includeAll=True)["fields"][0].get("tiles", [])
    estimate = next((tile for tile in tiles if tile["tile"] == LAST_TILE), {})
    return estimate.get("verdict") == "BIAS_VERDICT_BIASED", f"the exact tile has the verdict {estimate.get('verdict')} and a bias of {estimate.get('bias', 0):.0f} cm"


run_script(check_verdict)
