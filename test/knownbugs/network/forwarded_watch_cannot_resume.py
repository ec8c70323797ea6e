#!/usr/bin/env python3
"""A forwarded watch of a tile with 21,000 overlaps ends when the tile moves, because its resume digests exceed the limit of a request.

--control: the names of the overlaps have a few bytes instead of 200.
Usage: forwarded_watch_cannot_resume.py SHEAF_BINARY [--control]"""
from network_cluster import IS_CONTROL, Cluster, build_topology, run_script
from common.streams import read_messages

OVERLAP_COUNT, NAME_BYTES = 21_000, 0 if IS_CONTROL else 200


def check_watch() -> tuple[bool, str]:
    overlaps = {f"o{index}".ljust(NAME_BYTES, "x"): ("hub", f"t{index % 100}", [f"s{index}"]) for index in range(OVERLAP_COUNT)}
    cluster = Cluster(build_topology(3, {"hub": 0} | {f"t{index}": 0 for index in range(100)}, overlaps), ["--failure-timeout", "3s"])
    messages = read_messages(8002, "SheafService/Watch", tile="hub", timeoutMs=5000, heartbeatIntervalMs=5000)

    def read_agreed_events() -> dict | None:
        """Reads until each overlap has had an agreed event. Returns the error that ends the stream, or None."""
        missing_names = set(overlaps)
        for message in messages:
            if "error" in message:
                return message["error"]
            missing_names -= {event["overlap"] for event in message.get("events", []) if event.get("status") == "OVERLAP_STATUS_AGREED"}
            if not missing_names:
                return None
        raise AssertionError("the stream has ended without an error")

    assert (error := read_agreed_events()) is None, f"the watch fails before the move: {error}"
    cluster.run_command("cluster", "move-tile", "hub", "n1")
    # The first round may still be of the former owner.
    error = read_agreed_events() or read_agreed_events()
    return error is not None, f"after the move, the watch has the error {error}"


run_script(check_watch)
