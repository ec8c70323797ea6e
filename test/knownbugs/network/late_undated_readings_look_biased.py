#!/usr/bin/env python3
"""An exact tile is named as biased if its gateway delivers undated readings late, and the trains move one way.

Five tiles in a ring report the exact position of a train at 20 m/s, four times a second. The reports of t2 are 500 ms old.

--control: the reports state observedAtMs. --long: those of t2 are 2 s old.
Usage: late_undated_readings_look_biased.py SHEAF_BINARY [--control] [--long]"""
import sys
import time

from network_cluster import IS_CONTROL, Cluster, build_topology, build_write, run_script

TILES, DELAYED_TILE = [f"t{index}" for index in range(5)], "t2"
REPORT_INTERVAL_MS, REPORT_COUNT, CENTIMETRES_PER_MS = 250, 24, 2
DELAY_MS = 2000 if "--long" in sys.argv else 500


def check_verdict() -> tuple[bool, str]:
    overlaps = {f"{first}-{second}": (first, second, [f"{first}-{second}"]) for first, second in zip(TILES, TILES[1:] + TILES[:1])}
    field = {"name": "position", "type": "integer", "supersedes": "own", "tolerance": 500}
    cluster = Cluster(build_topology(3, {tile: index % 3 for index, tile in enumerate(TILES)}, overlaps, [field]), ["--failure-timeout", "3s"])
    start_ms = int(time.time() * 1000)
    for elapsed_ms in range(0, REPORT_COUNT * REPORT_INTERVAL_MS, REPORT_INTERVAL_MS):
        time.sleep(max((start_ms + elapsed_ms) / 1000 - time.time(), 0))
        for index, tile in enumerate(TILES):
            observed_ms = elapsed_ms - DELAY_MS * (tile == DELAYED_TILE)
            date = {"observedAtMs": start_ms + observed_ms} if IS_CONTROL else {}
            strips = [strip for strip, (first, second, _) in overlaps.items() if tile in (first, second)]
            cluster.write_cells(index % 3, tile, [build_write(strip, "train-7", 10_000 + CENTIMETRES_PER_MS * observed_ms) | date for strip in strips])
    tiles = cluster.call_method(0, "GetDisagreements", includeAll=True)["fields"][0].get("tiles", [])
    estimate = next((tile for tile in tiles if tile["tile"] == DELAYED_TILE), {})
    return estimate.get("verdict") == "BIAS_VERDICT_BIASED", f"the exact tile has the verdict {estimate.get('verdict')} and a bias of {estimate.get('bias', 0):.0f} cm"


run_script(check_verdict)
