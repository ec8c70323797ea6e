#!/usr/bin/env python3
"""A retry commits again on a tile that was removed and added again, and replaces a later acknowledged write (W5, P1).

1. Tile b commits value 1 as sequence 1 of a timestamped producer. Its neighbour a then overwrites it with 2.
2. Generation 2 removes b, and generation 3 adds it again.
3. The identical request is retried, and the key's agreed value becomes 1 again.

With --field, the generations remove and add the field instead, and the identical retry gets `already_exists`, marked as refused.
With --control, the generations change nothing.

Usage: retry_commits_twice_on_recreated_tile.py SHEAF_BINARY [--field] [--control]"""

import sys
import time

from sheaf_cluster import CallError, Cluster, copy_next_generation, create_node, create_overlap, create_topology, remove_tile, run_script


def check_retry(binary, is_control):
    tiles = [{"name": name, "node": f"n{index}"} for index, name in enumerate("abc")]
    topology = create_topology([create_node(index) for index in range(3)], tiles, [create_overlap("c-a", "c", "a", "line"), create_overlap("a-b", "a", "b", "line")])
    with Cluster(binary, topology) as cluster:
        request = {"tile": "b", "producerId": f"@{time.time_ns() // 1_000_000}:gateway", "sequence": 1,
                   "writes": [{"strip": "line", "field": "position", "key": "train", "value": {"integer": 1}}]}
        first_results, start_time = cluster.call_method("n1", "Write", **request)["results"], time.monotonic()
        cluster.wait_until_settled()
        cluster.write_value("n0", "a", "line", "train", 2)
        reduced = copy_next_generation(topology)
        if not is_control and "--field" in sys.argv:
            del reduced["fields"][0]
        elif not is_control:
            remove_tile(reduced, "b")
        cluster.apply_topology(reduced, "--delete-data")
        cluster.apply_topology({**topology, "generation": 3})
        cluster.wait_until_settled()
        try:
            results = cluster.call_method("n1", "Write", **request)["results"]
        except CallError as error:
            return error.code == "already_exists", f"the identical retry fails with {error} (refused: {error.is_refused})"
        delay_seconds = time.monotonic() - start_time
        response = cluster.call_method("n0", "ReadOverlap", tile="a", overlap="a-b", timeoutMs=2000)
        return results != first_results, f"the retry after {delay_seconds:.1f} s returns {results}, expected {first_results}; a-b is {response['status']} with {response.get('cells')}"


run_script(check_retry)
