// Decides whether a train may enter a block on a border, with the TypeScript client.
//
//   node dist/dispatcher.js [URL[,URL...] [TILE [OVERLAP [BLOCK [TRAIN]]]]]
//
// It prints PROCEED and exits with status 0 only if an agreed read after the train's claim shows that claim, and a fresh and free
// reading of the block from both tiles of its strip. In every other case, errors included, it prints HOLD with the reason and exits with 1.
// A HOLD can leave the block claimed for the train, which may ask again.
//
// Whoever sees the train leave deletes the key BLOCK of the field "holder", with the claim's version as the precondition: TOKEN@TILE,
// where TILE decides the strip. Without it, a late or repeated release would delete the next train's claim.

import { type Cell, Client, OverlapStatus, UnsettledReason, createPrecondition, createPut } from "@sarnhold-transit/sheafstore";

const AGREEMENT_TIMEOUT_MS = 1000;
const DECISION_TIMEOUT_MS = 5000;
/** Retries end before the decision's timeout, so that the error names the cause of the last attempt. */
const RETRY_TIMEOUT_MS = 3000;

const [urls = "http://127.0.0.1:8001,http://127.0.0.1:8002", tile = "central", overlap = "west-central", block = "block-1", train = "train-8"] =
  process.argv.slice(2);

const options = { signal: AbortSignal.timeout(DECISION_TIMEOUT_MS) };

/** Throws unless the fields give the guarantees on which the decision rests. */
async function requireFields(client: Client): Promise<void> {
  const { fields } = await client.getTopology(options);
  if (!fields.some(({ name, supersedes, ttlMs }) => name === "occupancy" && supersedes === "own" && ttlMs > 0)) {
    throw new Error('the field "occupancy" needs "supersedes": "own" and a "ttl_ms"');
  }
  if (!fields.some(({ name, exclusive }) => name === "holder" && exclusive)) {
    throw new Error('the field "holder" needs "exclusive": true');
  }
}

/** Returns the two tiles of strip. An agreed overlap need not include the latest reading of a third, so a wide strip throws. */
async function findTiles(client: Client, strip: string): Promise<Set<string>> {
  const { overlaps } = await client.findOverlaps(strip, options);
  const tiles = new Set(overlaps.filter(({ strips }) => strips.includes(strip)).flatMap((route) => route.tiles));
  if (tiles.size !== 2) {
    throw new Error(`the strip ${strip} has ${tiles.size} tiles, expected 2`);
  }
  return tiles;
}

/** Throws unless each of tiles says that the block is free. A silent sensor does not say that. */
function requireFree(occupancy: Cell, tiles: Set<string>): void {
  const readings = [occupancy, ...occupancy.conflicts].filter((reading) => !reading.deleted);
  for (const { value, expired, version } of readings) {
    if (value?.kind.value !== 0) {
      throw new Error(`${block} is occupied, says ${version?.origin}`);
    }
    if (expired) {
      throw new Error(`the reading of ${version?.origin} has expired`);
    }
  }
  for (const name of tiles) {
    if (!readings.some(({ version }) => version?.origin === name)) {
      throw new Error(`${block} has no reading of ${name}`);
    }
  }
}

/** Returns the strip and the holder of the block if it is free, or throws the reason to hold the train. */
async function readFreeBlock(client: Client): Promise<{ strip: string; holder: Cell | undefined }> {
  const border = await client.readOverlap({ tile, overlap, timeoutMs: AGREEMENT_TIMEOUT_MS }, options);
  if (border.status !== OverlapStatus.AGREED) {
    throw new Error(`the border is not agreed: ${UnsettledReason[border.reason]}`);
  }
  const [occupancy, ...namesakes] = border.cells.filter((cell) => cell.field === "occupancy" && cell.key === block);
  if (occupancy === undefined) {
    throw new Error(`${block} has no reading`);
  }
  if (namesakes.length > 0) {
    throw new Error(`${block} is on several strips`);
  }
  const { strip } = occupancy;
  requireFree(occupancy, await findTiles(client, strip));
  // Agreed tiles can agree that their readings differ by more than the field's tolerance.
  if (border.conflictCount) {
    throw new Error(`cells with conflicts: ${border.conflictCount}`);
  }
  const holder = border.cells.find((cell) => cell.strip === strip && cell.field === "holder" && cell.key === block);
  if (holder?.value && holder.value.kind.value !== train) {
    throw new Error(`${block} is claimed for ${holder.value.kind.value}`);
  }
  return { strip, holder };
}

/** Returns the fencing token of the train's claim, or throws the reason to hold it. */
async function claimBlock(): Promise<bigint> {
  const client = new Client({ seeds: urls.split(","), token: process.env["SHEAF_TOKEN"], retryTimeoutMs: RETRY_TIMEOUT_MS });
  await requireFields(client);
  const { strip, holder } = await readFreeBlock(client);
  // Another dispatcher may have read the same. The field is exclusive, so only one of the two writes commits.
  const [grant] = await client.write(tile, [createPut(strip, "holder", block, train, createPrecondition(holder))], options);
  // The claim may have taken seconds. No check in it could cover both tiles' readings, so only a read after it proves them.
  const present = await readFreeBlock(client);
  const token = grant?.version?.timestamp;
  if (token === undefined || present.holder?.version?.timestamp !== token || present.holder.expired) {
    throw new Error(`the claim of ${block} has changed or expired since its grant`);
  }
  return token;
}

try {
  console.log(`PROCEED: ${train} holds ${block} with token ${await claimBlock()}`);
} catch (error) {
  console.log(`HOLD: ${error instanceof Error ? error.message : String(error)}`);
  process.exitCode = 1;
}
