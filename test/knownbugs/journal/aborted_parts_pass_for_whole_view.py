#!/usr/bin/env python3
"""A strip that gets a third tile is AGREED with a part of one acknowledged request (P3(d), W1).

1. Tile b learns a small request of a, and its exchange replies are lost, so a keeps those cells in its backlog.
2. a sends them again with a request of 1,000 keys. b logs that in parts (bulk_learning.go). Its large appends are then lost for 1.2 s,
   so it drops the message. The committed parts stay in its log, and are not joined.
3. After three timeouts a sends only its oldest cell. That changes nothing at b, and must not make Endpoint.HoldsWholeView true again (K600).
4. a is cut off, and c joins the strip. The reloaded log shows the parts, which rule 6 must not prove.

--failover: b seals the strip and its owner is killed before step 4, so the proof is the stored.RecordWholeView of K239.
--control: b's appends are not lost.
Usage: aborted_parts_pass_for_whole_view.py SHEAF_BINARY [--failover] [--control]"""
import http.client
import json
import random
import signal
import threading
import time

from cluster import (AGREED, IS_CONTROL, Cluster, call_method, create_overlap, create_topology, create_triples, get_address, has_flag, heal_network,
                     is_acknowledged, partition_network, read_overlap, run_main, run_nft, wait_until, write_values)

KEY_COUNT, ATTEMPT_COUNT = 1000, 3
# A datagram with only a FragmentAck has 89 or 90 bytes, and one with an Exchange at least 95.
REPLY_FILTER = "udp sport 7003-7005 udp dport 7000-7002 udp length > 92"
APPEND_FILTER = "udp sport 7003 udp dport 7004-7005 udp length > 700 quota over 60 kbytes"


def create_file(generation: int) -> dict:
    tiles = [{"name": "a", "node": "n0"}, {"name": "b", "node": "n3"}, {"name": "c", "node": "n4", "private_strips": ["yard"]}]
    overlaps = [create_overlap("a", "b", "line"), create_overlap("b", "c", "line")][:generation]
    return create_topology(create_triples(6), tiles, overlaps, generation) | {"fields": [{"name": "position", "type": "integer"}, {"name": "note", "type": "text"}]}


def drop_datagrams(table: str, match: str) -> None:
    run_nft(f"add table inet {table}\nadd chain inet {table} in {{ type filter hook input priority 1; }}\nadd rule inet {table} in {match} drop\n")


def delete_table(table: str) -> None: run_nft(f"add table inet {table}\ndelete table inet {table}\n")


def raise_reply_timeout(cluster: Cluster) -> None:
    """Delays one reply by 110 ms, so that the large request commits before a's third timeout."""
    is_done = threading.Event()
    def read_repeatedly() -> None:
        while not is_done.is_set():
            read_overlap(0, "a", "a-b")
            time.sleep(0.03)
    reader = threading.Thread(target=read_repeatedly)
    reader.start()
    time.sleep(0.2)
    cluster.nodes[3].send_signal(signal.SIGSTOP)
    time.sleep(0.11)
    is_done.set()
    cluster.nodes[3].send_signal(signal.SIGCONT)
    reader.join()


def run_attempt() -> dict:
    """Returns the final read of b-c."""
    cluster = Cluster(create_file(1), "--disable-balancing").bootstrap_nodes()
    cluster.command_node = 5
    for value in (1, 2):
        assert is_acknowledged(write_values(0, "a", "line", train=value))
        cluster.wait_until_settled()
    notes = [{"strip": "line", "field": "note", "key": f"n{index}", "value": {"text": random.randbytes(500).hex()}} for index in range(16)]
    positions = [{"strip": "line", "field": "position", "key": random.randbytes(120).hex(), "value": {"integer": 20}} for _ in range(KEY_COUNT)]
    requests = [(http.client.HTTPConnection(get_address(0), timeout=6), json.dumps({"tile": "a", "writes": writes}).encode()) for writes in (notes, positions)]
    raise_reply_timeout(cluster)
    drop_datagrams("replies", REPLY_FILTER)
    if not IS_CONTROL: drop_datagrams("appends", APPEND_FILTER)
    for connection, body in requests:
        connection.request("POST", "/sheaf.v1.SheafService/Write", body, {"Content-Type": "application/json"})
        if body is requests[0][1]: time.sleep(0.006)
    threading.Thread(target=read_overlap, args=(0, "a", "a-b")).start()
    time.sleep(1.2)
    delete_table("appends")
    assert all(is_acknowledged(json.loads(connection.getresponse().read())) for connection, _ in requests)
    time.sleep(2.5)
    partition_network([0, 1, 2], [3, 4, 5])
    if has_flag("failover"):
        for _ in range(4): read_overlap(3, "b", "a-b")
        cluster.kill_nodes(3)
        assert wait_until(lambda: "cells" in call_method(5, "ReadTile", tile="b", local=True), 10)
    cluster.run_command("topology", "apply", cluster.save_topology(create_file(2)), "--timeout", "4s", must_succeed=False)
    time.sleep(0.7)
    response = read_overlap(4, "c", "b-c")
    heal_network()
    delete_table("replies")
    cluster.kill_nodes(*cluster.nodes)
    assert "status" in response, response
    return response


def main() -> tuple[bool, str]:
    for _ in range(ATTEMPT_COUNT):
        response = run_attempt()
        key_count = sum(cell["value"].get("integer") == "20" for cell in response.get("cells", []))
        summary = f"b-c is {response['status']} with {key_count} of one request's {KEY_COUNT} keys"
        if response["status"] == AGREED and 0 < key_count < KEY_COUNT: return True, summary
        print(summary)
    return False, "no agreed read has a part of the request"


run_main(main)
