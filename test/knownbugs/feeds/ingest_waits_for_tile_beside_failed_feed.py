#!/usr/bin/env python3
"""Usage: ingest_waits_for_tile_beside_failed_feed.py SHEAF_BINARY [--control]

Line A is on n0 to n2, and line B on n3 to n5. Line B pauses for 2.5 s and recovers, and stops before its tile gets another write.
Expected (ingest.md): a round waits 1 s for it, so the train of line A is never as old as a failed call takes, which is 10 s.
A second feed answers HTTP 503, so forgetSlowTiles never forgets the tile (the rest of K633). --control keeps that feed healthy.
"""

import signal
import time
from pathlib import Path

from feed_cluster import IS_CONTROL, Cluster, build_topology, build_vehicle, encode_feed, import_static_feed, run_script, start_feed_server, wait_until, write_static_feed

MAX_AGE_S, DURATION_S = 9, 14
STOPS = {f"{line}{index}": (48.0 + index / 100, longitude) for line, longitude in (("A", 11.0), ("B", 11.5)) for index in range(3)}


def check_delay(directory: Path) -> tuple[bool, str]:
    trips = {f"trip-{line}": (line, [f"{line}{index}" for index in range(3)]) for line in "AB"}
    topology = import_static_feed(write_static_feed(directory / "static", STOPS, trips))
    topology["nodes"] = build_topology(node_count=6)["nodes"]
    for index, node in enumerate(topology["nodes"]):
        node["backups"] = [f"n{index // 3 * 3 + (index + step) % 3}" for step in (1, 2)]
    for tile in topology["tiles"]:
        tile["node"] = "n0" if tile["labels"]["stop_ids"].startswith("A") else "n3"
    listed_lines = ["A", "B"]

    def build_response(path: str) -> bytes | int:
        now = int(time.time())
        if path == "/second":
            return encode_feed([build_vehicle("train-C", "A2", timestamp=now)]) if IS_CONTROL else 503
        return encode_feed([build_vehicle(f"train-{line}", f"{line}0", timestamp=now, route_id=line) for line in list(listed_lines)])

    with Cluster(directory, topology) as cluster:

        def read_age_s() -> float:
            cells = cluster.call_method("ReadTile", node="n0", tile=cluster.find_tile("A0")).get("cells", [])
            return time.time() - max((int(cell["observedAtMs"]) / 1000 for cell in cells if cell["key"] == "train-A"), default=0)

        url = start_feed_server(build_response)
        cluster.start_client("ingest", "gtfs-realtime", f"{url}/first", f"{url}/second", "--interval", "1s")
        if not wait_until(lambda: read_age_s() < 2, 20):
            raise RuntimeError("train-A has no current reading")
        time.sleep(2)
        nodes = ("n3", "n4", "n5")
        for node in nodes:
            cluster.processes[node].send_signal(signal.SIGSTOP)
        time.sleep(2.5)
        listed_lines.remove("B")
        for node in nodes:
            cluster.processes[node].send_signal(signal.SIGCONT)
        time.sleep(5)
        for node in nodes:
            cluster.kill_node(node)
        listed_lines.append("B")
        ages_s, deadline = [], time.monotonic() + DURATION_S
        while time.monotonic() < deadline:
            ages_s.append(read_age_s())
            time.sleep(0.5)
    return max(ages_s) < MAX_AGE_S, f"the reading of train-A on the healthy line was up to {max(ages_s):.1f} s old, expected below {MAX_AGE_S} s"


run_script(check_delay)
