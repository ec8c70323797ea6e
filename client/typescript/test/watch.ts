// Checks the routing and the clock of watches against scripted nodes.

import assert from "node:assert/strict";
import type { ServerResponse } from "node:http";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fromBinary } from "@bufbuild/protobuf";
import { encodeEnvelope } from "@connectrpc/connect/protocol";
import { Client, OverlapStatus, ReadClockResponseSchema, UnsettledReason, WatchRequestSchema, WatchResponseSchema, formatSubject } from "@sarnhold-transit/sheafstore";
import { encodeMessage, refuseAsUnavailable, startNode } from "./scripted_node.js";
import { hangTimeoutMs } from "./wait.js";

function sendHeartbeats(response: ServerResponse, reason: UnsettledReason): void {
  const heartbeat = encodeMessage(WatchResponseSchema, { events: [{ overlap: "west-central", status: OverlapStatus.UNSETTLED, reason }] });
  const timer = setInterval(() => response.write(encodeEnvelope(0, heartbeat)), 20);
  response.on("close", () => clearInterval(timer));
}

for (const reason of [UnsettledReason.NODE_UNREACHABLE, UnsettledReason.OWNER_UNCONFIRMED]) {
  for (const isSilent of [false, true]) {
    test(`a watch moves no call on ${UnsettledReason[reason]} while the other seed ${isSilent ? "is silent" : "reports it too"}`, { timeout: hangTimeoutMs }, async (t) => {
      let probeCount = 0;
      const firstUrl = await startNode(t, (response, method) => (method === "Watch" ? sendHeartbeats(response, reason) : refuseAsUnavailable(response)));
      const otherUrl = await startNode(t, (response, method) => {
        assert.notEqual(method, "Watch");
        probeCount += Number(method === "ReadTile");
        return isSilent || refuseAsUnavailable(response);
      });
      const client = new Client({ seeds: [firstUrl, otherUrl] });
      for await (const _ of client.watch({ tile: "west", heartbeatIntervalMs: hangTimeoutMs }, { signal: t.signal })) {
        assert.equal(client.getUrl("west"), firstUrl);
        if (probeCount >= 2) {
          break;
        }
      }
    });
  }
}

test("a watch leaves a cut-off node without waiting for its next heartbeat", { timeout: hangTimeoutMs }, async (t) => {
  const encodeEvent = (event: { status: OverlapStatus; reason?: UnsettledReason }) =>
    encodeEnvelope(0, encodeMessage(WatchResponseSchema, { events: [{ overlap: "west-central", ...event }] }));
  const unconfirmed = encodeEvent({ status: OverlapStatus.UNSETTLED, reason: UnsettledReason.OWNER_UNCONFIRMED });
  const seeds = await Promise.all([
    startNode(t, (response, method) => (method === "Watch" ? response.write(unconfirmed) : refuseAsUnavailable(response))),
    startNode(t, (response, method) => (method === "Watch" ? response.write(encodeEvent({ status: OverlapStatus.AGREED })) : response.end())),
  ]);
  for await (const event of new Client({ seeds }).watch({ tile: "west", heartbeatIntervalMs: 10 * hangTimeoutMs }, { signal: t.signal })) {
    if (event.status === OverlapStatus.AGREED) {
      break;
    }
  }
});

/** Returns a node whose calls each wait setupMs before it sees them, and whose responses wait transitMs. */
function startDelayedNode(t: TestContext, setupMs: number, transitMs: number, onWatch = () => {}): Promise<string> {
  return startNode(t, async (response, method) => {
    if (method === "ReadClock") {
      const reading = encodeMessage(ReadClockResponseSchema, { processId: 7n, clockMs: BigInt(Math.ceil(performance.now())) });
      return setTimeout(() => response.end(reading), transitMs);
    }
    if (method !== "Watch") {
      return response.end();
    }
    onWatch();
    await sleep(setupMs);
    const startTime = performance.now();
    response.setHeader("Sheaf-Watch-Start", `7:${Math.floor(startTime)}`);
    const timer = setInterval(() => {
      const elapsedMs = BigInt(Math.floor(performance.now() - startTime));
      const heartbeat = encodeMessage(WatchResponseSchema, { elapsedMs, events: [{ overlap: "west-central", status: OverlapStatus.AGREED, version: 1n }] });
      setTimeout(() => response.write(encodeEnvelope(0, heartbeat)), transitMs);
    }, 20);
    t.after(() => clearInterval(timer));
  });
}

test("the set-up of a connection does not age events, and a signal may serve many watches", { timeout: hangTimeoutMs }, async (t) => {
  const [watchCount, warnings]: [number, Error[]] = [30, []];
  process.on("warning", (warning) => warnings.push(warning));
  let streamCount = 0;
  const client = new Client({ seeds: [await startDelayedNode(t, 1_200, 0, () => streamCount++)], responseTimeoutMs: hangTimeoutMs });
  const { signal } = new AbortController();
  const waitUntilAgreed = async () => {
    for await (const event of client.watch({ tile: "west", heartbeatIntervalMs: 1_000 }, { signal })) {
      if (event.status === OverlapStatus.AGREED) {
        return;
      }
    }
  };
  await Promise.all(Array.from({ length: watchCount }, waitUntilAgreed));
  assert.deepEqual({ streamCount, warnings }, { streamCount: watchCount, warnings: [] });
});

test("a reading of the node's clock forgives no delay in transit", { timeout: hangTimeoutMs }, async (t) => {
  const client = new Client({ seeds: [await startDelayedNode(t, 0, 300)], responseTimeoutMs: hangTimeoutMs });
  let eventCount = 0;
  for await (const event of client.watch({ tile: "west" })) {
    assert.notEqual(event.status, OverlapStatus.AGREED);
    if (++eventCount === 50) {
      break;
    }
  }
});

test("a district leaves a silent node, and resumes each overlap and strip", { timeout: hangTimeoutMs }, async (t) => {
  const events = [{ overlap: "west-central", tile: "west", digest: 1n }, { strip: "line-a", tile: "central", digest: 2n }];
  const sendEvents = (response: ServerResponse) => response.write(encodeEnvelope(0, encodeMessage(WatchResponseSchema, { events })));
  const seeds = [await startNode(t, sendEvents), await startNode(t, sendEvents)];
  const requests: { url: string; resumePoints: unknown[] }[] = [];
  const recordRequest: typeof fetch = (url, init) => {
    if (String(url).endsWith("/Watch")) {
      const { resumePoints } = fromBinary(WatchRequestSchema, (init!.body as Uint8Array).subarray(5));
      requests.push({ url: new URL(String(url)).origin, resumePoints: resumePoints.map((point) => [formatSubject(point), point.tile, point.digest]) });
    }
    return fetch(url, init);
  };
  const received: string[] = [];
  for await (const event of new Client({ seeds, fetch: recordRequest }).watch({ tiles: ["central", "west"] })) {
    if (received.push(`${formatSubject(event)} at ${event.tile} ${UnsettledReason[event.reason]}`) === 5) {
      break;
    }
  }
  assert.deepEqual(received.slice(2, 4), ["overlap west-central at west NODE_UNREACHABLE", "strip line-a at central NODE_UNREACHABLE"]);
  assert.deepEqual(requests[1], { url: seeds[1], resumePoints: [["overlap west-central", "west", 1n], ["strip line-a", "central", 2n]] });
});

test("a district passes every seed that reaches few of its tiles", { timeout: hangTimeoutMs }, async (t) => {
  const reasons = [UnsettledReason.NODE_UNREACHABLE, UnsettledReason.OWNER_UNCONFIRMED, UnsettledReason.TIMEOUT];
  const seeds = await Promise.all(reasons.map((reason) => startNode(t, (response, method) => (method === "Watch" ? sendHeartbeats(response, reason) : response.end()))));
  for await (const event of new Client({ seeds }).watch({ tiles: ["central", "west"] }, { signal: t.signal })) {
    if (event.reason === reasons.at(-1)) {
      break;
    }
  }
});

test("a large district resumes with the points that fit in a request", { timeout: hangTimeoutMs }, async (t) => {
  const tile = "t".repeat(200);
  const events = Array.from({ length: 12_000 }, (_, index) => ({ tile, overlap: String(index).padEnd(200, "o"), digest: 1n }));
  const requests: Uint8Array[] = [];
  const url = await startNode(t, async (response, method, body) => {
    if (method !== "Watch") {
      return refuseAsUnavailable(response);
    }
    requests.push((await body).subarray(5));
    response.end(encodeEnvelope(0, encodeMessage(WatchResponseSchema, { events: [...events, { tile, strip: "line", digest: 1n }] })));
  });
  for await (const _ of new Client({ seeds: [url] }).watch({ tiles: [tile] }, { signal: t.signal })) {
    if (requests.length > 1) {
      break;
    }
  }
  const { resumePoints } = fromBinary(WatchRequestSchema, requests[1]!);
  assert(requests[1]!.length <= 4 << 20, `the request has ${requests[1]!.length} bytes`);
  assert(resumePoints.length > 9_000 && resumePoints.at(-1)!.strip === "line");
});
