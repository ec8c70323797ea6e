#!/usr/bin/env python3
"""Usage: ingest_waits_for_unavailable_tile.py SHEAF_BINARY [--control]

Line A is on n0 to n2, and line B on n3 to n5. Two machines of line B stop. --control leaves them running.
Expected (P8): the train of line A is never as old as a failed call to line B takes, which is 10 s.
"""

import time
from pathlib import Path

from feed_cluster import IS_CONTROL, Cluster, build_topology, build_vehicle, encode_feed, import_static_feed, run_script, start_feed_server, wait_until, write_static_feed

MAX_AGE_S, DURATION_S = 10, 14
STOPS = {f"{line}{index}": (48.0 + index / 100, longitude) for line, longitude in (("A", 11.0), ("B", 11.5)) for index in range(3)}


def check_delay(directory: Path) -> tuple[bool, str]:
    trips = {f"trip-{line}": (line, [f"{line}{index}" for index in range(3)]) for line in "AB"}
    topology = import_static_feed(write_static_feed(directory / "static", STOPS, trips))
    topology["nodes"] = build_topology(node_count=6)["nodes"]
    for index, node in enumerate(topology["nodes"]):
        node["backups"] = [f"n{index // 3 * 3 + (index + step) % 3}" for step in (1, 2)]
    for tile in topology["tiles"]:
        tile["node"] = "n0" if tile["labels"]["stop_ids"].startswith("A") else "n3"
    moved_stops = {"B": "B0"}

    def build_response(_: str) -> bytes:
        now = int(time.time())
        return encode_feed([build_vehicle(f"train-{line}", moved_stops.get(line, "A0"), timestamp=now, route_id=line) for line in "AB"])

    with Cluster(directory, topology) as cluster:

        def read_age_s() -> float:
            cells = cluster.call_method("ReadTile", node="n0", tile=cluster.find_tile("A0")).get("cells", [])
            return time.time() - max((int(cell["observedAtMs"]) / 1000 for cell in cells if cell["key"] == "train-A"), default=0)

        cluster.start_client("ingest", "gtfs-realtime", start_feed_server(build_response), "--interval", "1s")
        if not wait_until(lambda: read_age_s() < 2, 20):
            raise RuntimeError("train-A has no current reading")
        time.sleep(2)
        for node in () if IS_CONTROL else ("n3", "n4"):
            cluster.kill_node(node)
        moved_stops["B"] = "B1"
        ages_s, deadline = [], time.monotonic() + DURATION_S
        while time.monotonic() < deadline:
            ages_s.append(read_age_s())
            time.sleep(0.5)
    return max(ages_s) < MAX_AGE_S, f"the reading of train-A on the healthy line was up to {max(ages_s):.1f} s old, expected below {MAX_AGE_S} s"


run_script(check_delay)
