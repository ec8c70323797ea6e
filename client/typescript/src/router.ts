// Chooses the node for each attempt of a call. Every node forwards every call, so a stale choice costs only a hop.

import { type DescMessage, type MessageInitShape, type MessageShape, create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { Code, ConnectError } from "@connectrpc/connect";
import { CertificateFailures, isTransient, normalizeError } from "./errors.js";
import { Suspicion } from "./suspicion.js";
import { type Service, type TransportOptions, type TransportState, createService } from "./transport.js";
import { checkSignal, waitForRetry, waitWithTimeout } from "./wait.js";

export interface ClientOptions extends TransportOptions {
  /** The URLs of nodes or proxies, such as "https://node-1.example:8000". They are tried in this order. */
  seeds: string[];
  /** Whether a tile's calls go to the address in Sheaf-Owner. Default true; set it to false if only the seeds are reachable. */
  followsOwner?: boolean;
  /** The time after which a call starts no further attempt. Default 10,000. */
  retryTimeoutMs?: number;
  /** The time without a byte from the node after which an attempt fails. Default 3,000; Infinity disables it. */
  responseTimeoutMs?: number;
}

export interface CallOptions {
  /** Ends the call with the code Canceled, or with DeadlineExceeded if it is from AbortSignal.timeout. */
  signal?: AbortSignal | undefined;
}

export interface AttemptOptions {
  /** How long the request lets the node wait before it answers. */
  serverTimeoutMs: number;
  /** The usual time between two responses of a stream. */
  intervalMs?: number;
  /** Called, perhaps repeatedly, while the node is silent and the call should go to another. The attempt continues. */
  onRedirect(): void;
}

/** The search for another seed during one period in which a node reaches no confirmed owner. */
export class SeedSearch {
  nextProbeTime = performance.now() + rerouteDelayMs;
  probeCount = 0;
  /** Set once a probe has succeeded and the tile's calls go to another URL. */
  shouldMove = false;
}

/** Reports whether calls should move to the seed behind service. */
type SeedProbe = (service: Service, options: CallOptions & { timeoutMs: number }) => Promise<boolean>;

/** The time for which the other URLs are preferred to one that has failed. */
const failurePenaltyMs = 30_000;
/** Two nodes are asked for a tile's owner, since one may share the silent node's machine. */
const locateNodeCount = 2;
/** A LocateTile call waits this long for an election, which covers the nodes' default failure timeout. */
const locateTimeoutMs = 250;
const maxLocateRoundTripMs = 1_000;
/** The owner of a forwarded watch is probed at this interval, which doubles up to failurePenaltyMs while it does not answer. */
const minProbeIntervalMs = 1_000;
/** The time after which a watch or a read leaves a node that reaches no owner. A failover ends sooner. */
export const rerouteDelayMs = 1_000;
const seedProbeTimeoutMs = 3_000;

export class Router {
  readonly retryTimeoutMs: number;
  readonly responseTimeoutMs: number;
  readonly #options: ClientOptions & TransportState;
  readonly #seeds: string[];
  readonly #ownersByTile = new Map<string, { url: string; epoch: bigint }>();
  readonly #failureTimesByUrl = new Map<string, number>();
  /** When a tile last changed its owner while a call to the URL was overdue. The node's other tiles fail over with it. */
  readonly #failoverTimesByUrl = new Map<string, number>();
  readonly #suspicionsByUrl = new Map<string, Suspicion>();
  readonly #probesByUrl = new Map<string, { dueTime: number; intervalMs: number; answerTime: number }>();
  /** The tiles whose last read no confirmed owner has answered. */
  readonly #unconfirmedByTile = new Map<string, SeedSearch>();
  /** The seed that replaces url for one tile, and the time of its confirmed probe. Other tiles may be served only at url. */
  readonly #overridesByTile = new Map<string, { url: string; seed: string; probeTime: number }>();
  #locateCount = 0;

  constructor(options: ClientOptions) {
    if (options.seeds.length === 0 || !options.seeds.every((seed) => /^https?:\/\/./.test(seed))) {
      throw new TypeError(`seeds is ${JSON.stringify(options.seeds)}, expected at least one URL, each with http:// or https://`);
    }
    this.retryTimeoutMs = options.retryTimeoutMs ?? 10_000;
    this.responseTimeoutMs = options.responseTimeoutMs ?? 3_000;
    if (!(this.retryTimeoutMs > 0 && this.responseTimeoutMs > 0)) {
      throw new RangeError(`retryTimeoutMs is ${this.retryTimeoutMs} and responseTimeoutMs is ${this.responseTimeoutMs}, expected positive numbers`);
    }
    this.#options = { ...options };
    this.#seeds = options.seeds.map((seed) => new URL(seed).href.replace(/\/$/, ""));
  }

  /** Returns the first of the tile's owner and the seeds that has not failed lately, or else the one that failed earliest. A recent probe overrides it. */
  chooseUrl(tile: string): string {
    const penaltyStart = performance.now() - failurePenaltyMs;
    const getRank = (url: string) => Math.max(this.#failureTimesByUrl.get(url) ?? -Infinity, penaltyStart);
    const owner = this.#options.followsOwner !== false && this.#ownersByTile.get(tile)?.url;
    const bestUrl = (owner ? [owner, ...this.#seeds] : this.#seeds).reduce((best, url) => (getRank(url) < getRank(best) ? url : best));
    const override = this.#overridesByTile.get(tile);
    return override?.url === bestUrl && override.probeTime > getRank(override.seed) ? override.seed : bestUrl;
  }

  /** Reports whether a call that url has forwarded since startTime can move to the tile's owner. It probes that owner meanwhile. */
  canReachOwner(tile: string, url: string, startTime: number): boolean {
    const owner = this.#ownersByTile.get(tile)?.url;
    if (!owner || owner === url || this.#options.followsOwner === false) {
      return false;
    }
    const probe = this.#probesByUrl.get(owner) ?? { dueTime: 0, intervalMs: minProbeIntervalMs, answerTime: -Infinity };
    this.#probesByUrl.set(owner, probe);
    if (probe.answerTime > startTime && this.chooseUrl(tile) === owner) {
      return true;
    }
    if (performance.now() >= probe.dueTime) {
      [probe.dueTime, probe.intervalMs] = [performance.now() + probe.intervalMs, Math.min(2 * probe.intervalMs, failurePenaltyMs)];
      const recordAnswer = () => {
        [probe.answerTime, probe.intervalMs] = [performance.now(), minProbeIntervalMs];
        this.#failureTimesByUrl.delete(owner);
      };
      createService(owner, this.#options).locateTile({ tile }, { timeoutMs: maxLocateRoundTripMs }).then(recordAnswer, () => {});
    }
    return false;
  }

  /** Returns the service for one attempt at url. It fails a call whose node is silent, and records the owner that a response names. */
  createAttempt(tile: string, url: string, { serverTimeoutMs, intervalMs = 0, onRedirect }: AttemptOptions): Service {
    const suspicion = this.#suspicionsByUrl.get(url) ?? new Suspicion((overdueTile) => this.#locateOwner(overdueTile, url));
    this.#suspicionsByUrl.set(url, suspicion);
    return createService(url, this.#options, {
      onHeaders: (headers) => this.#setOwner(tile, url, headers.get("Sheaf-Owner"), BigInt(headers.get("Sheaf-Epoch") ?? 0)),
      waitForNode: (pending, uploadMs, signal) => {
        const timeoutMs = intervalMs + uploadMs + serverTimeoutMs + this.responseTimeoutMs;
        const result = waitWithTimeout(pending, timeoutMs, signal).then((value) => value ?? Promise.reject(new Error(`no byte arrived for ${Math.round(timeoutMs)} ms`)));
        const isRedirected = this.#trackRoute(tile, url);
        return suspicion.monitorWait(result, intervalMs + uploadMs, { tile, checkRoute: () => isRedirected() && onRedirect() });
      },
    });
  }

  /** Returns a function that reports whether what has been learned since this call is a reason to stop waiting for url. */
  #trackRoute(tile: string, url: string): () => boolean {
    const startTime = performance.now();
    let firstOwner = this.#ownersByTile.get(tile)?.url;
    const wasOwnerUnknown = firstOwner === undefined;
    return () => {
      const owner = this.#ownersByTile.get(tile)?.url;
      firstOwner ??= owner;
      if (owner !== firstOwner && owner !== url) {
        this.#failoverTimesByUrl.set(url, performance.now());
        this.#failureTimesByUrl.set(url, performance.now());
      }
      return (this.#failoverTimesByUrl.get(url) ?? -Infinity) > startTime || (wasOwnerUnknown && owner !== url && this.chooseUrl(tile) === owner);
    };
  }

  /** Asks nodes other than silentUrl to check the tile's owner. It returns once one names a newer owner, or after locateTimeoutMs. */
  #locateOwner(tile: string, silentUrl: string): Promise<unknown> {
    const owners = this.#options.followsOwner === false ? [] : Array.from(this.#ownersByTile.values(), ({ url }) => url);
    const otherUrls = [...new Set([...this.#seeds, ...owners])].filter((url) => url !== silentUrl);
    // A single URL may be that of a load balancer, which passes the call to another node.
    const urls = otherUrls.length > 0 ? otherUrls : [silentUrl];
    const getEpoch = () => this.#ownersByTile.get(tile)?.epoch ?? 0n;
    const ownerChange = new Promise<void>((resolve) => {
      const askNode = async (url: string) => {
        const request = { tile, suspectedEpoch: getEpoch(), timeoutMs: locateTimeoutMs };
        const { owner } = await createService(url, this.#options).locateTile(request, { timeoutMs: locateTimeoutMs + maxLocateRoundTripMs });
        if (owner?.clientAddress && owner.epoch > getEpoch()) {
          this.#setOwner(tile, url, owner.clientAddress, owner.epoch);
        }
        // A node that knows a later epoch answers at once and checks nothing, even if this client has learned that epoch meanwhile.
        if (owner?.clientAddress && owner.epoch > request.suspectedEpoch) {
          resolve();
        }
      };
      for (let index = 0; tile !== "" && index < Math.min(locateNodeCount, urls.length); index++) {
        // After a failure, the next round asks the next nodes.
        askNode(urls[this.#locateCount++ % urls.length]).catch(() => {});
      }
    });
    return waitWithTimeout(ownerChange, locateTimeoutMs);
  }

  #setOwner(tile: string, sourceUrl: string, address: string | null, epoch: bigint): void {
    if (address) {
      this.#ownersByTile.set(tile, { url: `${new URL(sourceUrl).protocol}//${address}`, epoch });
    }
  }

  recordConfirmedRead(tile: string): void {
    this.#unconfirmedByTile.delete(tile);
  }

  recordUnconfirmedRead(tile: string, probeSeed: SeedProbe): void {
    const search = this.#unconfirmedByTile.get(tile) ?? new SeedSearch();
    this.#unconfirmedByTile.set(tile, search);
    this.probeOtherSeed(tile, this.chooseUrl(tile), search, async (service, options) => (await probeSeed(service, options)) && this.#unconfirmedByTile.get(tile) === search);
  }

  /**
   * Runs probeSeed in the background at another seed, once in each rerouteDelayMs. The tile's calls move only if that
   * returns true, because the node that answers unconfirmed may be the only one that the client reaches.
   */
  probeOtherSeed(tile: string, url: string, search: SeedSearch, probeSeed: SeedProbe): void {
    const otherSeeds = this.#seeds.filter((seed) => seed !== url);
    if (performance.now() < search.nextProbeTime || otherSeeds.length === 0) {
      return;
    }
    search.nextProbeTime = performance.now() + rerouteDelayMs;
    const seed = otherSeeds[search.probeCount++ % otherSeeds.length];
    const preferSeed = (isConfirmed: boolean) => {
      if (isConfirmed) {
        this.#overridesByTile.set(tile, { url, seed, probeTime: performance.now() });
        search.shouldMove = this.chooseUrl(tile) !== url;
      }
    };
    probeSeed(createService(seed, this.#options), { timeoutMs: seedProbeTimeoutMs }).then(preferSeed, () => {});
  }

  /** Returns the error of a failed attempt at url, and makes the next attempt prefer another node if that may help. */
  recordFailure(url: string, cause: unknown): ConnectError {
    const error = normalizeError(url, cause);
    if (error.code === Code.Unavailable || error.code === Code.DeadlineExceeded) {
      this.#failureTimesByUrl.set(url, performance.now());
    }
    return error;
  }

  /**
   * Repeats attempt until it succeeds, fails permanently or passes deadline. An attempt that was redirected continues
   * until the call ends, so that a write can still learn that it was refused.
   */
  async callWithRetries<Response extends object>(
    tile: string,
    attempt: (service: Service, options: CallOptions) => Promise<Response>,
    { signal, serverTimeoutMs = 0, deadline = performance.now() + this.retryTimeoutMs }: CallOptions & { serverTimeoutMs?: number; deadline?: number },
  ): Promise<Response> {
    const certificateFailures = new CertificateFailures();
    const controllers = new Set<AbortController>();
    try {
      for (let failureCount = 0; ; ) {
        checkSignal(signal);
        const [url, controller] = [this.chooseUrl(tile), new AbortController()];
        controllers.add(controller);
        try {
          const result = new Promise<Response | undefined>((resolve, reject) => {
            const onRedirect = () => performance.now() < deadline && resolve(undefined);
            attempt(this.createAttempt(tile, url, { serverTimeoutMs, onRedirect }), { signal: controller.signal }).then(resolve, reject);
          });
          const response = await waitWithTimeout(result, Infinity, signal);
          if (response) {
            return response;
          }
        } catch (cause) {
          checkSignal(signal);
          controllers.delete(controller);
          const error = this.recordFailure(url, cause);
          if (!isTransient(error) || certificateFailures.recordFailure(url, error) || performance.now() >= deadline) {
            throw error;
          }
          await waitForRetry(failureCount++, signal);
          if (performance.now() >= deadline) {
            throw error;
          }
        }
      }
    } finally {
      controllers.forEach((controller) => controller.abort());
    }
  }
}

/** Returns a deep copy, so that every attempt sends the same request, and one that cannot be encoded is never attempted. */
export function copyRequest<Schema extends DescMessage>(schema: Schema, request: MessageInitShape<Schema>): MessageShape<Schema> {
  try {
    return fromBinary(schema, toBinary(schema, create(schema, request)));
  } catch (cause) {
    throw ConnectError.from(cause, Code.InvalidArgument);
  }
}
