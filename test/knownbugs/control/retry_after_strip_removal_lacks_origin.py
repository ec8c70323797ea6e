#!/usr/bin/env python3
"""Usage: retry_after_strip_removal_lacks_origin.py SHEAF_BINARY [--control]

t2 joins the strip "line", and writes one key twice. The strip is then removed from every tile, and the second request is retried.
The retry must get the first result (W5). With --control, only t2 leaves the strip.
"""

from sheaf_cluster import Cluster, SetupError, copy_next_generation, create_line_topology, create_overlap, run_script, wait_until


def check_retry(binary, is_control):
    topology = create_line_topology(3, 3)
    topology["overlaps"][1] = create_overlap("o1", "t1", "t2", "border")
    with Cluster(binary, topology) as cluster:
        def set_strips(*strips, removes_line=False):
            changed = copy_next_generation(cluster.topology)
            changed["overlaps"][1] = create_overlap("o1", "t1", "t2", *strips)
            if removes_line:
                changed["overlaps"][0] = create_overlap("o0", "t0", "t1", "other")
            cluster.apply_topology(changed, "--delete-data", "--revert")

        set_strips("border", "line")
        if not wait_until(lambda: cluster.write_value("n0", "t2", "line", "key", 1), 20):
            raise SetupError("t2 accepts no write")
        request = {"tile": "t2", "producerId": "gateway", "sequence": 1,
                   "writes": [{"strip": "line", "field": "position", "key": "key", "value": {"integer": 2}}]}
        results = []
        for is_retry in (False, True):
            if is_retry:
                set_strips("border", removes_line=not is_control)
            if not wait_until(lambda: results.append(cluster.call_method("n0", "Write", **request)["results"]) is None, 20):
                raise SetupError("the request gets no result")
        return results[0] != results[1], f"first result {results[0]}, retry {results[1]}"


run_script(check_retry)
