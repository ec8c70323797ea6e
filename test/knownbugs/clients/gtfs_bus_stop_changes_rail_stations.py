"""T5: a stop of a bus route that is not imported merges two rail stations and drops their track, or splits one station.

usage: python3 gtfs_bus_stop_changes_rail_stations.py SHEAF_BINARY [--control]

Two tram stops named "Market" are 380 m apart, with a bus stop of that name between them. Two tram platforms named "Harbour" are 40 m apart,
with a bus stop 180 m from one. The control has the same feed without the bus stops.
"""

import json
from common import ARGUMENTS, IS_CONTROL, run_command, run_script


def check_tiles(directory):
    stops = [(10, "West", -1000), (11, "Market", 0), (12, "Market", 380), (13, "Harbour", 1500), (14, "Harbour", 1540)]
    trips = [("T", [10, 11, 12, 13]), ("T", [14, 12, 11, 10])]
    if not IS_CONTROL:
        stops += [(1, "Market", 190), (2, "Harbour", 1320)]
        trips += [("B", [1, 2])]
    (directory / "stops.txt").write_text("stop_id,stop_name,stop_lat,stop_lon\n" + "".join(f"{stop_id},{name},{10 + y / 111195},10\n" for stop_id, name, y in stops))
    (directory / "routes.txt").write_text("route_id,route_short_name,route_type\nT,T,0\nB,B,3\n")
    (directory / "trips.txt").write_text("route_id,trip_id\n" + "".join(f"{route},{trip_id}\n" for trip_id, (route, _) in enumerate(trips)))
    (directory / "stop_times.txt").write_text("trip_id,stop_id,stop_sequence\n" + "".join(
        f"{trip_id},{stop},{sequence}\n" for trip_id, (_, trip) in enumerate(trips) for sequence, stop in enumerate(trip)))
    tiles = json.loads(run_command(ARGUMENTS[0], "topology", "import-gtfs", directory, "--nodes", "3"))["tiles"]
    stop_ids = {tile["name"]: tile["labels"]["stop_ids"] for tile in tiles}
    expected = ["harbour_13", "market_11", "market_12", "west_10"]
    return sorted(stop_ids) != expected, f"the tiles are {stop_ids}, expected {expected}"


run_script(check_tiles)
