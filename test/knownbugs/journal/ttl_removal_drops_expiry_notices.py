#!/usr/bin/env python3
"""An apply that removes a field's ttl_ms drops expiries from the change stream, without a gap or an error (CH5, P15). No fault is needed.

Values expire continuously while the apply runs. The tile logs a notice 20 ms after the flag (changes.Notices). The apply reloads the tile
in between, and a reload finds missing notices only for fields that have a TTL. The cells stay flagged expired, and no change says so.

--control: the apply raises ttl_ms instead.
Usage: ttl_removal_drops_expiry_notices.py SHEAF_BINARY [--control]"""
import os
import sys
import threading
import time

from cluster import IS_CONTROL, Cluster, call_method, create_overlap, create_topology, create_triples, is_acknowledged, run_main, write_values

sys.path.append(os.path.join(os.path.dirname(__file__), os.pardir))
from common.streams import read_messages

TTL_MS, ROUND_COUNT = 500, 25


def create_generation(generation: int, ttl_ms: int | None) -> dict:
    tiles = [{"name": "a", "node": "n0"}, {"name": "b", "node": "n1"}]
    topology = create_topology(create_triples(3), tiles, [create_overlap("a", "b", "border")], generation)
    topology["fields"][0] |= {"ttl_ms": ttl_ms} if ttl_ms else {}
    return topology


def main() -> tuple[bool, str]:
    cluster = Cluster(create_generation(1, TTL_MS), "--disable-balancing").bootstrap_nodes()
    noticed: set[str] = set()
    failures: list[object] = []

    def consume_changes() -> None:
        for message in read_messages(8002, "ChangeService/StreamChanges"):
            failures.extend([message["error"]] if "error" in message else [])
            for tile in message.get("tiles", []):
                noticed.update(cell["key"] for change in tile.get("changes", []) for cell in change.get("expiries", []))

    threading.excepthook = lambda failure: failures.append(failure.exc_value)
    threading.Thread(target=consume_changes, daemon=True).start()
    time.sleep(0.5)
    for index in range(ROUND_COUNT):
        deadline, count = time.monotonic() + 0.8, 0
        while time.monotonic() < deadline:
            count += 1
            assert is_acknowledged(write_values(0, "a", "border", **{f"r{index}k{count}": 1}))
            time.sleep(0.01)
        cluster.apply_topology(create_generation(2 * index + 2, 3_600_000 if IS_CONTROL else None))
        time.sleep(0.3)
        cells = call_method(0, "ReadTile", tile="a", timeoutMs=1000)["cells"]
        expired = {cell["key"] for cell in cells if cell.get("expired") and cell.get("settled")}
        time.sleep(3 if expired - noticed else 0)
        assert not failures, failures
        if missing := expired - noticed:
            return True, f"removal {index + 1}: {len(missing)} of {len(expired)} settled cells are expired, and the stream has no expiry of them"
        cluster.apply_topology(create_generation(2 * index + 3, TTL_MS))
    return False, f"the stream has the expiries of all {len(expired)} expired cells after {ROUND_COUNT} applies"

run_main(main)
