#!/usr/bin/env python3
"""Usage: archiver_mishandles_removed_tile.py SHEAF_BINARY [--only-tile] [--control]

The tile yard is removed while `archive --tiles t0,yard` is stopped. Expected: the first restart records the removal, and the second does
not. --only-tile passes `--tiles yard`. --control removes no tile.
"""

import json
import sys
import time
from pathlib import Path

from feed_cluster import IS_CONTROL, Cluster, build_topology, run_script, wait_until

RUN_DURATION_S = 5


def check_restarts(directory: Path) -> tuple[bool, str]:
    topology, archive = build_topology(), directory / "archive"
    yard = {"name": "yard", "node": "n2", "private_strips": ["sidings"]}
    arguments = ("archive", archive, "--tiles", "yard" if "--only-tile" in sys.argv else "t0,yard", "--file-interval", "1s")

    def count_files(content: bytes = b"gap_tile_removed") -> int:
        """A Parquet file's footer holds the least and greatest kind of its rows uncompressed."""
        return sum(content in path.read_bytes() for path in archive.glob("changes/*.parquet"))

    with Cluster(directory, topology | {"tiles": [*topology["tiles"], yard]}) as cluster:
        cluster.call_method("Write", tile="yard", writes=[{"strip": "sidings", "field": "position", "key": "train", "value": {"integer": 1}}])
        archiver = cluster.start_client(*arguments)
        if not wait_until(lambda: count_files(b"sidings"), 20):
            raise RuntimeError("the archive lacks the write")
        archiver.terminate()
        archiver.wait()
        if not IS_CONTROL:
            (directory / "next.json").write_text(json.dumps(topology | {"generation": 2}))
            cluster.run_client("topology", "apply", directory / "next.json", "--delete-data").check_returncode()
        added_counts = []
        for _ in range(2):
            previous_count, archiver = count_files(), cluster.start_client(*arguments)
            time.sleep(RUN_DURATION_S)
            archiver.terminate()
            if archiver.wait():
                return False, f"a restart added {count_files() - previous_count} gaps, and failed with {archiver.log_path.read_text().splitlines()[-1]!r}"
            added_counts.append(count_files() - previous_count)
        expected_counts = [0 if IS_CONTROL else 1, 0]
        return added_counts == expected_counts, f"the restarts added {added_counts} gaps, expected {expected_counts}"


run_script(check_restarts)
