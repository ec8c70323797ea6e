#!/usr/bin/env python3
"""Usage: ingest_keeps_departed_train_after_cut.py SHEAF_BINARY [--control]

S0 to S2 are on n0 to n2, and S3 to S5 on n3 to n5. While the two groups are cut off from each other, ingest restarts, and a train crosses
over and then leaves the feed for --max-age. Expected (IN4): after the cut, the train has no reading. --control omits the cut. Needs nft.
"""

import subprocess
import time
from pathlib import Path

from feed_cluster import IS_CONTROL, Cluster, build_topology, build_vehicle, encode_feed, import_static_feed, run_script, start_feed_server, wait_until, write_static_feed


def check_readings(directory: Path) -> tuple[bool, str]:
    topology = import_static_feed(write_static_feed(directory / "static"))
    topology["nodes"] = build_topology(node_count=6)["nodes"]
    for index, node in enumerate(topology["nodes"]):
        node["backups"] = [f"n{index // 3 * 3 + (index + step) % 3}" for step in (1, 2)]
    for tile in topology["tiles"]:
        tile["node"] = "n" + tile["labels"]["stop_ids"][1]
    stops_by_train = {"other": "S5"}
    url = start_feed_server(lambda _: encode_feed([build_vehicle(train, stop_id, timestamp=int(time.time())) for train, stop_id in dict(stops_by_train).items()]))
    with Cluster(directory, topology) as cluster:

        def list_readings(stop_id: str) -> list[dict]:
            return cluster.read_positions(stop_id).get("train-1", [])

        def move_train(stop_id: str) -> None:
            stops_by_train["train-1"] = stop_id
            if not wait_until(lambda: any(reading["tile"] == cluster.find_tile(stop_id) for reading in list_readings(stop_id)), 20):
                raise RuntimeError(f"the train has no reading at {stop_id}")
            time.sleep(1)

        arguments = ("ingest", "gtfs-realtime", url, "--interval", "500ms", "--max-age", "3s")
        first_run = cluster.start_client(*arguments)
        move_train("S1")
        if not IS_CONTROL:
            rules = "udp sport 7000-7005 udp dport 7006-7011 drop; udp sport 7006-7011 udp dport 7000-7005 drop;"
            subprocess.run(["nft", f"add table inet cut {{ chain output {{ type filter hook output priority 0; {rules} }}; }}"], check=True)
        move_train("S2")
        first_run.terminate()
        first_run.wait()
        stops_by_train["train-1"] = "S3"
        cluster.start_client(*arguments)
        move_train("S3")
        del stops_by_train["train-1"]
        if not wait_until(lambda: all(reading["tile"] != cluster.find_tile("S3") for reading in list_readings("S3")), 20):
            raise RuntimeError("the train was not deleted at S3")
        subprocess.run(["nft", "flush ruleset"], check=True)
        time.sleep(5)
        return wait_until(lambda: not list_readings("S5"), 25), f"after the heal, the train that has left has the readings {list_readings('S5')}, expected none"


run_script(check_readings)
