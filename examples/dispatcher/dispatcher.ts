// Decides whether a train may enter a block on a border, with the TypeScript client.
//
//   node dist/dispatcher.js [URL[,URL...] [TILE [OVERLAP [BLOCK [TRAIN]]]]]
//
// It prints PROCEED and exits with status 0 only if the overlap is agreed, every tile's reading of the block is fresh and free,
// and the train holds the block's claim. In every other case, errors included, it prints HOLD with the reason and exits with 1.
// Whoever sees the train leave deletes the key BLOCK of the field "holder".

import { type Cell, Client, OverlapStatus, UnsettledReason, createPrecondition, createPut } from "@sarnhold-transit/sheafstore";

const AGREEMENT_TIMEOUT_MS = 1000;
const DECISION_TIMEOUT_MS = 5000;
/** Retries end before the decision's timeout, so that the error names the cause of the last attempt. */
const RETRY_TIMEOUT_MS = 3000;

const [urls = "http://127.0.0.1:8001,http://127.0.0.1:8002", tile = "central", overlap = "west-central", block = "block-1", train = "train-8"] =
  process.argv.slice(2);

/** Throws unless the block is known to be free. A silent sensor does not say that. */
function requireFree(occupancy: Cell | undefined): asserts occupancy is Cell {
  const readings = (occupancy ? [occupancy, ...occupancy.conflicts] : []).filter((reading) => !reading.deleted);
  if (readings.length === 0) {
    throw new Error(`${block} has no reading`);
  }
  for (const { value, expired, version } of readings) {
    if (value?.kind.value !== 0) {
      throw new Error(`${block} is occupied, says ${version?.origin}`);
    }
    if (expired) {
      throw new Error(`the reading of ${version?.origin} has expired`);
    }
  }
}

/** Returns the fencing token of the train's claim, or throws the reason to hold it. */
async function claimBlock(): Promise<bigint | undefined> {
  const client = new Client({ seeds: urls.split(","), token: process.env["SHEAF_TOKEN"], retryTimeoutMs: RETRY_TIMEOUT_MS });
  const options = { signal: AbortSignal.timeout(DECISION_TIMEOUT_MS) };
  const border = await client.readOverlap({ tile, overlap, timeoutMs: AGREEMENT_TIMEOUT_MS }, options);
  if (border.status !== OverlapStatus.AGREED) {
    throw new Error(`the border is not agreed: ${UnsettledReason[border.reason]}`);
  }
  const [occupancy, ...namesakes] = border.cells.filter((cell) => cell.field === "occupancy" && cell.key === block);
  if (namesakes.length > 0) {
    throw new Error(`${block} is on several strips`);
  }
  requireFree(occupancy);
  // Agreed tiles can agree that their readings differ by more than the field's tolerance.
  if (border.conflictCount) {
    throw new Error(`cells with conflicts: ${border.conflictCount}`);
  }
  const holder = border.cells.find((cell) => cell.strip === occupancy.strip && cell.field === "holder" && cell.key === block);
  if (holder?.value && holder.value.kind.value !== train) {
    throw new Error(`${block} is claimed for ${holder.value.kind.value}`);
  }
  // Another dispatcher may have read the same. The field is exclusive, so only one of the two writes commits.
  const [grant] = await client.write(tile, [createPut(occupancy.strip, "holder", block, train, createPrecondition(holder))], options);
  return grant?.version?.timestamp;
}

try {
  console.log(`PROCEED: ${train} holds ${block} with token ${await claimBlock()}`);
} catch (error) {
  console.log(`HOLD: ${error instanceof Error ? error.message : String(error)}`);
  process.exitCode = 1;
}
