// Checks the producers of claims and other writes against a scripted node.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { fromBinary } from "@bufbuild/protobuf";
import { Client, WriteRequestSchema, createPut } from "@sarnhold-transit/sheafstore";
import { startNode } from "./scripted_node.js";
import { hangTimeoutMs } from "./wait.js";

/** A tile whose claims another decides. Each of the two refuses the IDs in its set as expired. The key "lost" gets no outcome. */
async function startTile(t: TestContext) {
  const expiredIds = { called: new Set<string>(), deciding: new Set<string>() };
  let lastId = "";
  const url = await startNode(t, async (response, method, body) => {
    if (method !== "Write") {
      return response.end();
    }
    const { producerId, writes: [{ field, key }] } = fromBinary(WriteRequestSchema, await body);
    const isClaim = field !== "note";
    const fail = (code: string, headers = {}) => response.writeHead(400, { "Content-Type": "application/json", ...headers }).end(JSON.stringify({ code }));
    lastId = producerId;
    if (expiredIds[isClaim ? "deciding" : "called"].has(producerId)) {
      return fail("out_of_range", { "Sheaf-Outcome": "refused", "Sheaf-Forwarded-Claim": `${isClaim}`, "Sheaf-Min-Producer-Stamp": "1", "Sheaf-Expiry-Age-Ms": "3600000" });
    }
    return key === "lost" ? fail("data_loss") : response.end();
  });
  const client = new Client({ seeds: [url], responseTimeoutMs: hangTimeoutMs, retryTimeoutMs: hangTimeoutMs });
  /** Returns the producer ID of the write's last attempt. */
  const writeKey = async (field: string, key: string) => {
    const results = client.write("west", [createPut("line-a", field, key, "text")]);
    await (key === "lost" ? assert.rejects(results, { outcome: "unknown" }) : results);
    return lastId;
  };
  return { expiredIds, writeKey };
}

test("a claim keeps the ID of an abandoned one that only the called tile refuses", async (t) => {
  const { expiredIds, writeKey } = await startTile(t);
  const abandonedId = await writeKey("holder", "lost");
  expiredIds.called.add(abandonedId);
  const nextId = await writeKey("note", "k");
  assert.notEqual(nextId, abandonedId);
  assert.deepEqual([await writeKey("route", "k"), await writeKey("holder", "k"), await writeKey("holder", "k")], [abandonedId, abandonedId, nextId]);
});

test("the expiry of another field's claim keeps the ID of an abandoned claim on the strip", async (t) => {
  const { expiredIds, writeKey } = await startTile(t);
  expiredIds.deciding.add(await writeKey("note", "k"));
  const abandonedId = await writeKey("holder", "lost");
  assert.deepEqual([await writeKey("route", "k"), await writeKey("holder", "k")], [abandonedId, abandonedId]);
});

test("createPut throws for a value of another type, which would be stored as its text", () => {
  for (const value of [undefined, null, true, {}, ["text"]]) {
    assert.throws(() => createPut("line-a", "note", "k", value as never), { name: "TypeError", message: /expected a bigint, a number or a string/ });
  }
});
