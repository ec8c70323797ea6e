#!/usr/bin/env python3
"""A TypeScript client's ordinary writes of one field are refused with invalid_argument until the client is replaced (TS2, W12).

Tile "central" has a reused name and decides strip "track", so it advises a producer ID in its high range of issue times for the claims through
"east". The exclusive field is then removed and added again as an ordinary one. The client still sends it under that ID, which "east" refuses
as invalid instead of expired, since checkProducer converts only the refusals of claims.

--control: the name of "central" is not reused.
Usage: typescript_claim_stamp_refuses_ordinary_writes.py SHEAF_BINARY [--control]
It needs 'npm ci' in client/typescript."""
import os
import subprocess
import sys
import time

from cluster import IS_CONTROL, Cluster, create_overlap, create_topology, create_triples, run_main, start_process

sys.path.append(os.path.join(os.path.dirname(__file__), os.pardir))
from common.typescript import bundle_program

PROGRAM = """
import readline from "node:readline";
import { Client, createPut } from "./src/index.ts";
const client = new Client({ seeds: ["http://127.0.0.1:8000"] });
for await (const field of readline.createInterface({ input: process.stdin })) {
  console.log(await client.write("east", [createPut("track", field, "train", 1n)]).then(() => "acknowledged", (error) => error.message));
}
"""


def main() -> tuple[bool, str]:
    speed, holder = {"name": "speed", "type": "integer"}, {"name": "holder", "type": "integer"}
    exclusive_holder, generation = holder | {"exclusive": True}, 0

    def create_generation(names: list[str], fields: list[dict]) -> dict:
        nonlocal generation
        generation += 1
        tiles = [{"name": name, "node": "n0", "private_strips": [f"{name}-yard"]} for name in ["depot", *names]]
        topology = create_topology(create_triples(3), tiles, [create_overlap("east", "central", "track")] if len(names) == 2 else [], generation)
        topology["fields"] += fields
        return topology

    def apply_generation(names: list[str], fields: list[dict]) -> None:
        cluster.apply_topology(create_generation(names, fields), "--delete-data")
        cluster.wait_until_settled()

    def write_field(field: str) -> str:
        print(field, file=client.stdin, flush=True)
        return client.stdout.readline().strip()

    first_names = ["central"] * (not IS_CONTROL)
    cluster, fields = Cluster(create_generation(first_names, [exclusive_holder])).bootstrap_nodes(), [exclusive_holder, speed]
    # Each reuse of a name raises its range of issue times. "central" is first by name, so it decides the strip.
    for names in [[], ["central"], ["east", "central"]]:
        apply_generation(names, fields)
    program = f"{cluster.directory}/client.mjs"
    bundle_program(PROGRAM, program)
    client = start_process(["node", program], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert any(write_field("holder") == "acknowledged" for _ in range(3))
    apply_generation(["east", "central"], [speed])
    apply_generation(["east", "central"], [speed, holder])
    outcomes = []
    for _ in range(5):
        outcomes.append(write_field("holder"))
        time.sleep(0.5)
    return "acknowledged" not in outcomes, f"{outcomes.count('acknowledged')} of 5 ordinary writes are acknowledged; the last: {outcomes[-1]}"


run_main(main)
