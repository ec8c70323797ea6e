#!/usr/bin/env python3
"""A planned move refuses writes to a border whose cells change faster than the tile logs them (O5).

The round trip between nodes is 30 ms. Tile b writes 10,000 integers a second to 50,000 keys of the strip that it shares with a.

--control: b writes 100 a second.
Usage: move_under_load_refuses_writes.py SHEAF_BINARY [--control]"""
import itertools, threading, time
from cluster import Cluster, IS_CONTROL, create_overlap, create_topology, create_triples, describe_response, run_main, wait_until, write_values
from datagram_proxy import proxy_datagrams

NODE_COUNT = 6


def send_batches():
    for first_key in itertools.cycle(range(0, 50_000, 1000)):
        start_time = time.monotonic()
        write_values(3, "b", "s", **{f"train-{first_key + index}": index for index in range(10 if IS_CONTROL else 1000)})
        time.sleep(max(0, start_time + 0.1 - time.monotonic()))


def main():
    threading.Thread(target=proxy_datagrams, args=(0.015, ()), daemon=True).start()
    topology = create_topology(create_triples(NODE_COUNT), [{"name": "a", "node": "n0"}, {"name": "b", "node": "n3"}], [create_overlap("a", "b", "s")])
    # The failure timeout rules out a failover on a busy host.
    cluster = Cluster(topology, "--disable-balancing", "--failure-timeout", "2s")
    for index in range(NODE_COUNT):
        cluster.start_node(index, "--bootstrap", "--peer-listen-address", f"127.0.0.1:{7100 + index}")
    cluster.wait_until_settled()
    refusals = []

    def send_writes():
        while True:
            if "heard from its neighbour" in (text := describe_response(write_values(3, "a", "s", train=1))):
                refusals.append(text)
            time.sleep(0.02)

    for target in (send_batches, send_writes):
        threading.Thread(target=target, daemon=True).start()
    for move_index in range(1, 4):
        time.sleep(10)
        cluster.run_command("cluster", "move-tile", "a", f"n{move_index % 3}", "--timeout", "90s")
        if wait_until(lambda: refusals, 3):
            return True, f"move {move_index}: {refusals[0]}"
    return False, "no write was refused in 3 moves"


run_main(main)
