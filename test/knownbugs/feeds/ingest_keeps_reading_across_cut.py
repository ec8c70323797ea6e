#!/usr/bin/env python3
"""Usage: ingest_keeps_reading_across_cut.py SHEAF_BINARY [--fast-clocks] [--control]

S0 to S2 are on n0 to n2, and S3 to S5 on n3 to n5. While the two groups are cut off from each other, ingest restarts and a train crosses over.
Expected (IN4): after the cut, the train has only its latest reading. --control omits the cut. Needs nft.
--fast-clocks sets the wall clocks of the nodes 2 minutes ahead.
"""

import subprocess
import sys
import time
from pathlib import Path

from feed_cluster import IS_CONTROL, Cluster, build_topology, build_vehicle, encode_feed, import_static_feed, run_script, start_feed_server, wait_until, write_static_feed
from wall_clock import set_clock_offset


def check_readings(directory: Path) -> tuple[bool, str]:
    topology = import_static_feed(write_static_feed(directory / "static"))
    topology["nodes"] = build_topology(node_count=6)["nodes"]
    for index, node in enumerate(topology["nodes"]):
        node["backups"] = [f"n{index // 3 * 3 + (index + step) % 3}" for step in (1, 2)]
    for tile in topology["tiles"]:
        tile["node"] = "n" + tile["labels"]["stop_ids"][1]
    current_stops = ["S1"]
    url = start_feed_server(lambda _: encode_feed([build_vehicle("train-1", current_stops[-1], timestamp=int(time.time()))]))
    with Cluster(directory, topology) as cluster:
        if "--fast-clocks" in sys.argv:
            try:
                for process in cluster.processes.values():
                    set_clock_offset(process.pid, 120)
            except OSError as error:
                return True, f"skipped, because this host cannot set the clock of a process: {error}"

        def list_holders(stop_id: str) -> list[str]:
            return sorted(reading["tile"] for reading in cluster.read_positions(stop_id).get("train-1", []))

        def move_train(stop_id: str) -> None:
            current_stops.append(stop_id)
            if not wait_until(lambda: cluster.find_tile(stop_id) in list_holders(stop_id), 20):
                raise RuntimeError(f"the train has no reading at {stop_id}")
            time.sleep(1)

        arguments = ("ingest", "gtfs-realtime", url, "--interval", "500ms")
        first_run = cluster.start_client(*arguments)
        move_train("S1")
        if not IS_CONTROL:
            rules = "udp sport 7000-7005 udp dport 7006-7011 drop; udp sport 7006-7011 udp dport 7000-7005 drop;"
            subprocess.run(["nft", f"add table inet cut {{ chain output {{ type filter hook output priority 0; {rules} }}; }}"], check=True)
        move_train("S2")
        first_run.terminate()
        first_run.wait()
        time.sleep(1)
        current_stops.append("S3")
        cluster.start_client(*arguments)
        move_train("S3")
        subprocess.run(["nft", "flush ruleset"], check=True)
        move_train("S4")
        move_train("S5")
        expected = [cluster.find_tile("S5")]
        is_correct = wait_until(lambda: list_holders("S5") == expected, 40)
        overlap = next(entry for entry in topology["overlaps"] if expected[0] in entry["tiles"])
        border = cluster.call_method("ReadOverlap", tile=expected[0], overlap=overlap["name"], timeoutMs=2000)
        return is_correct, (f"after the heal and two more moves the train has readings at {list_holders('S5')}, expected {expected}; "
                            f"the last overlap is {border['status']} with the conflictCount {border.get('conflictCount', 0)}")


run_script(check_readings)
