"""T5, T6, R6: import-gtfs --extend puts a new station of a branched line on the wrong side of its neighbour.

usage: python3 gtfs_extend_mirrors_new_station.py SHEAF_BINARY [--control]

One route has three branches at S31. The newer feed adds S30 between S31 and S33, 343 m from S31 and 1,257 m from S33. After the apply, a
train at S30 is agreed to be 1,943 m from S33 on the line strip, and 1,257 m on the border strip. The control imports the newer feed without --extend.
"""

import json
from common import ARGUMENTS, Cluster, IS_CONTROL, build_topology, call_method, create_put, run_command, run_script, write_cells


STOPS = {"S31": (0, 0), "S29": (600, 0), "S12": (1700, 0), "S38": (-700, 0), "S39": (-1200, 0), "S33": (0, 1600), "S30": (0, 343)}


def write_feed(directory, branch):
    trips = [["S31", "S29", "S12"], ["S31", "S38", "S39"], branch]
    directory.mkdir()
    (directory / "stops.txt").write_text("stop_id,stop_name,stop_lat,stop_lon\n" + "".join(f"{name},{name},{10 + y / 111195},{10 + x / 109506}\n" for name, (x, y) in STOPS.items()))
    (directory / "routes.txt").write_text("route_id,route_short_name,route_type\nR,R,1\n")
    (directory / "trips.txt").write_text("route_id,trip_id\nR,0\nR,1\nR,2\n")
    (directory / "stop_times.txt").write_text("trip_id,stop_id,stop_sequence\n" + "".join(
        f"{trip_id},{stop},{sequence}\n" for trip_id, trip in enumerate(trips) for sequence, stop in enumerate(trip)))
    return directory


def check_positions(directory):
    binary = ARGUMENTS[0]
    old_feed, new_feed = write_feed(directory / "old", ["S31", "S33"]), write_feed(directory / "new", ["S31", "S30", "S33"])
    topology = json.loads(run_command(binary, "topology", "import-gtfs", new_feed if IS_CONTROL else old_feed, "--nodes", "3"))
    topology["nodes"] = build_topology(3, [], [])["nodes"]
    cluster = Cluster(binary, directory, topology)
    if not IS_CONTROL:
        cluster.apply_topology(json.loads(run_command(binary, "topology", "import-gtfs", new_feed, "--extend", cluster.topology_path)))
    write_cells(8000, "S30", [create_put(strip, "train", 0) for strip in ("line-R", "border-S30--S33")])
    response = call_method(8000, "ReadOverlap", tile="S33", overlap="S30--S33", timeoutMs=3000)
    distances = {cell["strip"]: abs(int(cell["value"]["integer"])) // 100 for cell in response["cells"]}
    return abs(distances["line-R"] - 1257) > 5, f"a train at S30 is {distances} m from S33 ({response['status']}), expected 1257 m"


run_script(check_positions)
