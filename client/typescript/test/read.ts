// Checks the sessions and the routing of reads against scripted nodes.

import assert from "node:assert/strict";
import { test } from "node:test";
import { fromBinary } from "@bufbuild/protobuf";
import * as sheaf from "@sarnhold-transit/sheafstore";
import { Client, OverlapStatus, UnsettledReason } from "@sarnhold-transit/sheafstore";
import { encodeMessage, startNode } from "./scripted_node.js";
import { hangTimeoutMs, waitUntil } from "./wait.js";

const overlap = { tile: "west", overlap: "west-central" };
const timeouts = { responseTimeoutMs: hangTimeoutMs, retryTimeoutMs: hangTimeoutMs };

for (const [name, status, code, message, expectedSession] of [
  ["an outage", 503, "unavailable", "no backup answers; a read with session or allowStale is answered unsettled", "0001"],
  ["an overload", 429, "resource_exhausted", "too many requests", "0001"],
  ["the recreation of the tile", 400, "invalid_argument", 'session "0001" is from a removed tile "west"', ""],
  ["a restore", 503, "unavailable", `session "0001" is from a later tile "west" than this node's topology has; retry`, ""],
] as const) {
  test(`a read ${expectedSession ? "keeps" : "forgets"} the session after ${name}`, async (t) => {
    let readCount = 0;
    const url = await startNode(t, (response, method) => {
      if (method === "ReadOverlap" && readCount++ === 0) {
        return response.writeHead(status, { "Content-Type": "application/json" }).end(JSON.stringify({ code, message }));
      }
      return response.end(method === "Write" ? encodeMessage(sheaf.WriteResponseSchema, { session: "0001" }) : undefined);
    });
    const client = new Client({ seeds: [url], ...timeouts });
    await client.write("west", []);
    await client.readOverlap(overlap);
    assert.equal(client.getSession("west"), expectedSession);
  });
}

const unconfirmed = { status: OverlapStatus.UNSETTLED, reason: UnsettledReason.OWNER_UNCONFIRMED };
const unconfirmedOverlap = encodeMessage(sheaf.ReadOverlapResponseSchema, unconfirmed);

test("reads of an overlap leave an unconfirmed node for one that reaches the owner", async (t) => {
  const bodies = [unconfirmedOverlap, encodeMessage(sheaf.ReadOverlapResponseSchema, { status: OverlapStatus.AGREED })];
  const seeds = await Promise.all(bodies.map((body) => startNode(t, (response, method) => response.end(method === "ReadOverlap" ? body : undefined))));
  const client = new Client({ seeds, ...timeouts });
  await waitUntil(async () => (await client.readOverlap({ ...overlap, allowStale: true })).status === OverlapStatus.AGREED);
  assert.equal(client.getUrl("east"), seeds[0], "the calls of another tile moved too");
});

for (const overlaps of [[unconfirmed], []]) {
  test(`reads of ${overlaps.length > 0 ? "shared" : "private"} strips leave an unconfirmed node`, async (t) => {
    const bodies = [{ overlaps, cells: [{ settled: false }] }, { cells: [{ settled: true }] }].map((page) => encodeMessage(sheaf.ReadTileResponseSchema, page));
    const seeds = await Promise.all(bodies.map((body) => startNode(t, (response, method) => response.end(method === "ReadTile" ? body : undefined))));
    const client = new Client({ seeds, ...timeouts });
    await waitUntil(async () => (await client.readTilePages({ tile: "west", session: "0001" }).next()).value!.cells[0].settled);
  });
}

for (const status of [200, 503]) {
  test(`reads stay at an unconfirmed node while the other is ${status === 200 ? "unconfirmed" : "unavailable"}`, async (t) => {
    const startUnconfirmedNode = (code: number) => startNode(t, (response, method) => response.writeHead(code).end(method === "ReadOverlap" ? unconfirmedOverlap : undefined));
    const seeds = await Promise.all([200, status].map(startUnconfirmedNode));
    const sessions: string[] = [];
    const recordRequest: typeof fetch = (url, init) => {
      if (String(url).startsWith(`${seeds[1]}/`) && String(url).endsWith("/ReadOverlap")) {
        sessions.push(fromBinary(sheaf.ReadOverlapRequestSchema, init!.body as Uint8Array).session);
      }
      return fetch(url, init);
    };
    const client = new Client({ seeds, fetch: recordRequest, ...timeouts });
    await waitUntil(async () => {
      assert.equal((await client.readOverlap({ ...overlap, session: "0001" })).reason, UnsettledReason.OWNER_UNCONFIRMED);
      return sessions.length >= 2;
    });
    assert(!sessions.includes("0001"), "the second seed received a caller's read, expected only probes, which have no session");
  });
}
