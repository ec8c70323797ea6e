#!/usr/bin/env python3
"""A TypeScript client's write of an exclusive key, of unknown outcome, replaces its later, acknowledged one (typescript.md: "unknown"; P4; K487).

A tile with a reused name advises an ID. A proxy delays the first two requests under it: an ordinary write, and one of an exclusive key. If the tile
expires the next claim, the client gives the strip's claims a new ID. That expiry must still hold once the ordinary write has arrived and
the tile knows the producer. Otherwise the delayed claim commits after the acknowledged one.

--control: the added tile has a new name.
Usage: typescript_claim_passes_own_expiry.py SHEAF_BINARY [--control]
It needs 'npm ci' in client/typescript."""
import json
import subprocess
import sys
from pathlib import Path

from cluster import IS_CONTROL, Cluster, create_topology, create_triples, run_main

sys.path.append(str(Path(__file__).resolve().parents[1]))
from common.typescript import bundle_program

PROGRAM = """
import http from "node:http";
import { Client, createPut } from "./src/index.ts";
const tile = process.argv[2];
const delayedRequests = [];
let abortController, undelayedCount = 0;
http.createServer(async (request, response) => {
  const body = Buffer.concat(await request.toArray());
  const forwardRequest = () => new Promise((resolve) => http.request({ port: 8000, host: "127.0.0.1", path: request.url, method: request.method, headers: request.headers },
    (answer) => { answer.pipe(response.writeHead(answer.statusCode, answer.headers)); resolve(); }).end(body));
  if (abortController && request.url.endsWith("/Write") && undelayedCount-- <= 0) {
    delayedRequests.push(forwardRequest);
    abortController.abort();
  } else {
    forwardRequest();
  }
}).listen(9000, "127.0.0.1");
const client = new Client({ seeds: ["http://127.0.0.1:9000"], followsOwner: false });
const sendWrites = (...writes) => client.write(tile, writes, { signal: abortController?.signal }).then(() => "acknowledged", (error) => error.message);
const createWrite = (field, value) => createPut("track", field, "train", value);
const outcomes = [];
undelayedCount = tile === "west" ? 1 : 0; // The first attempt gets the advised ID.
for (const field of ["position", "block"]) {
  abortController = new AbortController();
  outcomes.push(await sendWrites(createWrite(field, 100n)));
}
abortController = undefined;
do {
  outcomes.push(await sendWrites(createWrite("block", 200n)));
} while (outcomes.at(-1) !== "acknowledged" && outcomes.length < 6);
for (const forwardRequest of delayedRequests) {
  await forwardRequest();
}
console.log(JSON.stringify(outcomes));
process.exit(0);
"""


def create_generation(generation: int, tile: str | None) -> dict:
    tiles = [{"name": name, "node": "n0", "private_strips": [strip]} for name, strip in (("east", "yard"), (tile, "track")) if name]
    topology = create_topology(create_triples(3), tiles, generation=generation)
    topology["fields"] += [{"name": "block", "type": "integer", "exclusive": True}]
    return topology


def main() -> tuple[bool, str]:
    cluster, tile = Cluster(create_generation(1, "west")).bootstrap_nodes(), "north" if IS_CONTROL else "west"
    program = f"{cluster.directory}/writer.mjs"
    bundle_program(PROGRAM, program)
    for generation, name in ((2, None), (3, tile)):
        cluster.apply_topology(create_generation(generation, name), "--delete-data")
        cluster.wait_until_settled()
    outcomes = json.loads(subprocess.check_output(["node", program, tile], timeout=60))
    assert "unknown" in outcomes[0] and "unknown" in outcomes[1] and outcomes[-1] == "acknowledged", outcomes
    block = next(cell for cell in json.loads(cluster.run_command("get", tile, "--json").stdout)["cells"] if cell["field"] == "block")
    return int(block["value"]["integer"]) != 200, f"outcomes: {outcomes}; the last acknowledged value is 200, and the tile has {block}"


run_main(main)
