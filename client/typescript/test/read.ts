// Checks the sessions and the routing of reads against scripted nodes.

import assert from "node:assert/strict";
import { test } from "node:test";
import * as sheaf from "@sarnhold-transit/sheafstore";
import { Client } from "@sarnhold-transit/sheafstore";
import { encodeMessage, startNode } from "./scripted_node.js";
import { hangTimeoutMs } from "./wait.js";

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
