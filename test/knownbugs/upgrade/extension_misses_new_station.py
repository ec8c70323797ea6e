#!/usr/bin/env python3
"""import-gtfs --extend gets an unlabelled file with merged stations wrong once the feed has a new station, and exits with 0.

Default: four stations were merged, and the new terminus gets no tile.
--distant: two were merged and the terminus is 11 km away. Both merged stations get tiles of their own.
--control: no station was merged.
Usage: extension_misses_new_station.py SHEAF_BINARY DC5F4D6_BINARY [--distant] [--control]"""
import json, subprocess, sys, tempfile
from pathlib import Path

BINARY, RELEASE_BINARY = [argument for argument in sys.argv[1:] if not argument.startswith("--")]
IS_DISTANT = "--distant" in sys.argv
MERGED_COUNT = 0 if "--control" in sys.argv else 2 if IS_DISTANT else 4
LATITUDES = [50 + offset / 1000 for offset in (0, 4, 24, 29, 49, 55, 75, 82, 102, 122, 142, 162)]

def import_feed(binary, directory, latitudes, *flags):
    for name, rows in {
        "stops": ["stop_id,stop_name,stop_lat,stop_lon", *(f"S{index:02},Stop {chr(97 + index)},{latitude:.5f},10" for index, latitude in enumerate(latitudes))],
        "routes": ["route_id,route_short_name,route_type", "R,Red,1"], "trips": ["route_id,trip_id", "R,T"],
        "stop_times": ["trip_id,stop_id,stop_sequence", *(f"T,S{index:02},{index}" for index in range(len(latitudes)))],
    }.items():
        Path(directory, f"{name}.txt").write_text("\n".join(rows) + "\n")
    return subprocess.run([binary, "topology", "import-gtfs", directory, *flags], capture_output=True, text=True)

with tempfile.TemporaryDirectory() as directory:
    current = import_feed(RELEASE_BINARY, directory, LATITUDES, "--tiles", str(len(LATITUDES) - MERGED_COUNT), "--nodes", "3")
    if current.returncode:
        print("SETUP FAILED:", current.stderr)
        sys.exit(2)
    Path(directory, "current.json").write_text(current.stdout)
    result = import_feed(BINARY, directory, [*LATITUDES, LATITUDES[-1] + (0.1 if IS_DISTANT else 0.015)], "--extend", f"{directory}/current.json")
if result.returncode:
    print("OK: refused:", result.stderr)
    sys.exit(0)
added_names = sorted({tile["name"] for tile in json.loads(result.stdout)["tiles"]} - {tile["name"] for tile in json.loads(current.stdout)["tiles"]})
has_bug = len(added_names) != 1
print("BUG:" if has_bug else "OK:", f"added the tiles {added_names}, expected one for Stop m; stderr: {result.stderr!r}")
sys.exit(int(has_bug))
