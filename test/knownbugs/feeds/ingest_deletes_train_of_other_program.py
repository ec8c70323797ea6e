#!/usr/bin/env python3
"""Usage: ingest_deletes_train_of_other_program.py SHEAF_BINARY [--control]

Two `ingest` programs serve the lines A and B from one feed each. Soon after their start a train leaves A, and appears on B, whose feed keeps listing it.
Expected (IN4: only a vehicle that its feed omits is deleted): the reading on B stays. --control waits 31 s before the train appears on B.
"""

import time
from pathlib import Path

from feed_cluster import IS_CONTROL, Cluster, build_vehicle, encode_feed, import_static_feed, run_script, start_feed_server, wait_until, write_static_feed


def check_readings(directory: Path) -> tuple[bool, str]:
    trips = {"a": ("A", ["S0", "S1", "S2"]), "b": ("B", ["S3", "S4", "S5"])}
    topology = import_static_feed(write_static_feed(directory / "static", trips=trips))
    trains = {"/A": [build_vehicle("train-1", "S2")], "/B": []}
    other_trains = {"/A": build_vehicle("other-a", "S0"), "/B": build_vehicle("other-b", "S5", route_id="B")}
    url = start_feed_server(lambda path: encode_feed([other_trains[path], *trains[path]]))
    with Cluster(directory, topology) as cluster:
        cluster.start_client("ingest", "gtfs-realtime", f"{url}/B", "--interval", "500ms")
        time.sleep(1)
        cluster.start_client("ingest", "gtfs-realtime", f"{url}/A", "--interval", "500ms", "--max-age", "3s")
        if not wait_until(lambda: "train-1" in cluster.read_positions("S2"), 10):
            raise RuntimeError("the train has no reading on A")
        trains["/A"] = []
        time.sleep(31 if IS_CONTROL else 0)
        trains["/B"] = [build_vehicle("train-1", "S3", timestamp=int(time.time()), route_id="B")]
        if not wait_until(lambda: "train-1" in cluster.read_positions("S3"), 10):
            raise RuntimeError("the train has no reading on B")
        if wait_until(lambda: "train-1" not in cluster.read_positions("S3"), 22):
            return False, f"the reading on B was deleted while its feed listed the train, and has {'' if wait_until(lambda: 'train-1' in cluster.read_positions('S3'), 3) else 'not '}returned"
        return True, "the reading on B has stayed"


run_script(check_readings)
