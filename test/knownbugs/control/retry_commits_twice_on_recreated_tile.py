#!/usr/bin/env python3
"""A retry commits again on a tile that was removed and added again, and replaces a later acknowledged write (W5, P1).

1. Tile b commits value 1 as sequence 1 of a producer whose clock is 10 minutes ahead. Its neighbour a then overwrites it with 2.
2. All nodes are killed, and those of b never return. Generation 2 removes b with --abandon-writes, and generation 3 adds it again.
3. The identical request is retried, and the key's agreed value becomes 1 again.

With --control, the producer's clock is correct.

Usage: retry_commits_twice_on_recreated_tile.py SHEAF_BINARY [--control]"""

import time

from sheaf_cluster import CallError, Cluster, copy_next_generation, create_node, create_overlap, create_topology, remove_tile, run_script

CLOCK_OFFSET_MS = 600_000


def check_retry(binary, is_control):
    nodes = [create_node(index, backups=[f"n{index // 3 * 3 + (index + step) % 3}" for step in (1, 2)]) for index in range(9)]
    tiles = [{"name": "a", "node": "n0"}, {"name": "b", "node": "n3"}, {"name": "c", "node": "n2"}]
    topology = create_topology(nodes, tiles, [create_overlap("c-a", "c", "a", "line"), create_overlap("a-b", "a", "b", "line")])
    with Cluster(binary, topology) as cluster:
        request = {"tile": "b", "producerId": f"@{time.time_ns() // 1_000_000 + (0 if is_control else CLOCK_OFFSET_MS)}:gateway", "sequence": 1,
                   "writes": [{"strip": "line", "field": "position", "key": "train", "value": {"integer": 1}}]}
        first_results, start_time = cluster.call_method("n3", "Write", **request)["results"], time.monotonic()
        cluster.wait_until_settled()
        cluster.write_value("n0", "a", "line", "train", 2)
        remaining_nodes = nodes[:3] + nodes[6:]
        for node in nodes:
            cluster.kill_node(node["name"])
        for node in remaining_nodes:
            cluster.start_node(node["name"])
        time.sleep(3)
        cluster.apply_topology(remove_tile(copy_next_generation(topology), "b") | {"nodes": remaining_nodes}, "--delete-data", "--abandon-writes")
        tiles[1]["node"] = "n1"
        cluster.apply_topology(topology | {"generation": 3, "nodes": remaining_nodes}, "--revert")
        cluster.wait_until_settled()
        try:
            results = cluster.call_method("n1", "Write", **request)["results"]
        except CallError as error:
            if error.code != "out_of_range":
                raise
            return False, f"the identical retry fails with {error} (refused: {error.is_refused})"
        delay_seconds = time.monotonic() - start_time
        response = cluster.call_method("n0", "ReadOverlap", tile="a", overlap="a-b", timeoutMs=2000)
        return results != first_results, f"the retry after {delay_seconds:.1f} s returns {results}, expected {first_results}; a-b is {response['status']} with {response.get('cells')}"


run_script(check_retry)
