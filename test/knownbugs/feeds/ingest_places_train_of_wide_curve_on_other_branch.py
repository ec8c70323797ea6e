#!/usr/bin/env python3
"""Usage: ingest_places_train_of_wide_curve_on_other_branch.py SHEAF_BINARY [--control]

Route A forks at J to N and E, and is imported with shapes. The track to E (chord 700 m) curves 400 m away from its chord, beside the branch to N.
A train there has its stop_id and a scheduled trip. Expected (ingest.md; K277 needs an import without shapes): it is on its own branch or skipped.
listCandidates drops its own segment by the corridor, although the track can reach the point, and chooseBranch ignores a trip without a match.
--control curves only 300 m away.
"""
from pathlib import Path

from feed_cluster import IS_CONTROL, Cluster, build_vehicle, encode_feed, import_static_feed, run_script, write_static_feed


def compute_location(east_m: float, north_m: float) -> tuple[float, float]:
    return 48 + north_m / 111_195, 11 + east_m / 74_404


def check_branch(directory: Path) -> tuple[bool, str]:
    north_m = 300 if IS_CONTROL else 400
    points = {"W": (-900, 0), "J": (0, 0), "N": (200, 650), "E": (700, 0)}
    stops = {stop: compute_location(*point) for stop, point in points.items()}
    location = compute_location(150, north_m)
    trips = {"north": ("A", ["W", "J", "N"]), "east": ("A", ["W", "J", "E"])}
    shapes = {"north": [stops[stop] for stop in "WJN"], "east": [stops["W"], stops["J"], location, compute_location(500, north_m), stops["E"]]}
    static_feed = write_static_feed(directory / "static", stops, trips, shapes)
    with Cluster(directory, import_static_feed(static_feed)) as cluster:
        result = cluster.ingest_file(encode_feed([build_vehicle("train", "E", location, trip_id="east")]), "--schedule", static_feed)
        readings = cluster.read_positions("J").get("train", [])
        if not readings and "skipped" not in result.stdout + result.stderr:
            raise RuntimeError(result.stdout + result.stderr)
        is_correct = all(reading["tile"] in (cluster.find_tile("J"), cluster.find_tile("E")) for reading in readings)
        return is_correct, f"the train from J to E has the readings {readings}; ingest printed {result.stdout.strip()!r}"


run_script(check_branch)
