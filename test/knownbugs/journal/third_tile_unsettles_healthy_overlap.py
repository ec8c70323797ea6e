#!/usr/bin/env python3
"""On 30 ms round trips, the overlap of two served tiles stays unsettled after a failover while a third tile has no owner (P8).

Tiles a, b and c share the strip "line", on disjoint replicas. The machines of c are partitioned, and the owner of b crashes at once.
The strip does not open in every run, so repeat the script after exit status 0.
--control: the owner of b crashes 2 s later.
Usage: third_tile_unsettles_healthy_overlap.py SHEAF_BINARY [--control]"""
import threading
import time
from cluster import AGREED, Cluster, IS_CONTROL, call_method, create_overlap, create_topology, create_triples, describe_response, heal_network, partition_network, read_overlap, run_main, wait_until, write_values
from datagram_proxy import proxy_datagrams

def main():
    isolated = set()
    threading.Thread(target=proxy_datagrams, args=(0.015, isolated), daemon=True).start()
    tiles = [{"name": name, "node": f"n{3 * index}"} for index, name in enumerate("abc")]
    cluster = Cluster(create_topology(create_triples(9)[::-1], tiles, [create_overlap("a", "b", "line", "border"), create_overlap("b", "c", "line")]), "--disable-balancing")
    for index in range(9): cluster.start_node(index, "--bootstrap", "--peer-listen-address", f"127.0.0.1:{7100 + index}")
    cluster.wait_until_settled()
    # The strip opens only if a round brings b a cell before the broadcast does, so writes and reads are concurrent.
    # The reads have the default timeout, since one of 1 s opens no strip.
    writer = threading.Thread(target=lambda: [write_values(6, "c", "line", train=value) for value in range(120)])
    writer.start()
    while writer.is_alive():
        call_method(3, "ReadOverlap", tile="b", overlap="b-c")
        call_method(6, "ReadOverlap", tile="c", overlap="b-c")
    isolated.update((6, 7, 8))
    partition_network(range(6), isolated)
    if IS_CONTROL: time.sleep(2)
    cluster.kill_nodes(3)
    time.sleep(2)
    cluster.start_node(3, "--peer-listen-address", "127.0.0.1:7103")
    start = time.monotonic()
    is_agreed = wait_until(lambda: read_overlap(0, "a", "a-b").get("status") == AGREED, 20)
    duration_s = time.monotonic() - start
    print("read of a-b:", describe_response(read_overlap(0, "a", "a-b")))
    for strip in ("border", "line"): print(f"write to {strip} at b:", describe_response(write_values(4, "b", strip, probe=1)))
    isolated.clear()
    heal_network()
    print("agreed after the heal:", wait_until(lambda: read_overlap(0, "a", "a-b").get("status") == AGREED, 15))
    return not is_agreed, f"a-b {'agreed' if is_agreed else 'still unsettled'} after {duration_s:.1f} s"

run_main(main)
