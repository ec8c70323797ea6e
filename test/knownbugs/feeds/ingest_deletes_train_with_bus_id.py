#!/usr/bin/env python3
"""Usage: ingest_deletes_train_with_bus_id.py SHEAF_BINARY [--control]

One ingest writes train 101. A second ingest reads another agency's feed, in which a bus without a line has the id 101 and then leaves.
Expected: the train stays, because its own feed lists it all the time. --control gives the bus another id.
"""
import time
from pathlib import Path

from feed_cluster import IS_CONTROL, Cluster, build_vehicle, encode_feed, import_static_feed, run_script, start_feed_server, wait_until, write_static_feed


def check_train(directory: Path) -> tuple[bool, str]:
    rail_feed = encode_feed([build_vehicle("101", "S1")])
    mixed_vehicles = [build_vehicle("901" if IS_CONTROL else "101", "X", route_id="bus7"), build_vehicle("102", "S2")]
    with Cluster(directory, import_static_feed(write_static_feed(directory / "static"))) as cluster:
        cluster.start_client("ingest", "gtfs-realtime", start_feed_server(lambda _: rail_feed), "--interval", "1s")
        assert wait_until(lambda: "101" in cluster.read_positions("S1"), 10)
        cluster.start_client("ingest", "gtfs-realtime", start_feed_server(lambda _: encode_feed(mixed_vehicles)), "--interval", "1s", "--max-age", "3s")
        assert wait_until(lambda: "102" in cluster.read_positions("S2"), 10)
        time.sleep(2)
        del mixed_vehicles[0]
        is_deleted = wait_until(lambda: "101" not in cluster.read_positions("S1"), 9)
        time.sleep(3 * is_deleted)
        return not is_deleted, f"after the bus left the other feed, line A has {sorted(cluster.read_positions('S1'))}"


run_script(check_train)
