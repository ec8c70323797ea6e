#!/usr/bin/env python3
"""After accept-data-loss, two different claims of one key get the same version (B3, P1, P2, P16).

A claim's timestamp is its producer ID's time if that is ahead of the tile's clock (computeMinClaimTimestamp), and so above the time
of the acceptance. The producer's next claim of the key repeats the lost claim's version, unless the tile waits for its neighbours.

The client's clock is 1 min ahead. n5 is down while a grants block=2, which b gets. n3 and n4 lose their disks, and the operator accepts the
loss while b is cut off, and resets the claims. a gets a claim of block=1 before the cut heals, and again afterwards if it has refused that.

--twice: two claims are lost, so the second has a higher timestamp than the new one.
--readded: every clock is correct. The claims go through a tile c whose name was used before, and which advises a stamp 10 min ahead.
--control: the client's clock is correct.
Usage: accepted_loss_reuses_claim_version.py SHEAF_BINARY [--twice] [--readded] [--control]"""
import re
import time

from cluster import (AGREED, IS_CONTROL, Cluster, call_method, create_overlap, create_topology, create_triples, describe_response, get_values, has_flag,
                     heal_network, is_acknowledged, partition_network, read_overlap, run_main, wait_until)

CLOCK_LEAD_MS = 0 if IS_CONTROL or has_flag("readded") else 60_000
CALLED_TILE = "c" if has_flag("readded") else "a"


class Claimant:
    def __init__(self) -> None:
        self.producer_id, self.sequence = "", 0

    def claim_block(self, value: int, key: str = "block") -> str | None:
        """Returns the fencing token, or None if the tile waits for lost claims. It takes the advised producer ID after an expiry."""
        for _ in range(50):
            self.producer_id, self.sequence = self.producer_id or f"@{int(time.time() * 1000) + CLOCK_LEAD_MS}:dispatcher", self.sequence + 1
            response = call_method(3, "Write", tile=CALLED_TILE, producerId=self.producer_id, sequence=self.sequence,
                                   writes=[{"strip": "border", "field": "position", "key": key, "value": {"integer": value}}])
            if is_acknowledged(response):
                return response["results"][0]["version"]["timestamp"]
            if "may hold lost writes" in response["message"]:
                return None
            if advice := re.search(r"stamp above (\d+)", response["message"]):
                self.producer_id = f"@{int(advice[1]) + 1}:dispatcher"
            time.sleep(0.2)
        raise AssertionError(response)


def create_generation(generation: int, has_tile_c: bool) -> dict:
    tiles = [{"name": "a", "node": "n3"}, {"name": "b", "node": "n0"}] + [{"name": "c", "node": "n3"}] * has_tile_c
    topology = create_topology(create_triples(9), tiles, [create_overlap("a", tile["name"], "border") for tile in tiles[1:]], generation)
    has_field = generation > 1 or not has_flag("readded")  # The advice concerns only fields that an apply has added.
    topology["fields"] = [{"name": "note", "type": "text"}] + [{"name": "position", "type": "integer", "exclusive": True}] * has_field
    return topology


def main() -> tuple[bool, str]:
    cluster, claimant = Cluster(create_generation(1, has_flag("readded")), "--disable-balancing").bootstrap_nodes(), Claimant()
    if has_flag("readded"):
        for generation in (2, 3): cluster.apply_topology(create_generation(generation, generation == 3), "--delete-data")
    print(f"another key's token is {int(claimant.claim_block(0, 'other')) / 1e6 - time.time():.0f} s ahead")
    cluster.wait_until_settled()
    cluster.kill_nodes(5)
    lost_tokens = [claimant.claim_block(2) for _ in range(1 + has_flag("twice"))]
    assert wait_until(lambda: get_values(read_overlap(0, "b", "a-b")).get("block") == 2, 10)
    cluster.kill_nodes(3, 4)
    partition_network([0, 1, 2], [3, 4, 5])  # The cluster state is on n6 to n8.
    for index in (3, 4): cluster.wipe_node(index)
    for index in (3, 4, 5): cluster.start_node(index)
    assert wait_until(lambda: "a goes on" in cluster.run_command("cluster", "accept-data-loss", "--all", must_succeed=False).stdout, 30)
    time.sleep(2)
    cluster.run_command("cluster", "accept-data-loss", "--all", must_succeed=False)
    cluster.run_command("cluster", "reset-claims")
    token = claimant.claim_block(1)
    heal_network()
    if (token is None or has_flag("twice")) and wait_until(lambda: "its log lacks writes" in cluster.run_command("status", must_succeed=False).stdout, 10):
        print(cluster.run_command("cluster", "accept-data-loss", "--all").stdout.strip())
    wait_until(lambda: read_overlap(0, "b", "a-b").get("status") == AGREED, 30)
    token = token or wait_until(lambda: claimant.claim_block(1), 10)
    wait_until(lambda: read_overlap(0, "b", "a-b").get("status") == AGREED, 30)
    reads = [read_overlap(3, "a", "a-b"), read_overlap(0, "b", "a-b")]
    conflicts = [conflict for read in reads for cell in read.get("cells", []) for conflict in cell.get("conflicts", [])]
    return (any(read.get("status") != AGREED or get_values(read)["block"] != 1 for read in reads),
            f"the lost claims of 2 had the tokens {lost_tokens}, and the acknowledged one of 1 has {token}; after the heal a reads "
            f"{describe_response(reads[0])}, and b {describe_response(reads[1])}; conflicts {conflicts}")

run_main(main)
