#!/usr/bin/env python3
"""P15: cursors get out_of_range while both backups run and retain their changes, because the owner's remote reads congest a slow link.

--control: the stream has one tile instead of all, on the same link.
Usage: cursor_fails_on_slow_link.py SHEAF_BINARY [--control]"""
import concurrent.futures
import os
import signal
import threading
import time

from network_cluster import IS_CONTROL, CallError, Cluster, build_topology, build_write, run_script, wait_until
from common.streams import read_messages

TILES, REQUEST_COUNT = [f"t{index}" for index in range(20)], 150
BITS_PER_SECOND = float(os.environ.get("BITS_PER_SECOND", 4e6))


def read_changes(cursors: dict[str, str]) -> tuple[dict[str, str], int, str]:
    """Returns the cursors at which the tiles of cursors have caught up, the number of changes, and the error of the stream or ""."""
    last_cursors, change_count = {}, 0
    for message in read_messages(8000, "ChangeService/StreamChanges", tiles=list(cursors), cursors={tile: cursor for tile, cursor in cursors.items() if cursor}):
        if "error" in message:
            return last_cursors, change_count, message["error"]["code"]
        for part in message.get("tiles", []):
            change_count += len(part.get("changes", []))
            if part.get("caughtUp"):
                last_cursors[part["tile"]] = part["cursor"]
        if len(last_cursors) == len(cursors):
            return last_cursors, change_count, ""
    raise AssertionError("the stream has ended without an error")


def check_cursors() -> tuple[bool, str]:
    topology = build_topology(3, dict.fromkeys(TILES, 0), {})
    for tile in topology["tiles"]:
        tile["private_strips"] = [f"depot-{tile['name']}"]
    cluster = Cluster(topology, ["--failure-timeout", os.environ.get("FAILURE_TIMEOUT", "3s")], has_proxy=True)
    cluster.stop_node(0, signal.SIGTERM)
    cluster.start_node(0, "--change-retention-bytes", "1000000")
    for tile in TILES:
        assert wait_until(lambda: cluster.call_method(0, "ReadTile", {"Sheaf-Forward": "never"}, tile=tile) is not None, 30), f"n0 does not own {tile}"
    cursors = read_changes(dict.fromkeys(TILES, ""))[0]

    def write_changes(tile: str) -> None:
        for _ in range(REQUEST_COUNT):
            cluster.write_cells(0, tile, [build_write(f"depot-{tile}", "key", os.urandom(1000).hex())])

    with concurrent.futures.ThreadPoolExecutor(len(TILES)) as pool:
        list(pool.map(write_changes, TILES))
    time.sleep(3)
    cluster.set_links([0], [1, 2], delay_ms=10, bits_per_second=BITS_PER_SECOND)
    time.sleep(2)
    latencies, errors, is_done = [], [], threading.Event()

    def measure_writes() -> None:
        while not is_done.wait(0.05):
            start_time = time.monotonic()
            try:
                cluster.call_method(0, "Write", tile=TILES[-1], writes=[build_write(f"depot-{TILES[-1]}", "probe", 1)])
            except CallError as error:
                errors.append(error.code)
            latencies.append(time.monotonic() - start_time)

    threading.Thread(target=measure_writes, daemon=True).start()
    selected = {TILES[0]: cursors[TILES[0]]} if IS_CONTROL else cursors
    _, first_count, error = read_changes(selected)
    is_done.set()
    cluster.set_links([0], [1, 2], bits_per_second=0)
    time.sleep(5)
    _, second_count, second_error = read_changes(selected)
    assert not second_error and second_count >= REQUEST_COUNT * len(selected), f"without the limit: {second_count} changes, {second_error}"
    return error == "out_of_range", (f"at {BITS_PER_SECOND / 1e6} Mbit/s: {first_count} changes, error {error!r}; without the limit: {second_count}; "
                                    f"{len(errors)} of {len(latencies)} small writes failed meanwhile, the slowest took {max(latencies, default=0):.2f} s")


run_script(check_cursors)
