// Checks the routing of watches against scripted nodes.

import assert from "node:assert/strict";
import type { ServerResponse } from "node:http";
import { test } from "node:test";
import { encodeEnvelope } from "@connectrpc/connect/protocol";
import { Client, OverlapStatus, UnsettledReason, WatchResponseSchema } from "@sarnhold-transit/sheafstore";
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
