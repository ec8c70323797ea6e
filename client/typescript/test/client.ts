// Runs against the cluster of test/testdata/topology.json that TestTypeScriptClient starts. The last test kills a node.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fromBinary } from "@bufbuild/protobuf";
import { createClient as createService } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import * as sheaf from "@sarnhold-transit/sheafstore";
import { type Cell, Client, type ClientOptions, Code, OverlapStatus, UnsettledReason, type WatchEvent, createPut } from "@sarnhold-transit/sheafstore";
import { build } from "esbuild";
import { chromium } from "playwright-core";
import { hangTimeoutMs, waitUntil } from "./wait.js";

const setup = JSON.parse(process.env.SHEAF_TEST_SETUP!) as {
  pidsByUrl: Record<string, number>;
  adminToken: string;
  writeToken: string;
  readToken: string;
  closedUrl: string;
  allowedOrigin: string;
  otherOrigin: string;
};
const seeds = Object.keys(setup.pidsByUrl);
const overlap = { tile: "west", overlap: "west-central" };

function createClient(options: Partial<ClientOptions> = {}): Client {
  return new Client({ seeds, token: setup.writeToken, retryTimeoutMs: hangTimeoutMs, responseTimeoutMs: hangTimeoutMs, ...options });
}

function createPosition(key: string, value: bigint, precondition?: sheaf.WriteInit["precondition"]): sheaf.WriteInit[] {
  return [createPut("west-tunnel", "position", key, value, precondition)];
}

async function readCell(client: Client, key: string): Promise<Cell | undefined> {
  return (await client.readOverlap(overlap)).cells.find((cell) => cell.key === key);
}

/** Keeps the events and the cells of a watch of the overlap, until the test ends. */
function startWatch(client: Client, signal: AbortSignal) {
  const events: WatchEvent[] = [];
  const cells = new Map<string, Cell>();
  const receiveEvents = async () => {
    for await (const event of client.watch({ tile: overlap.tile }, { signal })) {
      events.push(event);
      sheaf.applyEvent(cells, event);
    }
  };
  receiveEvents().catch((error: sheaf.ConnectError) => assert.equal(error.code, Code.Canceled, error));
  const getValue = (key: string) => cells.get(sheaf.formatCellKey({ strip: "west-tunnel", field: "position", key }))?.value?.kind.value;
  const waitUntilAgreed = (key: string, value: bigint) => waitUntil(() => events.at(-1)?.status === OverlapStatus.AGREED && getValue(key) === value);
  return { events, waitUntilAgreed };
}

/** Returns a fetch that passes each Write request to intercept, with a function that sends it. */
function interceptWrites(intercept: (request: sheaf.WriteRequest, send: () => Promise<Response>) => Promise<Response>): typeof fetch {
  return (url, init) =>
    String(url).endsWith("/Write") ? intercept(fromBinary(sheaf.WriteRequestSchema, init!.body as Uint8Array), () => fetch(url, init)) : fetch(url, init);
}

test("skips a closed seed, follows the owner and carries the session", async () => {
  const sessions: string[] = [];
  const client = createClient({
    seeds: [setup.closedUrl, seeds[1]],
    fetch: (url, init) => {
      if (String(url).endsWith("/ReadOverlap")) {
        sessions.push(fromBinary(sheaf.ReadOverlapRequestSchema, init!.body as Uint8Array).session);
      }
      return fetch(url, init);
    },
  });
  const [result] = await client.write("west", createPosition("first", 2000n));
  assert.deepEqual((await readCell(client, "first"))?.version, result.version);
  assert(sessions[0] !== "" && sessions[0] === client.getSession("west"));
  for (const tile of ["west", "east"]) {
    await waitUntil(async () => {
      await client.readTilePages({ tile }).next();
      const { nodes, tiles } = await client.getTopology();
      const owner = nodes.find((node) => node.name === tiles.find((route) => route.name === tile)?.owner);
      return client.getUrl(tile) === `https://${owner?.clientAddress}`;
    });
  }
});

test("a write whose response is lost is applied once", async () => {
  let lostCount = 0;
  const client = createClient({
    fetch: interceptWrites(async (_, send) => {
      const response = await send();
      if (response.ok && lostCount++ === 0) {
        throw new TypeError("connection reset");
      }
      return response;
    }),
  });
  const [result] = await client.write("west", createPosition("retried", 1n));
  assert.equal(lostCount, 2);
  assert.deepEqual(result.supersedes, []);
  assert.deepEqual((await readCell(client, "retried"))?.version, result.version);
});

test("a failed write is refused or unknown", async () => {
  const client = createClient();
  const expectRefusal = (write: Promise<unknown>, code: Code) => assert.rejects(write, { name: "WriteFailure", outcome: "refused", code });
  await client.write("west", createPosition("guarded", 1n, sheaf.createPrecondition(undefined)));
  await client.write("west", createPosition("guarded", 2n, sheaf.createPrecondition(await readCell(client, "guarded"))));
  await expectRefusal(client.write("west", createPosition("guarded", 3n, sheaf.createPrecondition(undefined))), Code.FailedPrecondition);
  await expectRefusal(client.write("west", [createPut("west-tunnel", "position", "guarded", "text")]), Code.InvalidArgument);
  await expectRefusal(client.write("west", createPosition("guarded", 2n ** 70n)), Code.InvalidArgument);
  await expectRefusal(client.write("west", [createPut("north-tunnel", "position", "guarded", 3n)]), Code.NotFound);
  await assert.rejects(client.write("north", createPosition("guarded", 3n)), { outcome: "unknown", code: Code.NotFound });
  await expectRefusal(client.write("west", createPosition("guarded", 3n), { signal: AbortSignal.abort() }), Code.Canceled);
  await expectRefusal(createClient({ token: setup.readToken }).write("west", createPosition("guarded", 3n)), Code.PermissionDenied);
  assert.equal((await readCell(client, "guarded"))?.value?.kind.value, 2n);

  const disconnected = createClient({ seeds: [setup.closedUrl], retryTimeoutMs: 50 });
  await assert.rejects(disconnected.write("west", createPosition("guarded", 3n)), { outcome: "unknown", code: Code.Unavailable });
  await assert.rejects(disconnected.watch({ tile: "west" }).next(), { code: Code.Unavailable });
  await assert.rejects(client.watch({ tile: "north" }).next(), { code: Code.NotFound });
});

test("an abandoned write does not overtake a later one", async () => {
  const controller = new AbortController();
  let sendAbandoned: (() => Promise<Response>) | undefined;
  const client = createClient({
    fetch: (url, init) => {
      if (sendAbandoned) {
        return fetch(url, init);
      }
      sendAbandoned = () => fetch(url, { ...init, signal: null });
      controller.abort();
      return Promise.reject(controller.signal.reason);
    },
  });
  const abandoned = client.write("west", createPosition("ordered", 1n), { signal: controller.signal });
  const later = client.write("west", createPosition("ordered", 2n));
  await assert.rejects(abandoned, { outcome: "unknown", code: Code.Canceled });
  await later;
  assert.equal((await sendAbandoned!()).ok, false);
  assert.equal((await readCell(client, "ordered"))?.value?.kind.value, 2n);
});

test("an expired producer is replaced, unless an attempt may have committed", async () => {
  const watermark = Date.now() + 60_000;
  const refuseExpired = (request: sheaf.WriteRequest, send: () => Promise<Response>) => {
    const error = { code: "out_of_range", message: `producer has expired; use a new ID with a stamp above ${watermark}` };
    return parseInt(request.producerId.slice(1)) > watermark ? send() : Promise.resolve(Response.json(error, { status: 400, headers: { "Sheaf-Outcome": "refused" } }));
  };
  await createClient({ fetch: interceptWrites(refuseExpired) }).write("west", createPosition("expired", 1n));

  let attemptCount = 0;
  const client = createClient({ fetch: interceptWrites((request, send) => (attemptCount++ ? refuseExpired(request, send) : Promise.reject(new TypeError()))) });
  await assert.rejects(client.write("west", createPosition("expired", 2n)), { outcome: "unknown", code: Code.OutOfRange });
  assert.equal((await readCell(client, "expired"))?.value?.kind.value, 1n);
  await client.write("west", createPosition("expired", 3n));
});

test("a request gets a new producer only if it is newer than the expiry", async () => {
  const watermark = Date.now() + 60_000;
  const createRefusedClient = (ageMs: number) => {
    const error = { code: "out_of_range", message: `requests sent at least ${ageMs} ms ago have expired; use a new ID with a stamp above ${watermark}` };
    const createRefusal = () => Response.json(error, { status: 400, headers: { "Sheaf-Outcome": "refused" } });
    return createClient({ fetch: interceptWrites(async (request, send) => (parseInt(request.producerId.slice(1)) > watermark ? send() : createRefusal())) });
  };
  await createRefusedClient(3_600_000).write("west", createPosition("reused", 1n));
  const client = createRefusedClient(0);
  await assert.rejects(client.write("west", createPosition("reused", 2n)), { outcome: "unknown", code: Code.OutOfRange });
  assert.equal((await readCell(client, "reused"))?.value?.kind.value, 1n);
  await client.write("west", createPosition("reused", 3n));
});

test("the stamp of a new producer comes from the refusal's metadata, also above 2^53", async () => {
  const minStamp = 2n ** 60n + 1n;
  const producerIds: string[] = [];
  const createRefusedClient = (ageMs: number) => {
    const headers = { "Sheaf-Outcome": "refused", "Sheaf-Min-Producer-Stamp": `${minStamp}`, "Sheaf-Expiry-Age-Ms": `${ageMs}` };
    return createClient({
      fetch: interceptWrites(async ({ producerId }) => {
        producerIds.push(producerId);
        const refusal = Response.json({ code: "out_of_range", message: "expired" }, { status: 400, headers });
        return producerId.startsWith(`@${minStamp}:`) ? Response.json({ code: "invalid_argument", message: "admitted" }, { status: 400 }) : refusal;
      }),
    });
  };
  await assert.rejects(createRefusedClient(3_600_000).write("west", createPosition("issued", 1n)), /admitted/);
  assert.equal(producerIds.length, 2);
  await assert.rejects(createRefusedClient(0).write("west", createPosition("issued", 1n)), { outcome: "unknown", code: Code.OutOfRange });
  assert.equal(producerIds.length, 3);
});

test("a deciding tile's refusal is not withdrawn, and its expiry replaces only the producer of claims", async () => {
  const requests: sheaf.WriteRequest[] = [];
  const headers = { "Sheaf-Outcome": "refused", "Sheaf-Forwarded-Claim": "true", "Sheaf-Min-Producer-Stamp": "1", "Sheaf-Expiry-Age-Ms": "3600000" };
  const client = createClient({
    fetch: interceptWrites(async (request, send) => {
      requests.push(request);
      const code = request.producerId === requests[0].producerId ? "out_of_range" : "failed_precondition";
      return request.writes[0]?.field === "claimed" ? Response.json({ code, message: code }, { status: 400, headers }) : send();
    }),
  });
  const [guard] = await client.write("west", createPosition("guard", 1n));
  await assert.rejects(client.write("west", [createPut("line-a", "claimed", "k", "me", {})]), { outcome: "refused", code: Code.FailedPrecondition });
  await client.write("west", [...createPosition("guarded", 1n), sheaf.createCheck("west-tunnel", "position", "guard", { versions: [guard.version!] })]);
  assert.deepEqual(requests.map(({ producerId }) => producerId === requests[0].producerId), [true, true, false, true]);
});

test("a watch sends overlap names that are members of Object.prototype", async () => {
  for (const name of ["constructor", "__proto__"]) {
    await assert.rejects(createClient().watch({ tile: "west", overlaps: [name] }).next(), { code: Code.NotFound, message: new RegExp(name) });
  }
});

test("readTilePages yields every page", async () => {
  const client = createClient();
  const keys = Array.from({ length: 80 }, (_, index) => `note-${index}`);
  for (const key of keys) {
    await client.write("west", [createPut("west-depot", "note", key, "x".repeat(60_000))]);
  }
  await waitUntil(async () => {
    const pages = [];
    try {
      for await (const page of client.readTilePages({ tile: "west", strips: ["west-depot"] })) {
        pages.push(page.cells.map((cell) => cell.key));
      }
    } catch (error) {
      assert.equal(sheaf.ConnectError.from(error).code, Code.Aborted); // The owner has changed.
      return false;
    }
    assert(pages.length > 1);
    assert.deepEqual(pages.flat().sort(), keys.sort());
    return true;
  });
});

test("applyEvent drops purged keys and the cells before a snapshot", () => {
  const createEvent = (snapshot: boolean, ...cells: Partial<Cell>[]) => ({ snapshot, cells }) as WatchEvent;
  const version = { timestamp: 1n, origin: "west" } as sheaf.Version;
  const cells = new Map<string, Cell>();
  const listKeys = () => [...cells.values()].map((cell) => cell.key);
  sheaf.applyEvent(cells, createEvent(true, { key: "a", version }, { key: "b", version, deleted: true }));
  sheaf.applyEvent(cells, createEvent(false, { key: "b" }, { key: "never seen" }));
  assert.deepEqual(listKeys(), ["a"]);
  sheaf.applyEvent(cells, createEvent(true, { key: "c", version }));
  assert.deepEqual(listKeys(), ["c"]);
});

test("an event that waited behind a slow loop is not agreed", async () => {
  const events = createClient().watch({ tile: "west" });
  const takeEvent = async () => (await events.next()).value as WatchEvent;
  await waitUntil(async () => (await takeEvent()).status === OverlapStatus.AGREED);
  await sleep(2000);
  assert.equal((await takeEvent()).status, OverlapStatus.UNSETTLED);
  await waitUntil(async () => (await takeEvent()).status === OverlapStatus.AGREED);
  await events.return();
});

test("an untrusted certificate fails a call without further retries, and is named", () => {
  const script = `
    import { Client } from "@sarnhold-transit/sheafstore";
    const client = new Client({ seeds: ${JSON.stringify(seeds)}, retryTimeoutMs: Infinity });
    for (const call of [client.write("west", []), client.getTopology(), client.watch({ tile: "west" }).next()].map((result) => result.catch(String))) {
      console.log(await call);
    }`;
  const output = execFileSync(process.execPath, ["--input-type=module", "--eval", script], { env: {}, encoding: "utf8", timeout: hangTimeoutMs });
  assert.match(output, /^WriteFailure: write refused(.*unable to verify the first certificate.*NODE_EXTRA_CA_CERTS\n){3}$/);
});

test("responseTimeoutMs may be Infinity", async () => {
  const client = createClient({ responseTimeoutMs: Infinity });
  await client.write("west", createPosition("unlimited", 1n));
  assert.equal((await readCell(client, "unlimited"))?.value?.kind.value, 1n);
});

test("getDisagreements validates its window", async () => {
  assert.equal((await createClient().getDisagreements({ windowMs: 2_000 })).windowMs, 2_000);
  await assert.rejects(createClient().getDisagreements({ windowMs: 1 }), /windowMs is 1, expected 1000 to 3600000/);
});

test("a browser can call the cluster only from an allowed origin", async (t) => {
  const bundle = await build({ entryPoints: ["dist/index.js"], bundle: true, write: false, globalName: "sheaf" });
  const browser = await chromium.launch({ executablePath: process.env.CHROMIUM_PATH });
  t.after(() => browser.close());
  const runInPage = async (origin: string, retryTimeoutMs: number) => {
    // The cluster's authority is not in the browser's trust store.
    const page = await browser.newPage({ ignoreHTTPSErrors: true });
    await page.goto(origin);
    await page.addScriptTag({ content: bundle.outputFiles[0].text });
    return page.evaluate(
      async (options) => {
        const { Client, OverlapStatus, createPut, formatSubject } = (globalThis as unknown as { sheaf: typeof sheaf }).sheaf;
        const client = new Client(options);
        await client.write("west", [createPut("west-tunnel", "note", "browser", location.origin)]);
        const outcome = await client.write("west", [createPut("west-tunnel", "position", "browser", "text")]).catch((error: sheaf.WriteFailure) => error.outcome);
        let note;
        for await (const event of client.watch({ tile: "central", overlaps: ["west-central"] })) {
          note ??= event.cells.find((cell) => cell.key === "browser")?.value?.kind.value;
          if (note && event.status === OverlapStatus.AGREED) {
            break;
          }
        }
        const agreedSubjects = new Set<string>();
        for await (const event of client.watch({ tiles: ["west", "east"], strips: ["line-a", "west-depot"] })) {
          if (event.status === OverlapStatus.AGREED && agreedSubjects.add(formatSubject(event)).size === 4) {
            break;
          }
        }
        return { note, outcome, subjects: [...agreedSubjects].toSorted() };
      },
      { seeds, token: setup.writeToken, retryTimeoutMs, responseTimeoutMs: hangTimeoutMs },
    );
  };
  const subjects = ["overlap central-east", "overlap west-central", "strip line-a", "strip west-depot"];
  assert.deepEqual(await runInPage(setup.allowedOrigin, hangTimeoutMs), { note: setup.allowedOrigin, outcome: "refused", subjects });
  await assert.rejects(runInPage(setup.otherOrigin, 100), /unavailable/);
  assert.equal((await readCell(createClient(), "browser"))?.value?.kind.value, setup.allowedOrigin);
});

/** Waits until the cluster tolerates another fault, and west is on its preferred node, so that no handover is pending. */
async function prepareFault(): Promise<void> {
  const service = createService(sheaf.SheafService, createConnectTransport({ baseUrl: seeds[0] }));
  const options = { headers: { Authorization: `Bearer ${setup.adminToken}` } };
  await waitUntil(async () => {
    try {
      for await (const _ of service.moveTile({ tile: "west", node: "n0" }, options));
      return true;
    } catch (error) {
      assert.equal(sheaf.ConnectError.from(error).code, Code.Unavailable, String(error)); // The controller is changing.
      return false;
    }
  });
  await waitUntil(async () => (await service.getClusterStatus({}, options)).redundancyRestored);
}

test("a silent watch turns unsettled, and resumes at another node without a snapshot", async (t) => {
  await prepareFault();
  await createClient().write("west", createPosition("silent", 1n));
  const client = createClient({ followsOwner: false, responseTimeoutMs: 3000 });
  const watch = startWatch(client, t.signal);
  await watch.waitUntilAgreed("silent", 1n);
  const pid = setup.pidsByUrl[client.getUrl("west")];
  process.kill(pid, "SIGSTOP");
  t.after(() => process.kill(pid, "SIGCONT"));
  watch.events.length = 0;
  await waitUntil(() => watch.events.at(-1)?.reason === UnsettledReason.NODE_UNREACHABLE);
  await watch.waitUntilAgreed("silent", 1n);
  assert(!watch.events.some((event) => event.snapshot));
});

/**
 * Returns a fetch that holds the calls to ownerUrl until another node has answered, and calls freezeOwner then.
 * A client that first learns the owner after the failover has seen no change of owner.
 */
function holdUntilLocated(ownerUrl: string, freezeOwner: () => void): typeof fetch {
  let reportAnswer: () => void;
  const freeze = new Promise<void>((resolve) => (reportAnswer = resolve)).then(freezeOwner);
  return async (url, init) => {
    if (String(url).startsWith(`${ownerUrl}/`)) {
      await freeze;
    }
    const response = await fetch(url, init);
    reportAnswer();
    return response;
  };
}

for (const followsOwner of [true, false]) {
  for (const kind of ["write", "read", "watch", "first write"]) {
    // The response timeout exceeds the test's, so only the report to the other nodes can end the attempt at the frozen one.
    test(`a ${kind} leaves a frozen owner without a timeout, with followsOwner ${followsOwner}`, { timeout: hangTimeoutMs }, async (t) => {
      const key = `frozen ${kind} ${followsOwner}`;
      await prepareFault();
      const writer = createClient();
      await writer.write("west", createPosition(key, 1n));
      const ownerUrl = writer.getUrl("west");
      const freezeOwner = () => process.kill(setup.pidsByUrl[ownerUrl], "SIGSTOP");
      t.after(() => process.kill(setup.pidsByUrl[ownerUrl], "SIGCONT"));
      const send = kind === "first write" ? holdUntilLocated(ownerUrl, freezeOwner) : fetch;
      const client = createClient({ seeds: [ownerUrl, ...seeds], followsOwner, responseTimeoutMs: 10 * hangTimeoutMs, fetch: send });
      const watch = kind === "watch" ? startWatch(client, t.signal) : undefined;
      if (kind !== "first write") {
        await (watch?.waitUntilAgreed(key, 1n) ?? readCell(client, key));
        freezeOwner();
      }
      const startTime = performance.now();
      if (watch) {
        watch.events.length = 0;
        await waitUntil(() => watch.events.some((event) => event.reason === UnsettledReason.NODE_UNREACHABLE));
        await watch.waitUntilAgreed(key, 1n);
      } else if (kind === "read") {
        assert.equal((await readCell(client, key))?.value?.kind.value, 1n);
      } else {
        assert.equal((await client.write("west", createPosition(key, 2n)))[0].supersedes.length, 1);
      }
      t.diagnostic(`${Math.round(performance.now() - startTime)} ms`);
    });
  }
}

test("a stream of changes has each write once while its node and the owner are frozen, and resumes from its cursors", async (t) => {
  await prepareFault();
  const writer = createClient();
  await writer.write("west", createPosition("streamed", 0n));
  const ownerUrl = writer.getUrl("west");
  const consumer = createClient({ seeds: [ownerUrl, ...seeds], token: setup.readToken, responseTimeoutMs: 1_000 });
  const [values, cursors]: [unknown[], Record<string, Uint8Array>] = [[], {}];
  const receiveValues = async (count: number, onStart = async () => {}) => {
    let writes: Promise<void> | undefined;
    for await (const response of consumer.streamChanges({ tiles: ["west"], fromNow: true, cursors }, { signal: t.signal })) {
      for (const { tile, changes, cursor } of response.tiles) {
        values.push(...changes.map((change) => change.writes[0].value?.kind.value));
        cursors[tile] = cursor;
        writes ??= onStart();
      }
      if (values.length >= count) {
        return writes;
      }
    }
  };
  t.after(() => process.kill(setup.pidsByUrl[ownerUrl], "SIGCONT"));
  await receiveValues(20, async () => {
    for (let value = 1n; value <= 20n; value++) {
      await writer.write("west", createPosition("streamed", value));
      if (value === 10n) {
        process.kill(setup.pidsByUrl[ownerUrl], "SIGSTOP");
      }
    }
  });
  process.kill(setup.pidsByUrl[ownerUrl], "SIGCONT");
  await writer.write("west", createPosition("streamed", 21n));
  await receiveValues(21);
  assert.deepEqual(values, Array.from({ length: 21 }, (_, index) => BigInt(index + 1)));
  const receiveWithForeignCursor = async () => {
    for await (const response of consumer.streamChanges({ tiles: ["east"], cursors: { east: cursors.west } })) {
      assert.deepEqual(response.tiles, []);
    }
  };
  await assert.rejects(receiveWithForeignCursor, { code: Code.FailedPrecondition });
});

test("writes and a watch continue when the owner is killed", async (t) => {
  await prepareFault();
  const client = createClient();
  await client.write("west", createPosition("failover", 0n));
  const watch = startWatch(client, t.signal);
  await watch.waitUntilAgreed("failover", 0n);

  const writes = Array.from({ length: 100 }, (_, index) => client.write("west", createPosition("failover", BigInt(index + 1))));
  await writes[20];
  const killedUrl = client.getUrl("west");
  process.kill(setup.pidsByUrl[killedUrl], "SIGKILL");
  const results = (await Promise.all(writes)).flat();
  // A write that was applied twice, lost or reordered would break this chain.
  results.slice(1).forEach((result, index) => assert.deepEqual(result.supersedes, [results[index].version]));
  assert.notEqual(client.getUrl("west"), killedUrl);
  await watch.waitUntilAgreed("failover", 100n);
});
