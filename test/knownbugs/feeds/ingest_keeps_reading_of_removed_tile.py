#!/usr/bin/env python3
"""Usage: ingest_keeps_reading_of_removed_tile.py SHEAF_BINARY [--control] [--no-move]

ingest places train 101 at the terminus S5. An apply removes that station's tile, the train moves to S2, and then it leaves the feed.
Expected (IN4): it has one reading after the move, and none after --max-age. --control omits the apply.
With --no-move, the train leaves the feed from the removed station.
"""
import json
import sys
from pathlib import Path

from feed_cluster import IS_CONTROL, Cluster, build_vehicle, encode_feed, import_static_feed, run_script, start_feed_server, wait_until, write_static_feed


def remove_tile(cluster: Cluster, tile: str) -> None:
    topology = json.loads(cluster.run_client("topology", "get").stdout)
    topology["generation"] += 1
    topology["tiles"] = [entry for entry in topology["tiles"] if entry["name"] != tile]
    topology["overlaps"] = [entry for entry in topology["overlaps"] if tile not in entry["tiles"]]
    path = cluster.directory / "next.json"
    path.write_text(json.dumps(topology))
    result = cluster.run_client("topology", "apply", path, "--delete-data")
    assert result.returncode == 0, result.stderr


def check_train(directory: Path) -> tuple[bool, str]:
    vehicles = [build_vehicle("101", "S5"), build_vehicle("102", "S1")]
    command = ["ingest", "gtfs-realtime", start_feed_server(lambda _: encode_feed(vehicles)), "--interval", "1s", "--max-age", "3s"]
    with Cluster(directory, import_static_feed(write_static_feed(directory / "static"))) as cluster:
        process = cluster.start_client(*command)
        assert wait_until(lambda: "101" in cluster.read_positions("S1"), 10)
        if not IS_CONTROL:
            remove_tile(cluster, cluster.find_tile("S5"))
        if "--no-move" not in sys.argv:
            vehicles[0] = build_vehicle("101", "S2")
            expected = [cluster.find_tile("S2")]
            wait_until(lambda: [reading["tile"] for reading in cluster.read_positions("S1")["101"]] == expected, 15)
        tiles_after_move = [reading["tile"] for reading in cluster.read_positions("S1")["101"]]
        del vehicles[0]
        is_deleted = wait_until(lambda: "101" not in cluster.read_positions("S1"), 15)
        return is_deleted and len(tiles_after_move) == 1, (
            f"after its move train 101 has readings of {tiles_after_move}; up to 5 times --max-age after it left the feed, it has "
            f"{cluster.read_positions('S1').get('101')}; ingest last printed {process.log_path.read_text().splitlines()[-1]!r}")


run_script(check_train)
