// Checks the resumption of a stream of changes against a scripted node.

import assert from "node:assert/strict";
import { test } from "node:test";
import { fromBinary } from "@bufbuild/protobuf";
import { encodeEnvelope } from "@connectrpc/connect/protocol";
import { Client, Gap, StreamChangesRequestSchema, StreamChangesResponseSchema } from "@sarnhold-transit/sheafstore";
import { encodeMessage, refuseAsUnavailable, startNode } from "./scripted_node.js";
import { hangTimeoutMs } from "./wait.js";

const envelopePrefixBytes = 5;

test("a stream keeps the name of a removed tile, and reports the removal once", { timeout: hangTimeoutMs }, async (t) => {
  const removal = { tile: "yard", gap: Gap.TILE_REMOVED };
  const partsByCall = [[{ tile: "yard", cursor: Uint8Array.of(1) }, removal], [removal], [{ tile: "yard", cursor: Uint8Array.of(2) }]];
  const requests: [string[], number | undefined][] = [];
  const url = await startNode(t, async (response, method, body) => {
    if (method !== "StreamChanges") {
      return refuseAsUnavailable(response);
    }
    const { tiles, cursors } = fromBinary(StreamChangesRequestSchema, (await body).subarray(envelopePrefixBytes));
    response.setHeader("Content-Type", "application/connect+proto");
    response.end(encodeEnvelope(0, encodeMessage(StreamChangesResponseSchema, { tiles: partsByCall[requests.length] })));
    requests.push([tiles, cursors.yard?.[0]]);
  });
  const gaps: Gap[] = [];
  for await (const response of new Client({ seeds: [url] }).streamChanges({ tiles: ["west", "yard"], allowGaps: true }, { signal: t.signal })) {
    gaps.push(...response.tiles.map((part) => part.gap));
    if (response.tiles.at(-1)?.cursor[0] === 2) {
      break;
    }
  }
  assert.deepEqual(requests[2], [["west", "yard"], 1]);
  assert.deepEqual(gaps, [Gap.UNSPECIFIED, Gap.TILE_REMOVED, Gap.UNSPECIFIED]);
});
