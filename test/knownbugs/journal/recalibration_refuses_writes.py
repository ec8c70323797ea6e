#!/usr/bin/env python3
"""A recalibration leaves a busy strip open, so the small tile refuses writes until its large neighbour has reloaded (P8).

Tile a has 1,000,000 private keys, and writes batches to the strip that it shares with the otherwise empty tile b.

--control: a writes no batches.
Usage: recalibration_refuses_writes.py SHEAF_BINARY [--control]"""
import threading, time
from cluster import Cluster, IS_CONTROL, create_overlap, create_topology, create_triples, describe_response, is_acknowledged, run_main, wait_until, write_values


def create_generation(generation):
    tiles = [{"name": name, "node": f"n{3 * index}", "pinned": True, "private_strips": [f"{name}-private"]} for index, name in enumerate("ab")]
    overlap = create_overlap("a", "b", "s")
    overlap["strips"][0]["maps"] = {"position": [{}, {"offset": generation}]}
    return create_topology(create_triples(6), tiles, [overlap], generation)


def write_batch(strip, first_key): return write_values(0, "a", strip, **{str(index): 1 for index in range(first_key, first_key + 10_000)})


def main():
    cluster = Cluster(create_generation(1)).bootstrap_nodes()
    for first_key in range(0, 1_000_000, 10_000):
        assert wait_until(lambda: is_acknowledged(write_batch("a-private", first_key)), 30), f"the batch from key {first_key} failed"
    refusals = []

    def send_batches():
        while not IS_CONTROL:
            write_batch("s", 0)
            time.sleep(0.2)

    def send_writes():
        while True:
            if "heard from its neighbour" in (text := describe_response(write_values(3, "b", "s", train=2))):
                refusals.append(text)
            time.sleep(0.02)

    for target in (send_batches, send_writes):
        threading.Thread(target=target, daemon=True).start()
    for generation in range(2, 8):
        time.sleep(2.1)
        cluster.apply_topology(create_generation(generation))
        if wait_until(lambda: refusals, 1):
            return True, f"{len(refusals)} refusals at generation {generation}: {refusals[0]}"
    return False, "no write at b was refused"


run_main(main)
