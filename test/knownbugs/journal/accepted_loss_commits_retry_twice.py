#!/usr/bin/env python3
"""After accept-data-loss, a retry commits a second time, over a healthy tile's later acknowledged write (W5, P1).

n5 is down. Tile a commits "free" (0) with a sequence on n3 and n4, and b then acknowledges "occupied" (1) over it. n3 and n4 lose their disks,
and the operator accepts the loss. The write itself returns from b, but its receipt does not, so the tile must not admit the old producer.

--undated: the producer ID has no timestamp.
--ahead: its timestamp is 5 minutes ahead.
--control: n5 loses its disk too, and the log is recreated.
Usage: accepted_loss_commits_retry_twice.py SHEAF_BINARY [--undated | --ahead] [--control]"""
import time

from cluster import (AGREED, IS_CONTROL, Cluster, call_method, create_overlap, create_topology, create_triples, describe_response, get_values,
                     has_flag, is_acknowledged, read_overlap, run_main, wait_until, write_values)


def main() -> tuple[bool, str]:
    tiles = [{"name": "a", "node": "n3"}, {"name": "b", "node": "n0"}]
    cluster = Cluster(create_topology(create_triples(6), tiles, [create_overlap("a", "b", "border")]), "--disable-balancing").bootstrap_nodes()
    issue_time = int(time.time() * 1000) + (300_000 if has_flag("ahead") else 0)
    request = {"tile": "a", "producerId": "gateway" if has_flag("undated") else f"@{issue_time}:gateway", "sequence": 1,
               "writes": [{"strip": "border", "field": "position", "key": "block", "value": {"integer": 0}}]}
    cluster.kill_nodes(5)
    first = wait_until(lambda: is_acknowledged(response := call_method(3, "Write", **request)) and response, 10)
    assert wait_until(lambda: get_values(read_overlap(0, "b", "a-b")) == {"block": 0}, 10)
    assert is_acknowledged(write_values(0, "b", "border", block=1))
    cluster.kill_nodes(3, 4)
    for index in (3, 4, 5)[:2 + IS_CONTROL]: cluster.wipe_node(index)
    for index in (3, 4, 5): cluster.start_node(index, *["--recreate-lost-logs"] * IS_CONTROL)
    assert IS_CONTROL or wait_until(lambda: "a goes on" in cluster.run_command("cluster", "accept-data-loss", "--all", must_succeed=False).stdout, 30)
    cluster.wait_until_settled()
    assert get_values(read_overlap(3, "a", "a-b")) == {"block": 1}
    retry, read = call_method(3, "Write", **request), read_overlap(0, "b", "a-b")
    assert read.get("status") == AGREED, read
    return get_values(read) != {"block": 1}, (f"first result {first['results']}; retry {retry.get('results') or describe_response(retry)}; "
                                              f"b had acknowledged 1, and reads {describe_response(read)}")

run_main(main)
