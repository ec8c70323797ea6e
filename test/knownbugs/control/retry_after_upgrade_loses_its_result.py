"""P2: a retry does not get its first result if stored format 3 committed the request, and its field is removed after the upgrade.

The receipt hashes the ID of a field that generation 2 added. With --control, SHEAF_BINARY runs from the start.
Usage: retry_after_upgrade_loses_its_result.py SHEAF_BINARY FORMAT_3_BINARY [--control]
"""

import os
import sys
import time

from sheaf_cluster import CallError, Cluster, copy_next_generation, create_line_topology, run_script


def check_retry(binary, is_control):
    first = create_line_topology(3, 2)
    with Cluster(binary if is_control else os.path.abspath(sys.argv[2]), first) as cluster:
        second = copy_next_generation(first)
        second["fields"].append({"name": "speed", "type": "integer"})
        cluster.apply_topology(second)
        write = {"strip": "line", "field": "speed", "key": "k", "value": {"integer": 1}}
        request = {"tile": "t0", "producerId": f"@{int(time.time() * 1000)}:gateway", "sequence": 1, "writes": [write]}
        expected = cluster.call_method("n0", "Write", **request)["results"]

        names = list(cluster.processes)
        for name in names:
            cluster.stop_node(name)
        cluster.binary = binary
        for name in names:
            cluster.start_node(name)
        time.sleep(4)
        cluster.apply_topology({**first, "generation": 3}, "--delete-data")
        try:
            actual = cluster.call_method("n0", "Write", **request)["results"]
        except CallError as error:
            actual = error
        return actual != expected, f"the retry got {actual}, expected {expected}"


run_script(check_retry)
