#!/usr/bin/env python3
"""TC10: a dead node that has stored a tile's removal cannot be removed without --abandon-writes.

1. The tile depot is down to the voters n0 and n2. n2 dies. The tile is removed, and then n2. The cluster is settled.
2. n0 dies, and the controller restarts. The generation that removes n0 does not complete.

--control: the controller does not restart.
Usage: dead_paired_holder_blocks_removal.py SHEAF_BINARY [--control]"""
import json
import time
from cluster import Cluster, IS_CONTROL, create_node, create_topology, create_triples, is_acknowledged, run_main, write_values


def main():
    nodes = create_triples(6)  # The cluster state is placed on the last node and its backups.
    tiles = [{"name": "west", "node": "n3", "private_strips": ["line"]}, {"name": "depot", "node": "n0", "private_strips": ["yard"]}]
    cluster = Cluster(create_topology(nodes, tiles))
    cluster.bootstrap_nodes()
    cluster.command_node, generations = 3, iter(range(2, 10))

    def apply_generation(tiles):
        path = cluster.save_topology(create_topology(nodes, tiles, generation=next(generations)))
        result = cluster.run_command("topology", "apply", path, "--delete-data", "--timeout", "15s", must_succeed=False)
        print("apply exits with", result.returncode, result.stdout.splitlines()[-2:])
        return result

    time.sleep(2)
    cluster.kill_nodes(1)
    time.sleep(4)
    assert is_acknowledged(write_values(0, "depot", "yard", before=1))
    cluster.kill_nodes(0, 2)
    for index in (0, 1): cluster.start_node(index)
    time.sleep(3)
    assert apply_generation(tiles[:1]).returncode == 0
    time.sleep(2)
    nodes = [create_node(0, (1, 3)), create_node(1, (3, 4)), *nodes[3:]]
    assert apply_generation(tiles[:1]).returncode == 0
    cluster.wait_until_settled()
    cluster.kill_nodes(0)
    if not IS_CONTROL:
        index = int(json.loads(cluster.run_command("status", "--json", must_succeed=False).stdout.split("\nsheaf:")[0])["controller"]["node"][1:])
        cluster.stop_nodes(index)
        cluster.start_node(index)
    time.sleep(4)
    nodes = nodes[1:]
    removal = apply_generation(tiles[:1])
    assert removal.returncode == 0 or "may still serve" in removal.stdout
    return removal.returncode != 0, removal.stdout.splitlines()[-1]


run_main(main)
