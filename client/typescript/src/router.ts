// Chooses the node for each attempt of a call. Every node forwards every call, so a stale choice costs only a hop.

import { type DescMessage, type MessageInitShape, type MessageShape, create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { type CallOptions as AttemptOptions, type Client, Code, ConnectError, createClient } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import { SheafService } from "./gen/sheaf/v1/sheaf_pb.js";

export interface ClientOptions {
  /** The URLs of nodes or proxies, such as "https://node-1.example:8000". They are tried in this order. */
  seeds: string[];
  /** The read or write token of a cluster with credentials. */
  token?: string | undefined;
  /** Whether a tile's calls go to the address in Sheaf-Owner. Default true; set it to false if only the seeds are reachable. */
  followsOwner?: boolean;
  /** The time after which a call starts no further attempt. Default 10,000. */
  retryTimeoutMs?: number;
  /** The silence of a node after which an attempt fails. Default 3,000. */
  responseTimeoutMs?: number;
  /** Replaces the global fetch, for example to trust another certificate authority. */
  fetch?: typeof fetch;
}

export interface CallOptions {
  /** Ends the call with the code Canceled, or with DeadlineExceeded if it is from AbortSignal.timeout. */
  signal?: AbortSignal | undefined;
}

export type Service = Client<typeof SheafService>;

/** The time for which the other URLs are preferred to one that has failed. */
const failurePenaltyMs = 30_000;
const minBackoffMs = 10;
const maxBackoffMs = 500;

export class Router {
  readonly retryTimeoutMs: number;
  readonly responseTimeoutMs: number;
  readonly #options: ClientOptions;
  readonly #seeds: string[];
  readonly #ownersByTile = new Map<string, string>();
  readonly #failureTimesByUrl = new Map<string, number>();
  readonly #servicesByUrl = new Map<string, Service>();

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

  /** Returns the first of the tile's owner and the seeds that has not failed lately, or else the one that failed earliest. */
  chooseUrl(tile: string): string {
    const penaltyStart = performance.now() - failurePenaltyMs;
    const getRank = (url: string) => Math.max(this.#failureTimesByUrl.get(url) ?? -Infinity, penaltyStart);
    const owner = this.#ownersByTile.get(tile);
    return (owner ? [owner, ...this.#seeds] : this.#seeds).reduce((best, url) => (getRank(url) < getRank(best) ? url : best));
  }

  getService(url: string): Service {
    let service = this.#servicesByUrl.get(url);
    if (!service) {
      service = createClient(SheafService, createConnectTransport({ baseUrl: url, useBinaryFormat: true, fetch: this.#options.fetch }));
      this.#servicesByUrl.set(url, service);
    }
    return service;
  }

  /** Returns the options that authorize an attempt at url and record the owner that its response names. */
  createAttemptOptions(tile: string, url: string): AttemptOptions {
    const { token, followsOwner = true } = this.#options;
    return {
      headers: token ? { Authorization: `Bearer ${token}` } : {},
      onHeader: (headers) => {
        const address = headers.get("Sheaf-Owner");
        if (address && followsOwner) {
          this.#ownersByTile.set(tile, `${new URL(url).protocol}//${address}`);
        }
      },
    };
  }

  /** Returns the error of a failed attempt at url, and makes the next attempt prefer another node if that may help. */
  recordFailure(url: string, cause: unknown): ConnectError {
    let error = ConnectError.from(cause);
    // Connect gives a broken connection one of several codes, depending on the moment.
    if (!isWireError(error)) {
      error = new ConnectError(`node at ${url}: ${error.rawMessage}`, Code.Unavailable, undefined, undefined, cause);
    }
    if (error.code === Code.Unavailable || error.code === Code.DeadlineExceeded) {
      this.#failureTimesByUrl.set(url, performance.now());
    }
    return error;
  }

  /** Repeats attempt until it succeeds, fails permanently or passes deadline. serverTimeoutMs is how long the request lets a node wait. */
  async callWithRetries<Response>(
    tile: string,
    attempt: (service: Service, options: AttemptOptions) => Promise<Response>,
    { signal, serverTimeoutMs = 0, deadline = performance.now() + this.retryTimeoutMs }: CallOptions & { serverTimeoutMs?: number; deadline?: number },
  ): Promise<Response> {
    for (let failureCount = 0; ; failureCount++) {
      checkSignal(signal);
      const url = this.chooseUrl(tile);
      const timeoutMs = Math.ceil(this.responseTimeoutMs + serverTimeoutMs);
      try {
        return await attempt(this.getService(url), { ...this.createAttemptOptions(tile, url), signal, timeoutMs });
      } catch (cause) {
        checkSignal(signal);
        const error = this.recordFailure(url, cause);
        if (!isTransient(error) || performance.now() >= deadline) {
          throw error;
        }
      }
      await waitForRetry(failureCount, signal);
    }
  }
}

/** Reports whether a node or proxy sent the error. No other error has response headers. */
export function isWireError(error: ConnectError): boolean {
  return !error.metadata.keys().next().done;
}

export function isTransient(error: ConnectError): boolean {
  return error.code === Code.Unavailable || error.code === Code.DeadlineExceeded || error.code === Code.ResourceExhausted;
}

/** Throws if signal is aborted. */
export function checkSignal(signal: AbortSignal | undefined): void {
  if (signal?.aborted) {
    const code = signal.reason?.name === "TimeoutError" ? Code.DeadlineExceeded : Code.Canceled;
    throw new ConnectError("the call's signal was aborted", code, undefined, undefined, signal.reason);
  }
}

/** Returns the result of promise, or undefined once timeoutMs has passed. It throws as soon as signal is aborted. */
export async function waitWithTimeout<Result>(promise: Promise<Result>, timeoutMs: number, signal: AbortSignal | undefined): Promise<Result | undefined> {
  let endWait = () => {};
  const timeout = new Promise<undefined>((resolve) => (endWait = () => resolve(undefined)));
  // setTimeout treats a longer delay as 1 ms.
  const timer = setTimeout(endWait, signal?.aborted ? 0 : Math.min(timeoutMs, 2 ** 31 - 1));
  signal?.addEventListener("abort", endWait);
  try {
    const result = await Promise.race([promise, timeout]);
    checkSignal(signal);
    return result;
  } finally {
    clearTimeout(timer);
    signal?.removeEventListener("abort", endWait);
  }
}

export async function waitForRetry(failureCount: number, signal: AbortSignal | undefined): Promise<void> {
  const backoffMs = Math.min(minBackoffMs * 2 ** failureCount, maxBackoffMs);
  await waitWithTimeout(new Promise(() => {}), backoffMs * (0.5 + Math.random() / 2), signal);
}

/** Returns a deep copy, so that every attempt sends the same request, and one that cannot be encoded is never attempted. */
export function copyRequest<Schema extends DescMessage>(schema: Schema, request: MessageInitShape<Schema>): MessageShape<Schema> {
  try {
    return fromBinary(schema, toBinary(schema, create(schema, request)));
  } catch (cause) {
    throw ConnectError.from(cause, Code.InvalidArgument);
  }
}
