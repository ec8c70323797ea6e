// Checks the sessions and the routing of reads against scripted nodes.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { fromBinary } from "@bufbuild/protobuf";
import * as sheaf from "@sarnhold-transit/sheafstore";
import { Client, OverlapStatus, UnsettledReason } from "@sarnhold-transit/sheafstore";
import { ProbeQueue } from "../dist/probe_queue.js";
import { Suspicion } from "../dist/suspicion.js";
import { encodeMessage, refuseAsUnavailable, startNode } from "./scripted_node.js";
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

/** Returns the URL of a node that answers the reads of readMethod with body, and refuses a probe unless it reaches the owner. */
function startReadNode(t: TestContext, readMethod: string, body: Uint8Array, reachesOwner: boolean): Promise<string> {
  return startNode(t, async (response, method, request) => {
    const isProbe = method === "ReadTile" && fromBinary(sheaf.ReadTileRequestSchema, await request).probe;
    return isProbe && !reachesOwner ? refuseAsUnavailable(response) : response.end(method === readMethod && !isProbe ? body : undefined);
  });
}

test("reads of an overlap leave an unconfirmed node for one that reaches the owner", async (t) => {
  const bodies = [unconfirmedOverlap, encodeMessage(sheaf.ReadOverlapResponseSchema, { status: OverlapStatus.AGREED })];
  const seeds = await Promise.all(bodies.map((body, index) => startReadNode(t, "ReadOverlap", body, index > 0)));
  const client = new Client({ seeds, ...timeouts });
  await waitUntil(async () => (await client.readOverlap({ ...overlap, allowStale: true })).status === OverlapStatus.AGREED);
  assert.equal(client.getUrl("east"), seeds[0], "the calls of another tile moved too");
});

for (const [name, page] of Object.entries({
  "shared strips": { overlaps: [unconfirmed], cells: [{ settled: false }] },
  "private strips": { cells: [{ settled: false }] },
  "empty private strips": { ownerUnconfirmed: true },
})) {
  test(`reads of ${name} leave an unconfirmed node`, async (t) => {
    const bodies = [page, { cells: [{ settled: true }] }].map((content) => encodeMessage(sheaf.ReadTileResponseSchema, content));
    const seeds = await Promise.all(bodies.map((body, index) => startReadNode(t, "ReadTile", body, index > 0)));
    const client = new Client({ seeds, ...timeouts });
    await waitUntil(async () => (await client.readTilePages({ tile: "west", session: "0001" }).next()).value!.cells[0]?.settled === true);
  });
}

for (const isFirstServing of [false, true]) {
  test(`reads stay at an unconfirmed node ${isFirstServing ? "that serves a probe" : "while the other reaches no owner"}`, async (t) => {
    const seeds = await Promise.all([0, 1].map(() => startReadNode(t, "ReadOverlap", unconfirmedOverlap, isFirstServing)));
    const methods: string[] = [];
    const recordRequest: typeof fetch = (url, init) => {
      if (String(url).startsWith(`${seeds[1]}/`)) {
        methods.push(String(url).split("/").at(-1)!);
      }
      return fetch(url, init);
    };
    const client = new Client({ seeds, fetch: recordRequest, ...timeouts });
    await waitUntil(async () => {
      assert.equal((await client.readOverlap({ ...overlap, session: "0001" })).reason, UnsettledReason.OWNER_UNCONFIRMED);
      return methods.filter((method) => method === "ReadTile").length >= 2;
    });
    assert(!methods.includes("ReadOverlap"), "the second seed received a caller's read, expected only probes");
  });
}

test("the failed reads of one tile do not move the writes of another", async (t) => {
  let misroutedCount = 0;
  const seeds = await Promise.all([
    startNode(t, (response, method) => (method === "Write" ? response.end() : refuseAsUnavailable(response))),
    startNode(t, (response, method) => (method === "Write" && ++misroutedCount ? refuseAsUnavailable(response) : response.end())),
  ]);
  const client = new Client({ seeds, followsOwner: false, ...timeouts });
  for (let count = 0; count < 5; count++) {
    await client.readOverlap({ ...overlap, allowStale: true });
    await client.write("east", []);
  }
  assert.equal(misroutedCount, 0);
  await waitUntil(async () => client.getUrl("west") === seeds[1]);
});

test("the retries of reads that a node refuses for its load are at most 200 a second", async (t) => {
  const [callCount, retryTimeoutMs] = [300, 1_000];
  let readCount = 0;
  const url = await startNode(t, (response, method) => {
    readCount += method === "ReadOverlap" ? 1 : 0;
    response.writeHead(429, { "Content-Type": "application/json" }).end(JSON.stringify({ code: "resource_exhausted", message: "overloaded" }));
  });
  const client = new Client({ seeds: [url], responseTimeoutMs: hangTimeoutMs, retryTimeoutMs });
  const startTime = performance.now();
  await Promise.all(Array.from({ length: callCount }, () => assert.rejects(client.readOverlap(overlap), /overloaded/)));
  const maxCount = callCount + 1 + (performance.now() - startTime) / 5;
  assert(readCount <= maxCount, `the node received ${readCount} reads, expected at most ${maxCount}`);
});

/** Reads each of tileCount tiles again and again until the returned function is called. */
function startReadingTiles(client: Client, tileCount: number): () => Promise<unknown> {
  let isReading = true;
  const readers = Array.from({ length: tileCount }, async (_, index) => {
    while (isReading) {
      await client.readOverlap({ tile: `t${index}`, overlap: "o", allowStale: true });
      await setTimeout(100);
    }
  });
  return () => ((isReading = false), Promise.all(readers));
}

// K226
test("the tiles of a node that serves none take turns at probing", async (t) => {
  const probeTimes: number[] = [];
  const seeds = await Promise.all([
    startReadNode(t, "ReadOverlap", unconfirmedOverlap, false),
    startNode(t, (response, method) => (method === "ReadTile" && probeTimes.push(performance.now()), refuseAsUnavailable(response))),
  ]);
  const startTime = performance.now();
  const stopReading = startReadingTiles(new Client({ seeds, ...timeouts }), 40);
  await waitUntil(async () => probeTimes.length >= 3);
  await stopReading();
  const maxCount = 1 + (performance.now() - startTime) / 450;
  assert(probeTimes.length <= maxCount, `the second seed received ${probeTimes.length} probes, expected at most ${maxCount}`);
});

test("all tiles follow the probe that has found a node that serves", async (t) => {
  const tileCount = 40;
  const bodies = [unconfirmedOverlap, encodeMessage(sheaf.ReadOverlapResponseSchema, { status: OverlapStatus.AGREED })];
  const seeds = await Promise.all(bodies.map((body, index) => startReadNode(t, "ReadOverlap", body, index > 0)));
  const client = new Client({ seeds, ...timeouts });
  const startTime = performance.now();
  const stopReading = startReadingTiles(client, tileCount);
  await waitUntil(async () => Array.from({ length: tileCount }, (_, index) => client.getUrl(`t${index}`)).every((url) => url === seeds[1]));
  const durationMs = performance.now() - startTime;
  await stopReading();
  assert(durationMs < (tileCount - 1) * 450, `the tiles moved within ${durationMs} ms, expected less than one turn for each`);
});

// K359
test("no turn goes to a URL whose probe is still unanswered", async (t) => {
  const probedUrls: string[] = [];
  const queue = new ProbeQueue();
  const run = (url: string) => (probedUrls.push(url), new Promise<never>(() => {}));
  let isNeeded = true;
  t.after(() => (isNeeded = false));
  for (const url of ["a", "b", "a", "b", "c"]) {
    queue.add({}, { url, run, isNeeded: () => isNeeded, hasFoundPath: () => true });
  }
  await waitUntil(async () => probedUrls.length >= 3);
  assert.deepEqual(probedUrls, ["a", "b", "c"]);
});

// K359
test("an overdue call checks its route while a LocateTile call is pending", async (t) => {
  let checkCount = 0;
  const suspicion = new Suspicion(() => new Promise((resolve) => t.after(resolve)));
  await suspicion.monitorWait(waitUntil(async () => checkCount >= 3), 0, { tile: "west", checkRoute: () => checkCount++ });
});
