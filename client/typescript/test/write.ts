// Checks the producers of claims and other writes against a scripted node.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { fromBinary } from "@bufbuild/protobuf";
import { Client, WriteRequestSchema, createPut } from "@sarnhold-transit/sheafstore";
import { startNode } from "./scripted_node.js";
import { hangTimeoutMs } from "./wait.js";

/**
 * A tile whose claims another decides. Each of the two refuses the IDs in its set as expired. The key "lost" gets no outcome.
 * The called tile refuses those in formerClaim only for ordinary writes of "holder", with the mark of a claim.
 * It refuses those in route only for claims that write "route".
 * fencedIds lists the producers of the requests without writes that the deciding tile has committed, and withdrawnIds those of the called tile.
 */
async function startTile(t: TestContext) {
  const expiredIds = { called: new Set<string>(), deciding: new Set<string>(), formerClaim: new Set<string>(), route: new Set<string>() };
  const ordinaryFields = new Set(["note"]);
  const fencedIds: string[] = [];
  const withdrawnIds: string[] = [];
  let lastId = "";
  let attemptCount = 0;
  const url = await startNode(t, async (response, method, body) => {
    if (method !== "Write") {
      return response.end();
    }
    const { producerId, exclusiveStrip, writes } = fromBinary(WriteRequestSchema, await body);
    const isClaim = exclusiveStrip !== "" || writes.some(({ field }) => !ordinaryFields.has(field));
    const fail = (code: string, headers = {}) => response.writeHead(400, { "Content-Type": "application/json", ...headers }).end(JSON.stringify({ code }));
    lastId = producerId;
    attemptCount++;
    if (isClaim && writes.some(({ field }) => ordinaryFields.has(field))) {
      return fail("invalid_argument", { "Sheaf-Outcome": "refused" });
    }
    if (expiredIds[isClaim ? "deciding" : "called"].has(producerId) || (expiredIds.route.has(producerId) && writes.some(({ field }) => field === "route"))) {
      return fail("out_of_range", { "Sheaf-Outcome": "refused", "Sheaf-Forwarded-Claim": `${isClaim}`, "Sheaf-Min-Producer-Stamp": "1", "Sheaf-Expiry-Age-Ms": "3600000" });
    }
    if (!isClaim && writes[0]?.field === "holder" && expiredIds.formerClaim.has(producerId)) {
      return fail("out_of_range", { "Sheaf-Outcome": "refused", "Sheaf-Forwarded-Claim": "true", "Sheaf-Min-Producer-Stamp": "1", "Sheaf-Expiry-Age-Ms": "0" });
    }
    if (!isClaim && writes.length === 0) {
      withdrawnIds.push(producerId);
    }
    if (isClaim && writes.length === 0) {
      fencedIds.push(producerId);
    }
    return writes[0]?.key === "lost" ? fail("data_loss") : response.end();
  });
  const client = new Client({ seeds: [url], responseTimeoutMs: hangTimeoutMs, retryTimeoutMs: hangTimeoutMs });
  /** Returns the producer ID of the write's last attempt. */
  const writeKey = async (fields: string | string[], key: string) => {
    const results = client.write("west", [fields].flat().map((field) => createPut("line-a", field, key, "text")));
    await (key === "lost" ? assert.rejects(results, { outcome: "unknown" }) : results);
    return lastId;
  };
  return { expiredIds, ordinaryFields, fencedIds, withdrawnIds, writeKey, getAttemptCount: () => attemptCount };
}

/** Returns a tile whose client has a producer of claims for the field "holder", and whose deciding tile accepts mainId again. */
async function startTileWithClaimProducer(t: TestContext) {
  const tile = await startTile(t);
  const mainId = await tile.writeKey("note", "k");
  tile.expiredIds.deciding.add(mainId);
  const claimId = await tile.writeKey("holder", "k");
  tile.expiredIds.deciding.clear();
  return { ...tile, mainId, claimId };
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

test("a field that has become ordinary returns to the main producer (K486, K489)", async (t) => {
  const { ordinaryFields, fencedIds, writeKey, getAttemptCount, mainId } = await startTileWithClaimProducer(t);
  ordinaryFields.add("holder");
  assert.deepEqual([await writeKey(["holder", "note"], "lost"), await writeKey("note", "k"), await writeKey("holder", "k")], [mainId, mainId, mainId]);
  await writeKey("holder", "k");
  const attemptCount = getAttemptCount();
  assert.deepEqual([await writeKey("holder", "k"), getAttemptCount(), fencedIds], [mainId, attemptCount + 1, []]);
});

test("the expiry of a former claim's field withdraws the request, and replaces the main producer", async (t) => {
  const { expiredIds, ordinaryFields, withdrawnIds, writeKey, mainId, claimId } = await startTileWithClaimProducer(t);
  ordinaryFields.add("holder");
  expiredIds.formerClaim.add(mainId);
  const nextId = await writeKey("holder", "k");
  assert.ok(nextId !== mainId && nextId !== claimId);
  assert.deepEqual([await writeKey("note", "k"), withdrawnIds], [nextId, [mainId, nextId]]);
});

test("an abandoned claim is fenced once before its field returns to the main producer", async (t) => {
  const { ordinaryFields, fencedIds, writeKey, mainId, claimId } = await startTileWithClaimProducer(t);
  await writeKey("holder", "lost");
  assert.deepEqual([await writeKey("note", "k"), fencedIds], [mainId, []]);
  ordinaryFields.add("holder");
  assert.deepEqual([await writeKey("holder", "k"), await writeKey("holder", "k"), fencedIds], [mainId, mainId, [claimId]]);
});

test("an abandoned claim of two fields is fenced before the main producer claims one of them (K510)", async (t) => {
  const { fencedIds, writeKey, mainId, claimId } = await startTileWithClaimProducer(t);
  assert.deepEqual([await writeKey(["holder", "route"], "lost"), await writeKey("route", "k"), fencedIds], [claimId, mainId, [claimId]]);
});

test("a claim of two fields rules out the abandoned claims of both producers (K510)", async (t) => {
  const { fencedIds, writeKey, mainId, claimId } = await startTileWithClaimProducer(t);
  assert.deepEqual([await writeKey("holder", "lost"), await writeKey("route", "lost")], [claimId, mainId]);
  assert.deepEqual([await writeKey(["holder", "route"], "k"), fencedIds], [mainId, [claimId]]);
});

test("an expiry for one field of a claim rules out no abandoned claim of the other (K593)", async (t) => {
  for (const { expiredIds, fencedIds, writeKey } of [await startTile(t), await startTileWithClaimProducer(t)]) {
    const abandonedId = await writeKey("holder", "lost");
    expiredIds.route.add(abandonedId);
    assert.notEqual(await writeKey(["holder", "route"], "k"), abandonedId);
    assert.deepEqual(fencedIds, [abandonedId]);
  }
});

test("an invalid claim leaves its field with the producer of claims", async (t) => {
  const { writeKey, claimId } = await startTileWithClaimProducer(t);
  await assert.rejects(writeKey(["holder", "note"], "k"), { outcome: "refused" });
  assert.equal(await writeKey("holder", "k"), claimId);
});

test("createPut throws for a value of another type, which would be stored as its text", () => {
  for (const value of [undefined, null, true, {}, ["text"]]) {
    assert.throws(() => createPut("line-a", "note", "k", value as never), { name: "TypeError", message: /expected a bigint, a number or a string/ });
  }
});
