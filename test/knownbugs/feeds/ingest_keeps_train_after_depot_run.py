#!/usr/bin/env python3
"""Usage: ingest_keeps_train_after_depot_run.py SHEAF_BINARY [--control]

ingest places train 101 on line A, and restarts. The feed then lists the train on a route without a line for 3 s, and omits it.
Expected (IN4): it is deleted after --max-age. --control omits the restart.
Cause: isUsingKey (internal/tooling/ingest/key.go) needs vehicle.feedIndexes, which a new process lacks, so isListed is never set.
"""
import time
from pathlib import Path

from feed_cluster import IS_CONTROL, Cluster, build_vehicle, encode_feed, import_static_feed, run_script, start_feed_server, wait_until, write_static_feed


def check_train(directory: Path) -> tuple[bool, str]:
    vehicles = [build_vehicle("101", "S1"), build_vehicle("102", "S2")]
    command = ["ingest", "gtfs-realtime", start_feed_server(lambda _: encode_feed(vehicles)), "--interval", "1s", "--max-age", "3s"]
    with Cluster(directory, import_static_feed(write_static_feed(directory / "static"))) as cluster:
        process = cluster.start_client(*command)
        assert wait_until(lambda: "101" in cluster.read_positions("S1"), 10)
        vehicles[0] = build_vehicle("101", "X", route_id="depot")
        if not IS_CONTROL:
            process.terminate()
            process.wait()
            cluster.start_client(*command)
        time.sleep(3)
        del vehicles[0]
        is_deleted = wait_until(lambda: "101" not in cluster.read_positions("S1"), 15)
        return is_deleted, f"up to 5 times --max-age after train 101 left the feed, line A has {sorted(cluster.read_positions('S1'))}"


run_script(check_train)
