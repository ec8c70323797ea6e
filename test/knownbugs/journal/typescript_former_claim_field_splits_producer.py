#!/usr/bin/env python3
"""A TypeScript client's ordinary request of unknown outcome replaces its later, acknowledged write (typescript.md: "unknown"; P4; K488).

If a tile with a reused name expires the client's first claim, the client gives requests with that field a second producer for good. The field
is then removed, and added again as an ordinary one. A request with it and another field has no order with the requests of that other field alone.
A proxy delays such a request until the client has given up.

--control: the added tile has a new name.
--forwarded: another tile, which is added with it, decides the strip and expires the claim (K489).
Usage: typescript_former_claim_field_splits_producer.py SHEAF_BINARY [--control] [--forwarded]
It needs 'npm ci' in client/typescript."""
import json
import subprocess
import sys
from pathlib import Path

from cluster import IS_CONTROL, Cluster, create_overlap, create_topology, create_triples, run_main, start_process

sys.path.append(str(Path(__file__).resolve().parents[1]))
from common.typescript import bundle_program

IS_FORWARDED = "--forwarded" in sys.argv
PROGRAM = """
import http from "node:http";
import { Client, createPut } from "./src/index.ts";
const tile = process.argv[2];
const delayedRequests = [];
let abortController;
http.createServer(async (request, response) => {
  const body = Buffer.concat(await request.toArray());
  const forwardRequest = () => new Promise((resolve) => http.request({ port: 8000, host: "127.0.0.1", path: request.url, method: request.method, headers: request.headers },
    (answer) => { answer.pipe(response.writeHead(answer.statusCode, answer.headers)); resolve(); }).end(body));
  if (abortController && request.url.endsWith("/Write")) {
    delayedRequests.push(forwardRequest);
    abortController.abort();
  } else {
    forwardRequest();
  }
}).listen(9000, "127.0.0.1");
const client = new Client({ seeds: ["http://127.0.0.1:9000"], followsOwner: false });
const sendWrites = (...writes) => client.write(tile, writes, { signal: abortController?.signal }).then(() => "acknowledged", (error) => error.message);
const createWrite = (field, value) => createPut("track", field, "train", value);
const outcomes = [await sendWrites(createWrite("block", 1n))];
console.log("claimed");
await process.stdin.toArray();
outcomes[0] = await sendWrites(createWrite("block", 1n));
abortController = new AbortController();
outcomes.push(await sendWrites(createWrite("block", 2n), createWrite("position", 100n)));
abortController = undefined;
outcomes.push(await sendWrites(createWrite("position", 200n)));
await Promise.all(delayedRequests.map((forwardRequest) => forwardRequest()));
console.log(JSON.stringify(outcomes));
process.exit(0);
"""


def create_generation(generation: int, tile: str | None, is_exclusive: bool | None = True) -> dict:
    if IS_FORWARDED and tile:
        # The deciding tile is first by name. It is added with the called tile, so both have the same range of issue times.
        names = ["east", f"deciding-{tile}", tile]
        tiles, overlaps = [{"name": name, "node": "n0", "private_strips": [f"{name}-yard"]} for name in names], [create_overlap(*names[1:], "track")]
    else:
        tiles, overlaps = [{"name": name, "node": "n0", "private_strips": [strip]} for name, strip in (("east", "east-yard"), (tile, "track")) if name], []
    topology = create_topology(create_triples(3), tiles, overlaps, generation)
    if is_exclusive is not None:
        topology["fields"].append({"name": "block", "type": "integer", "exclusive": is_exclusive})
    return topology


def main() -> tuple[bool, str]:
    cluster, tile = Cluster(create_generation(1, "west")).bootstrap_nodes(), "north" if IS_CONTROL else "west"
    program = f"{cluster.directory}/writer.mjs"
    bundle_program(PROGRAM, program)
    for generation, name in ((2, None), (3, tile)):
        cluster.apply_topology(create_generation(generation, name), "--delete-data")
        cluster.wait_until_settled()
    writer = start_process(["node", program, tile], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert writer.stdout.readline() == "claimed\n"
    for generation, is_exclusive in ((4, None), (5, False)):
        cluster.apply_topology(create_generation(generation, tile, is_exclusive), "--delete-data")
        cluster.wait_until_settled()
    outcomes = json.loads(writer.communicate(timeout=60)[0])
    assert outcomes[0] == outcomes[2] == "acknowledged" and "unknown" in outcomes[1], outcomes
    position = next(cell for cell in json.loads(cluster.run_command("get", tile, "--json").stdout)["cells"] if cell["field"] == "position")
    return int(position["value"]["integer"]) != 200, f"outcomes: {outcomes}; the last acknowledged position is 200, and the tile has {position}"


run_main(main)
