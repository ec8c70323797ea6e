// Chooses the node for each attempt of a call. Every node forwards every call, so a stale choice costs only a hop.

import { type DescMessage, type MessageInitShape, type MessageShape, create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { type Client, Code, ConnectError, createClient } from "@connectrpc/connect";
import { readClockMs } from "./clock.js";
import { CertificateFailures, isOverloadRefusal, isTransient, isWireError, normalizeError } from "./errors.js";
import { ChangeService } from "./gen/sheaf/v1/changes_pb.js";
import { ProbeQueue } from "./probe_queue.js";
import { type Outcome, Reachability } from "./selector.js";
import { Suspicion } from "./suspicion.js";
import { TileRoute } from "./tile_route.js";
import { type Service, type TransportOptions, type TransportState, createService, createTransport, defaultResponseTimeoutMs } from "./transport.js";
import { RetryPacer, checkSignal, waitForRetry, waitWithTimeout } from "./wait.js";
import type { ClockReading } from "./watch_clock.js";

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

interface RetryOptions<Response> extends CallOptions {
  serverTimeoutMs?: number;
  deadline?: number;
  /** Whether its retries at an overloaded node take turns with those of the other reads. */
  isRead?: boolean;
  /** Reports whether no confirmed owner has given response. */
  isUnconfirmed?(response: Response): boolean;
}

/** Two nodes are asked for a tile's owner, since one may share the silent node's machine. */
const locateNodeCount = 2;
const maxLocateRoundTripMs = 1_000;
/** A probe outlasts a node's wait for an owner, and lets a distant owner confirm itself. */
const probeTimeoutMs = 3_000;
const probeReadTimeoutMs = 1_000;
/** A node that has sent a byte within this time is in reach. That is the time from a doubt to its first probe. */
const maxInputAgeMs = 500;

export class Router {
  readonly retryTimeoutMs: number;
  readonly responseTimeoutMs: number;
  readonly #options: ClientOptions & TransportState;
  readonly #seeds: string[];
  readonly #ownersByTile = new Map<string, { url: string; epoch: bigint }>();
  readonly #routesByTile = new Map<string, TileRoute>();
  readonly #reachability = new Reachability();
  /** When a tile last changed its owner while a call to the URL was overdue. The node's other tiles fail over with it. */
  readonly #failoverTimesByUrl = new Map<string, number>();
  readonly #suspicionsByUrl = new Map<string, Suspicion>();
  readonly #inputTimesByUrl = new Map<string, number>();
  readonly #probeQueues = new Map<string, ProbeQueue>();
  readonly #clockReadingsByUrl = new Map<string, Promise<ClockReading | undefined>>();
  readonly #retryPacer = new RetryPacer();
  #locateCount = 0;

  constructor(options: ClientOptions) {
    if (options.seeds.length === 0 || !options.seeds.every((seed) => /^https?:\/\/./.test(seed))) {
      throw new TypeError(`seeds is ${JSON.stringify(options.seeds)}, expected at least one URL, each with http:// or https://`);
    }
    this.retryTimeoutMs = options.retryTimeoutMs ?? 10_000;
    this.responseTimeoutMs = options.responseTimeoutMs ?? defaultResponseTimeoutMs;
    if (!(this.retryTimeoutMs > 0 && this.responseTimeoutMs > 0)) {
      throw new RangeError(`retryTimeoutMs is ${this.retryTimeoutMs} and responseTimeoutMs is ${this.responseTimeoutMs}, expected positive numbers`);
    }
    this.#seeds = options.seeds.map((seed) => new URL(seed).href.replace(/\/$/, ""));
    this.#options = { ...options, uncomparedSeeds: !options.token && new Set(this.#seeds).size > 1 ? this.#seeds : undefined };
  }

  /** The tile "" stands for the calls that any node answers. */
  getRoute(tile: string): TileRoute {
    const route = this.#routesByTile.get(tile) ?? this.#createRoute(tile);
    this.#routesByTile.set(tile, route);
    return route;
  }

  #createRoute(tile: string): TileRoute {
    return new TileRoute({
      reachability: this.#reachability,
      firstUrl: this.#seeds[0],
      listCandidates: () => this.#listCandidates(tile),
      probe: (url) => this.#probe(tile, url),
      getProbeQueue: (calledUrl, probedUrl) => this.#getProbeQueue(this.#ownersByTile.get(tile)?.url ?? calledUrl, probedUrl),
      isPathFaulty: (calledUrl, durationMs) => durationMs < maxInputAgeMs || performance.now() - (this.#inputTimesByUrl.get(calledUrl) ?? -Infinity) > maxInputAgeMs,
    });
  }

  /** The probes that would end a detour have their own queue, since they fail for as long as the owner is out of reach. */
  #getProbeQueue(ownerUrl: string, probedUrl: string): ProbeQueue {
    const key = `${ownerUrl} ${probedUrl === ownerUrl}`;
    const queue = this.#probeQueues.get(key) ?? new ProbeQueue();
    this.#probeQueues.set(key, queue);
    return queue;
  }

  #listCandidates(tile: string): string[] {
    const owner = this.#options.followsOwner !== false && this.#ownersByTile.get(tile)?.url;
    return owner ? [...new Set([owner, ...this.#seeds])] : this.#seeds;
  }

  async #probe(tile: string, url: string): Promise<Outcome> {
    const [service, options] = [createService(url, this.#options), { timeoutMs: probeTimeoutMs }];
    try {
      await (tile ? service.readTile({ tile, probe: true, local: true, timeoutMs: probeReadTimeoutMs }, options) : service.getNodeStatus({}, options));
      return "served";
    } catch (cause) {
      return isWireError(ConnectError.from(cause)) ? "unserved" : "unreachable";
    }
  }

  /** Returns the URL for a retry: the tile's, unless the call has failed there and not at every other. Such a retry counts like a probe. */
  chooseUrl(tile: string, failedUrls = new Set<string>()): string {
    const url = this.getRoute(tile).chooseUrl();
    const isUntried = (other: string) => !failedUrls.has(other) && !this.#reachability.isUnreachable(other, performance.now());
    const untriedUrl = failedUrls.has(url) ? this.#listCandidates(tile).find(isUntried) : url;
    if (!untriedUrl) {
      failedUrls.clear();
    }
    return untriedUrl ?? url;
  }

  /** Returns the service for one attempt at url. It fails a call whose node is silent, and records the owner that a response names. */
  createAttempt(tile: string, url: string, { serverTimeoutMs, intervalMs = 0, onRedirect }: AttemptOptions): Service {
    const suspicion = this.#suspicionsByUrl.get(url) ?? new Suspicion((overdueTile, timeoutMs) => this.#locateOwner(overdueTile, url, timeoutMs));
    this.#suspicionsByUrl.set(url, suspicion);
    return createService(url, this.#options, {
      onHeaders: (headers) => this.#setOwner(tile, url, headers.get("Sheaf-Owner"), BigInt(headers.get("Sheaf-Epoch") ?? 0)),
      waitForNode: (pending, uploadMs, signal) => {
        const result = this.#waitForBytes(pending, intervalMs + uploadMs + serverTimeoutMs, signal);
        result.then(() => this.#inputTimesByUrl.set(url, performance.now()), () => {});
        const isRedirected = this.#trackRoute(tile, url);
        const checkRoute = () => {
          this.getRoute(tile).recordCall(url, "overdue");
          return isRedirected() && onRedirect();
        };
        return suspicion.monitorWait(result, intervalMs + uploadMs, { tile, checkRoute });
      },
    });
  }

  /** Returns the service for one call of StreamChanges at url, which fails if it misses a response that is due every intervalMs. */
  createChangeAttempt(url: string, intervalMs: number): Client<typeof ChangeService> {
    const transport = createTransport(url, this.#options, { waitForNode: (pending, uploadMs, signal) => this.#waitForBytes(pending, intervalMs + uploadMs, signal) });
    return createClient(ChangeService, transport);
  }

  async #waitForBytes<Result extends object>(pending: Promise<Result>, expectedMs: number, signal: AbortSignal): Promise<Result> {
    const timeoutMs = expectedMs + this.responseTimeoutMs;
    return (await waitWithTimeout(pending, timeoutMs, signal)) ?? Promise.reject(new Error(`no byte arrived for ${Math.round(timeoutMs)} ms`));
  }

  /** Reads the clock of the node at url. The watches that ask meanwhile share the call. It resolves to undefined after a failure. */
  readNodeClock(url: string): Promise<ClockReading | undefined> {
    let reading = this.#clockReadingsByUrl.get(url);
    if (!reading) {
      const requestTime = readClockMs();
      reading = createService(url, this.#options)
        .readClock({}, { timeoutMs: probeTimeoutMs })
        .then(({ processId, clockMs }) => ({ processId, clockMs: Number(clockMs), requestTime }), () => undefined)
        .finally(() => this.#clockReadingsByUrl.delete(url));
      this.#clockReadingsByUrl.set(url, reading);
    }
    return reading;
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
        this.#reachability.record(url, "unreachable", performance.now());
      }
      const hasFailedOver = (this.#failoverTimesByUrl.get(url) ?? -Infinity) > startTime;
      return hasFailedOver || this.getRoute(tile).hasLeft(url) || (wasOwnerUnknown && owner !== url && this.chooseUrl(tile) === owner);
    };
  }

  /** Asks nodes other than silentUrl to check the tile's owner. It returns once one names a newer owner, or after locateTimeoutMs. */
  #locateOwner(tile: string, silentUrl: string, locateTimeoutMs: number): Promise<unknown> {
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
    if (!address) {
      return;
    }
    const url = `${new URL(sourceUrl).protocol}//${address}`;
    this.#ownersByTile.set(tile, { url, epoch });
    if (this.#options.followsOwner !== false) {
      this.getRoute(tile).offerOwner(url, !this.#reachability.isUnreachable(url, performance.now()));
    }
  }

  /** Returns the error of a failed attempt at url, and tells the tile's route of it. */
  recordFailure(tile: string, url: string, cause: unknown): ConnectError {
    const error = normalizeError(url, cause);
    if (error.code === Code.Unavailable || error.code === Code.DeadlineExceeded) {
      this.getRoute(tile).recordCall(url, isWireError(error) ? "unserved" : "unreachable");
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
    { signal, serverTimeoutMs = 0, deadline = performance.now() + this.retryTimeoutMs, isUnconfirmed, isRead }: RetryOptions<Response>,
  ): Promise<Response> {
    const certificateFailures = new CertificateFailures();
    const controllers = new Set<AbortController>();
    const failedUrls = new Set<string>();
    try {
      for (let failureCount = 0; ; ) {
        checkSignal(signal);
        const [url, controller] = [this.chooseUrl(tile, failedUrls), new AbortController()];
        controllers.add(controller);
        try {
          const result = new Promise<Response | undefined>((resolve, reject) => {
            const onRedirect = () => performance.now() < deadline && resolve(undefined);
            attempt(this.createAttempt(tile, url, { serverTimeoutMs, onRedirect }), { signal: controller.signal }).then(resolve, reject);
          });
          const response = await waitWithTimeout(result, Infinity, signal);
          if (response) {
            this.getRoute(tile).recordCall(url, isUnconfirmed?.(response) ? "unserved" : "served");
            return response;
          }
        } catch (cause) {
          checkSignal(signal);
          controllers.delete(controller);
          const error = this.recordFailure(tile, url, cause);
          if (error.code === Code.Unavailable || error.code === Code.DeadlineExceeded) {
            failedUrls.add(url);
          }
          if (!isTransient(error) || certificateFailures.recordFailure(url, error) || performance.now() >= deadline) {
            throw error;
          }
          await waitForRetry(failureCount++, signal);
          const isDue = !isRead || !isOverloadRefusal(error) || (await this.#retryPacer.waitForTurn(url, deadline, signal));
          if (!isDue || performance.now() >= deadline) {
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
