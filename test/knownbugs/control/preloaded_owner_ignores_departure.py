#!/usr/bin/env python3
"""A tile that changes its owner while it leaves a strip acknowledges writes that are then lost (B2, P1, TC4).

The successor's preload holds the topology from before the departure. If the successor begins to serve while it compiles the
next generation, followDeparture keeps that topology, so the strip accepts writes that no neighbour will take.

1. The topology has 40,000 overlaps, like the city. Tile b is large, and shares the strip "line" with a.
2. `move-tile b n2` starts a preload on n2.
3. `apply` takes "line" from b, and "gate" from d. The node of d is paused, which only times the generation's commit.
4. The owner of b gets SIGTERM, and the node of d resumes.
5. A client writes to "line" at b throughout. Tile a must finally hold every acknowledged key.

With --control, step 2 is left out, so the preload begins after the departure.

Usage: preloaded_owner_ignores_departure.py SHEAF_BINARY [--control]"""

import itertools
import os
import threading
import time

from sheaf_cluster import Cluster, SetupError, create_node, create_overlap, create_topology, run_script, wait_until

FILLER_OVERLAP_COUNT = 40_000
RESUME_DELAYS_SECONDS = [0.15, 0.3, 0.02, 0.5]


def create_generation(generation):
    nodes = [create_node(index, backups=backups) for index, backups in enumerate([["n4", "n2"], ["n2", "n0"], ["n0", "n4"], ["n0", "n4"], ["n0", "n2"]])]
    tiles = [{"name": name, "node": node, "private_strips": [f"depot-{name}"]} for name, node in zip("abcd", ["n0", "n1", "n0", "n3"])] + [{"name": f"f{index}", "node": "n4"} for index in range(200)]
    is_first = generation == 1
    overlaps = [create_overlap("a-b", "a", "b", "border-ab", *["line"] * is_first), create_overlap("a-c", "a", "c", "line", "gate"),
                create_overlap("c-d", "c", "d", "border-cd", *["gate"] * is_first)]
    overlaps += [create_overlap(f"o{index}", f"f{index % 200}", f"f{(index + 1) % 200}", {"name": f"s{index}", "maps": {"position": [{}, {"offset": index}]}})
                 for index in range(FILLER_OVERLAP_COUNT)]
    return {**create_topology(nodes, tiles, overlaps), "generation": generation}


def write_keys(cluster, acknowledged_keys, stop_event):
    for index in itertools.count():
        if stop_event.wait(0.005):
            return
        if not cluster.try_write("n2", "b", "line", f"train-{index}", index):
            acknowledged_keys.add(f"train-{index}")


def run_trial(binary, is_control, resume_delay_seconds):
    with Cluster(binary, create_generation(1), ["--disable-balancing", "--failure-timeout", "5s"]) as cluster:
        for batch in range(200):
            writes = [{"strip": "depot-b", "field": "note", "key": f"{batch}-{index}", "value": {"text": os.urandom(150).hex()}} for index in range(1000)]
            if not wait_until(lambda: cluster.call_method("n1", "Write", tile="b", writes=writes), 10):
                raise SetupError("tile b refuses writes")
        cluster.wait_until_settled()
        path, start_time = cluster.save_topology(create_generation(2)), time.monotonic()
        cluster.require_command("topology", "apply", path, "--delete-data", "--dry-run")
        check_seconds = time.monotonic() - start_time
        acknowledged_keys, stop_event = set(), threading.Event()
        writer = threading.Thread(target=write_keys, args=(cluster, acknowledged_keys, stop_event), daemon=True)
        writer.start()
        apply_command = cluster.start_command("topology", "apply", path, "--delete-data")
        time.sleep(max(check_seconds - 1.2, 0))
        cluster.pause_node("n3")
        if not is_control:
            cluster.start_command("cluster", "move-tile", "b", "n2", node="n4")
        wait_until(apply_command.read_output, 20)
        time.sleep(0.5)
        cluster.processes["n1"].terminate()
        time.sleep(resume_delay_seconds)
        cluster.resume_node("n3")
        if apply_command.wait(60):
            raise SetupError(apply_command.read_output())
        stop_event.set()
        writer.join()
        cluster.stop_node("n1")
        cluster.start_node("n1")
        cluster.wait_until_settled()
        print(*[line for line in cluster.read_log("n2").splitlines() if "tile=b " in line or "generation=2" in line], sep="\n")
        response = cluster.call_method("n0", "ReadOverlap", tile="a", overlap="a-c", timeoutMs=2000)
        lost_keys = acknowledged_keys - {cell["key"] for cell in response.get("cells", [])}
        return bool(lost_keys), f"a-c is {response['status']} and lacks {len(lost_keys)} of {len(acknowledged_keys)} acknowledged writes (resume delay {resume_delay_seconds} s)"


def check_departure(binary, is_control):
    for resume_delay_seconds in RESUME_DELAYS_SECONDS:
        has_bug, summary = run_trial(binary, is_control, resume_delay_seconds)
        print(summary)
        if has_bug:
            break
    return has_bug, summary


run_script(check_departure)
