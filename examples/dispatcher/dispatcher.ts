// Decides whether a train may enter a border, with the TypeScript client.
//
//   node dist/dispatcher.js [URL[,URL...] [TILE [OVERLAP]]]
//
// It prints PROCEED and exits with status 0 only if the overlap is agreed, has no conflicts and is
// unoccupied. In every other case, errors included, it prints HOLD with the reason and exits with 1.

import { Client, OverlapStatus, type ReadOverlapResponse, UnsettledReason } from "@sarnhold-transit/sheafstore";

interface Decision {
  action: "PROCEED" | "HOLD";
  reason: string;
}

const AGREEMENT_TIMEOUT_MS = 1000;
const DECISION_TIMEOUT_MS = 5000;

async function readOverlap(seeds: string[], tile: string, overlap: string): Promise<ReadOverlapResponse> {
  const client = new Client({ seeds, token: process.env["SHEAF_TOKEN"] });
  return client.readOverlap({ tile, overlap, timeoutMs: AGREEMENT_TIMEOUT_MS }, { signal: AbortSignal.timeout(DECISION_TIMEOUT_MS) });
}

function decideEntry(border: ReadOverlapResponse): Decision {
  if (border.status !== OverlapStatus.AGREED) {
    return { action: "HOLD", reason: `the border is not agreed: ${UnsettledReason[border.reason]}` };
  }
  // Agreed tiles can agree that two gateways wrote a key concurrently. The value shown is one of several.
  if (border.conflictCount) {
    return { action: "HOLD", reason: `cells with conflicts: ${border.conflictCount}` };
  }
  const occupied = border.cells.find(({ field, value }) => field === "occupancy" && value?.kind.case === "number" && value.kind.value > 0);
  if (occupied) {
    return { action: "HOLD", reason: `${JSON.stringify(occupied.key)} is occupied` };
  }
  return { action: "PROCEED", reason: `the border is agreed and unoccupied at version ${border.version}` };
}

const [urls = "http://127.0.0.1:8001,http://127.0.0.1:8002", tile = "central", overlap = "west-central"] = process.argv.slice(2);
const decision = await readOverlap(urls.split(","), tile, overlap).then(
  decideEntry,
  (error: unknown): Decision => ({ action: "HOLD", reason: `the read failed: ${String(error)}` }),
);
console.log(`${decision.action}: ${decision.reason}`);
process.exitCode = decision.action === "PROCEED" ? 0 : 1;
