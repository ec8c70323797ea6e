// Checks streams, slow links, proxies and suspensions against scripted nodes. It needs node --expose-gc.

import assert from "node:assert/strict";
import { existsSync, readFileSync } from "node:fs";
import type { ServerResponse } from "node:http";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { encodeEnvelope } from "@connectrpc/connect/protocol";
import * as sheaf from "@sarnhold-transit/sheafstore";
import { Client, Code, OverlapStatus } from "@sarnhold-transit/sheafstore";
import { encodeMessage, refuseAsUnavailable, startNode } from "./scripted_node.js";
import { hangTimeoutMs, waitUntil } from "./wait.js";

const overlap = { tile: "west", overlap: "west-central" };
const cells = Array.from({ length: 1000 }, (_, index) => ({ key: `key-${index}` }));

function encodeAgreedEvent(event: { snapshot?: boolean; cells?: typeof cells } = {}): Uint8Array {
  return encodeEnvelope(0, encodeMessage(sheaf.WatchResponseSchema, { events: [{ overlap: overlap.overlap, status: OverlapStatus.AGREED, ...event }] }));
}

async function collectGarbage(): Promise<void> {
  // A weak reference is kept until the end of the task that last used it.
  await sleep(10);
  gc!();
  await sleep(10);
}

test("a refused token is renewed, and is final if it has not changed", { timeout: hangTimeoutMs }, async (t) => {
  let [currentToken, acceptedToken] = ["first", "first"];
  const refusal = encodeEnvelope(2, Buffer.from(JSON.stringify({ error: { code: "unauthenticated", message: "revoked" } })));
  let openStream: ServerResponse | undefined;
  const url = await startNode(t, (response) => {
    const isAccepted = response.req.headers.authorization === `Bearer ${acceptedToken}`;
    openStream = response;
    return isAccepted ? response.write(encodeAgreedEvent()) : response.end(refusal);
  });
  const events = new Client({ seeds: [url], token: async () => currentToken }).watch({ tile: "west", heartbeatIntervalMs: hangTimeoutMs });
  const readStatus = async () => (await events.next()).value?.status;
  assert.equal(await readStatus(), OverlapStatus.AGREED);

  [currentToken, acceptedToken] = ["second", "second"];
  openStream!.end(refusal);
  assert.deepEqual([await readStatus(), await readStatus()], [OverlapStatus.UNSETTLED, OverlapStatus.AGREED]);

  openStream!.end(refusal);
  assert.equal(await readStatus(), OverlapStatus.UNSETTLED);
  await assert.rejects(readStatus(), { code: Code.Unauthenticated });
});

test("a token function that stalls is called again, and yields to the signal", { timeout: hangTimeoutMs }, async (t) => {
  const url = await startNode(t, (response) => response.end(encodeMessage(sheaf.ReadOverlapResponseSchema, {})));
  const stall = () => new Promise<string>(() => {});
  let callCount = 0;
  const token = () => (callCount++ === 0 ? stall() : "token");
  await new Client({ seeds: [url], token, responseTimeoutMs: 100, retryTimeoutMs: Infinity }).readOverlap(overlap);

  const client = new Client({ seeds: [url], token: stall, responseTimeoutMs: Infinity });
  await assert.rejects(client.streamChanges({}, { signal: AbortSignal.timeout(10) }).next(), { code: Code.DeadlineExceeded });
});

test("an event that waited during a suspension is not agreed", async (t) => {
  const url = await startNode(t, (response) => response.write(Buffer.concat([encodeAgreedEvent(), encodeAgreedEvent()])));
  const events = new Client({ seeds: [url] }).watch({ tile: "west", heartbeatIntervalMs: hangTimeoutMs });
  t.after(() => events.return());
  assert.equal((await events.next()).value?.status, OverlapStatus.AGREED);
  // A suspension advances the wall clock, and not performance.now().
  const readWallClock = Date.now;
  t.mock.method(Date, "now", () => readWallClock() + 2 * hangTimeoutMs);
  assert.equal((await events.next()).value?.status, OverlapStatus.UNSETTLED);
});

for (const isBusy of [false, true]) {
  test(`an overlap without heartbeats expires on a ${isBusy ? "busy" : "silent"} stream, whatever the timeout`, { timeout: hangTimeoutMs }, async (t) => {
    const url = await startNode(t, (response) => {
      const busyEvent = encodeEnvelope(0, encodeMessage(sheaf.WatchResponseSchema, { events: [{ overlap: "busy", status: OverlapStatus.AGREED }] }));
      const timer = setInterval(() => isBusy && response.write(busyEvent), 10);
      response.on("close", () => clearInterval(timer)).write(encodeAgreedEvent());
    });
    for await (const event of new Client({ seeds: [url] }).watch({ tile: "west", timeoutMs: 2 * hangTimeoutMs }, { signal: t.signal })) {
      if (event.overlap === overlap.overlap && event.status === OverlapStatus.UNSETTLED) {
        break;
      }
    }
  });
}

test("a forwarded watch moves to the owner once that answers, and stays agreed", { timeout: hangTimeoutMs }, async (t) => {
  const ownerMethods: string[] = [];
  const ownerUrl = await startNode(t, (response, method) => {
    // The first probe fails.
    if (ownerMethods.push(method) === 1) {
      return response.destroy();
    }
    return method === "Watch" ? response.write(encodeAgreedEvent({ cells })) : response.end();
  });
  const forwarderUrl = await startNode(t, (response) => {
    const timer = setInterval(() => response.write(encodeAgreedEvent()), 20);
    response.setHeader("Sheaf-Owner", new URL(ownerUrl).host).on("close", () => clearInterval(timer));
  });
  for await (const event of new Client({ seeds: [forwarderUrl] }).watch({ tile: "west", heartbeatIntervalMs: hangTimeoutMs }, { signal: t.signal })) {
    assert.equal(event.status, OverlapStatus.AGREED);
    if (event.cells.length > 0) {
      break;
    }
  }
  assert.ok(ownerMethods.indexOf("Watch") >= 2, `the owner received ${ownerMethods}, expected the watch after a second probe`);
});

for (const ending of ["break", "abort"]) {
  test(`${ending} closes a watch's stream after a garbage collection`, async (t) => {
    let isClosed = false;
    const url = await startNode(t, (response) => response.on("close", () => (isClosed = true)).write(encodeAgreedEvent()));
    const controller = new AbortController();
    const events = new Client({ seeds: [url] }).watch({ tile: "west", heartbeatIntervalMs: 2 * hangTimeoutMs }, controller);
    await events.next();
    await collectGarbage();
    if (ending === "break") {
      await events.return();
    } else {
      controller.abort();
    }
    await waitUntil(() => isClosed);
    if (ending === "abort") {
      await assert.rejects(events.next(), { code: Code.Canceled });
    }
  });
}

test("an abort closes a call that has no response yet, after a garbage collection", async (t) => {
  let state = "new";
  const url = await startNode(t, (response) => {
    state = "open";
    response.on("close", () => (state = "closed"));
  });
  const controller = new AbortController();
  const call = new Client({ seeds: [url], responseTimeoutMs: 2 * hangTimeoutMs }).getTopology(controller);
  await waitUntil(() => state === "open");
  await collectGarbage();
  controller.abort();
  await assert.rejects(call, { code: Code.Canceled });
  await waitUntil(() => state === "closed");
});

test("a steady transfer that outlasts responseTimeoutMs is not a silence", async (t) => {
  const chunkCount = 200;
  const url = await startNode(t, async (response, method) => {
    const body = method === "Watch" ? encodeAgreedEvent({ snapshot: true, cells }) : encodeMessage(sheaf.ReadOverlapResponseSchema, { cells });
    for (let index = 0; index < chunkCount; index++, await sleep(10)) {
      response.write(body.subarray((index * body.length) / chunkCount, ((index + 1) * body.length) / chunkCount));
    }
    return method === "Watch" || response.end();
  });
  const client = new Client({ seeds: [url], responseTimeoutMs: 1000, retryTimeoutMs: 1 });
  const events = client.watch({ tile: "west" });
  const [response, event] = await Promise.all([client.readOverlap(overlap), events.next()]);
  await events.return();
  assert.deepEqual([response.cells.length, event.value?.cells.length], [cells.length, cells.length]);
});

test("a transfer that stops between two cells fails, and is not returned in part", async (t) => {
  const url = await startNode(t, (response) => response.write(encodeMessage(sheaf.ReadOverlapResponseSchema, { status: OverlapStatus.AGREED, cells })));
  await assert.rejects(new Client({ seeds: [url], responseTimeoutMs: 100, retryTimeoutMs: 1 }).readOverlap(overlap), { code: Code.Unavailable });
});

test("a proxy's HTTP 413 refuses a write, which is not retried", async (t) => {
  let writeCount = 0;
  const url = await startNode(t, (response, method) => {
    writeCount += Number(method === "Write");
    response.writeHead(413, { "Content-Type": "text/html" }).end("<h1>Too large</h1>");
  });
  await assert.rejects(new Client({ seeds: [url] }).write("west", []), { outcome: "refused", code: Code.InvalidArgument, message: /\d+ bytes exceeds the size limit/ });
  assert.equal(writeCount, 1);
});

for (const expectedOutcome of ["refused", "unknown"]) {
  test(`a redirected write that the owner refuses is ${expectedOutcome} if the first node ${expectedOutcome === "refused" ? "refuses it too" : "stays silent"}`, async (t) => {
    const refuseWrite = (response: ServerResponse) =>
      response.writeHead(400, { "Content-Type": "application/json", "Sheaf-Outcome": "refused" }).end('{"code":"failed_precondition"}');
    let heldResponse: ServerResponse | undefined;
    const ownerMethods: string[] = [];
    const slowUrl = await startNode(t, (response, method) => method === "Write" && (heldResponse = response));
    const ownerUrl: string = await startNode(t, async (response, method) => {
      if (method !== "LocateTile" && method !== "Write") {
        return refuseAsUnavailable(response);
      }
      ownerMethods.push(method);
      await waitUntil(() => heldResponse !== undefined);
      if (method === "LocateTile") {
        return response.end(encodeMessage(sheaf.LocateTileResponseSchema, { owner: { clientAddress: new URL(ownerUrl).host, epoch: 1n } }));
      }
      return (expectedOutcome === "refused" ? [response, heldResponse!] : [response]).forEach(refuseWrite);
    });
    const client = new Client({ seeds: [slowUrl, ownerUrl], responseTimeoutMs: hangTimeoutMs });
    await assert.rejects(client.write("west", []), { outcome: expectedOutcome, code: Code.FailedPrecondition });
    assert.equal(ownerMethods.filter((method) => method === "Write").length, 1);
  });
}

for (const [codes, expectedOutcome] of [
  [["unavailable"], "unknown"],
  [["resource_exhausted"], "unknown"],
  [["out_of_range"], "unknown"],
  [["unauthenticated"], "unknown"],
  [["unavailable", "failed_precondition"], "refused"],
] as const) {
  test(`a write that is refused as ${codes.join(" and then ")} is ${expectedOutcome}, since a browser may have repeated it`, async (t) => {
    let writeCount = 0;
    const url = await startNode(t, (response, method) => {
      const code = method === "Write" ? codes[Math.min(writeCount++, codes.length - 1)] : "unavailable";
      response.writeHead(400, { "Content-Type": "application/json", "Sheaf-Outcome": "refused" }).end(JSON.stringify({ code }));
    });
    const client = new Client({ seeds: [url], retryTimeoutMs: codes.length > 1 ? hangTimeoutMs : 200, responseTimeoutMs: hangTimeoutMs });
    await assert.rejects(client.write("west", []), { outcome: expectedOutcome });
  });
}

for (const [codes, expectedOutcome] of [
  [["failed_precondition", ""], "refused"],
  [["failed_precondition", "already_exists", ""], "committed"],
  [["failed_precondition", "permission_denied"], "unknown"],
  [["not_found", ""], "refused"],
  [["not_found", "already_exists", ""], "committed"],
  [["not_found", "not_found"], "unknown"],
] as const) {
  test(`a write that gets ${codes[0]} is ${expectedOutcome} if its withdrawal gets ${codes[1] || "a commit"}`, async (t) => {
    let writeCount = 0;
    const url = await startNode(t, (response, method) => {
      const code = method === "Write" ? codes[writeCount++] : "";
      return code ? response.writeHead(400, { "Content-Type": "application/json", "Sheaf-Outcome": "refused" }).end(JSON.stringify({ code })) : response.end();
    });
    const results = new Client({ seeds: [url], responseTimeoutMs: hangTimeoutMs }).write("west", [{ key: "k", delete: true, precondition: {} }]);
    assert.equal(await results.then(() => "committed", (failure: { outcome: string }) => failure.outcome), expectedOutcome);
    assert.equal(writeCount, codes.length);
  });
}

test("an overlap that a watch's next stream lacks does not stay agreed", { timeout: hangTimeoutMs }, async (t) => {
  const sendHeartbeats = (response: ServerResponse, name: string) => {
    const startTime = performance.now();
    const encodeHeartbeat = () => encodeMessage(sheaf.WatchResponseSchema, { elapsedMs: BigInt(Math.floor(performance.now() - startTime)), events: [{ overlap: name, status: OverlapStatus.AGREED }] });
    const timer = setInterval(() => response.write(encodeEnvelope(0, encodeHeartbeat())), 20);
    response.on("close", () => clearInterval(timer));
  };
  const ownerUrl = await startNode(t, (response, method) => (method === "Watch" ? sendHeartbeats(response, "added") : response.end()));
  const forwarderUrl = await startNode(t, (response) => sendHeartbeats(response.setHeader("Sheaf-Owner", new URL(ownerUrl).host), "removed"));
  const statuses = new Map<string, OverlapStatus>();
  for await (const event of new Client({ seeds: [forwarderUrl] }).watch({ tile: "west" }, { signal: t.signal })) {
    if (statuses.set(event.overlap, event.status).has("added") && statuses.get("removed") === OverlapStatus.UNSETTLED) {
      break;
    }
  }
});

for (const header of ["Sheaf-Cluster-Id", "Sheaf-Cluster-Origin"]) {
  test(`a client stays with the cluster whose ${header} it received first`, async (t) => {
    const appliedClusterIds: string[] = [];
    let firstClusterId = "own";
    const respond = (response: ServerResponse, method: string, clusterId: string) => {
      if ((response.setHeader(header, clusterId).req.headers[header.toLowerCase()] ?? clusterId) !== clusterId) {
        return response.writeHead(503).end();
      }
      return response.end(void (method === "Write" && appliedClusterIds.push(clusterId)));
    };
    const seeds = [await startNode(t, (response, method) => respond(response, method, firstClusterId)), await startNode(t, (response, method) => respond(response, method, "own"))];
    const client = new Client({ seeds, responseTimeoutMs: hangTimeoutMs });
    await client.write("west", []);
    firstClusterId = "other";
    await client.write("west", []);
    assert.deepEqual(appliedClusterIds, ["own", "own"]);
  });
}

test("a client joins the majority that lists all of its seeds, and refuses seeds that leave a choice", async (t) => {
  const appliedOrigins: string[] = [];
  let listingOrigins = ["own", "other"];
  const startNodeOf = (origin: string) =>
    startNode(t, (response, method) => {
      if ((response.setHeader("Sheaf-Cluster-Origin", origin).req.headers["sheaf-cluster-origin"] ?? origin) !== origin) {
        return response.writeHead(503).end();
      }
      if (method === "GetTopology" && listingOrigins.includes(origin) && response.req.headers["content-type"] === "application/json") {
        return response.end(JSON.stringify({ nodes: seeds.map((url) => ({ clientAddress: new URL(url).host })) }));
      }
      return response.end(void (method === "Write" && appliedOrigins.push(origin)));
    });
  const seeds: string[] = await Promise.all(["other", "own", "own"].map(startNodeOf));
  await new Client({ seeds, responseTimeoutMs: hangTimeoutMs }).write("west", []);
  await assert.rejects(new Client({ seeds: seeds.slice(0, 2) }).write("west", []), { outcome: "refused", code: Code.FailedPrecondition });
  listingOrigins = [];
  await assert.rejects(new Client({ seeds }).write("west", []), { outcome: "refused", code: Code.FailedPrecondition });
  listingOrigins = ["other"];
  await assert.rejects(new Client({ seeds }).write("west", []), { outcome: "refused", code: Code.FailedPrecondition });
  assert.deepEqual(appliedOrigins, ["own"]);
});

for (const reason of [sheaf.UnsettledReason.NODE_UNREACHABLE, sheaf.UnsettledReason.OWNER_UNCONFIRMED]) {
  test(`a watch leaves a node that keeps reporting ${sheaf.UnsettledReason[reason]}`, { timeout: hangTimeoutMs }, async (t) => {
    const isolatedUrl = await startNode(t, (response, method) => {
      if (method !== "Watch") {
        return refuseAsUnavailable(response);
      }
      const heartbeat = encodeMessage(sheaf.WatchResponseSchema, { events: [{ overlap: overlap.overlap, status: OverlapStatus.UNSETTLED, reason }] });
      const timer = setInterval(() => response.write(encodeEnvelope(0, heartbeat)), 20);
      response.on("close", () => clearInterval(timer));
    });
    const seeds = [isolatedUrl, await startNode(t, (response, method) => (method === "Watch" ? response.write(encodeAgreedEvent()) : response.end()))];
    for await (const event of new Client({ seeds }).watch({ tile: "west", heartbeatIntervalMs: hangTimeoutMs }, { signal: t.signal })) {
      if (event.status === OverlapStatus.AGREED) {
        break;
      }
    }
  });
}

test("package.json names the type declarations, for compilers that ignore exports", () => {
  assert(existsSync(JSON.parse(readFileSync("package.json", "utf8")).types));
});
