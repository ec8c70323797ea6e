#!/usr/bin/env python3
"""Usage: changes_skips_after_dropped_last_cursor.py SHEAF_BINARY [--control]

The only tile of an all-tile consumer is replaced, and the new tile gets a write. `changes --from-now --allow-gaps --drop-cursor depot` fails once
because no node answers, and is repeated. Expected (P15, K590): the write is printed, or a gap is reported.
cursorFile.load saves the file without cursors before it connects, so the repetition is a new stream. --control omits the failed run.
"""
import json
import signal
import time
from pathlib import Path

from feed_cluster import IS_CONTROL, Cluster, build_topology, run_script


def check_changes(directory: Path) -> tuple[bool, str]:
    def build_generation(generation: int, tile: str) -> dict:
        return build_topology() | {"generation": generation, "overlaps": [], "tiles": [{"name": tile, "node": "n0", "private_strips": [f"{tile}-sidings"]}]}

    arguments = ("changes", "--cursor-file", directory / "cursors.json", "--from-now", "--until-now", "--allow-gaps")
    with Cluster(directory, build_generation(1, "depot")) as cluster:
        cluster.run_client(*arguments).check_returncode()
        (directory / "next.json").write_text(json.dumps(build_generation(2, "yard")))
        cluster.run_client("topology", "apply", directory / "next.json", "--delete-data").check_returncode()
        cluster.call_method("Write", tile="yard", writes=[{"strip": "yard-sidings", "field": "position", "key": "train-1", "value": {"integer": 1}}])
        if not IS_CONTROL:
            for process in cluster.processes.values():
                process.send_signal(signal.SIGSTOP)
            consumer = cluster.start_client(*arguments, "--drop-cursor", "depot")
            time.sleep(2)
            consumer.terminate()
            consumer.wait()
            for process in cluster.processes.values():
                process.send_signal(signal.SIGCONT)
        result = cluster.run_client(*arguments, "--drop-cursor", "depot")
        is_correct = "train-1" in result.stdout or result.returncode != 0 or "yard" in result.stderr
        return is_correct, f"exit status {result.returncode}, stdout {result.stdout!r}, stderr {result.stderr!r}"


run_script(check_changes)
