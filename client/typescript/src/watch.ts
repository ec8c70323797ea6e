import { create } from "@bufbuild/protobuf";
import { readClockMs } from "./clock.js";
import { CertificateFailures, isTransient } from "./errors.js";
import { type Cell, OverlapStatus, UnsettledReason, type WatchEvent, WatchEventSchema, type WatchRequest } from "./gen/sheaf/v1/sheaf_pb.js";
import type { Router } from "./router.js";
import { checkSignal, waitForRetry, waitWithTimeout } from "./wait.js";

const defaultHeartbeatIntervalMs = 250;
export const defaultReadTimeoutMs = 100;
/** The time after which a stream whose responses are all late is replaced. A backlog that drains ends sooner. */
const maxLateDurationMs = 2_000;

/** Returns the key of a cell in the map that applyEvent maintains. */
export function formatCellKey({ strip, field, key }: Pick<Cell, "strip" | "field" | "key">): string {
  return JSON.stringify([strip, field, key]);
}

/** Updates cells, the copy of the event's overlap. It must be called for unsettled events too. */
export function applyEvent(cells: Map<string, Cell>, event: WatchEvent): void {
  if (event.snapshot) {
    cells.clear();
  }
  for (const cell of event.cells) {
    // A cell without a version reports that its key has been purged.
    if (cell.version) {
      cells.set(formatCellKey(cell), cell);
    } else {
      cells.delete(formatCellKey(cell));
    }
  }
}

/** The reason of a stream's abort if another node is to continue it. */
const routeChange = new Error("the tile's calls go to another node");

function lacksOwner(events: WatchEvent[]): boolean {
  return events.some(({ reason }) => reason === UnsettledReason.NODE_UNREACHABLE || reason === UnsettledReason.OWNER_UNCONFIRMED);
}

export class Watch {
  /** What the caller has last been told of each overlap. An agreed one will have missed two heartbeats at expiryTime. */
  readonly #overlaps = new Map<string, { digest: bigint; isUnreachable: boolean; expiryTime: number }>();
  /** No later than any expiryTime. */
  #nextExpiryTime = Infinity;
  /** The time without an event in which two heartbeats are missed. */
  readonly #silenceTimeoutMs: number;
  /** The age above which an event no longer counts as agreed. */
  readonly #maxAgeMs: number;
  readonly #heartbeatIntervalMs: number;
  #hasResponse = false;
  #failureCount = 0;

  constructor(
    private readonly router: Router,
    private readonly request: WatchRequest,
    private readonly signal: AbortSignal | undefined,
  ) {
    this.#heartbeatIntervalMs = request.heartbeatIntervalMs || defaultHeartbeatIntervalMs;
    const timeoutMs = request.timeoutMs || defaultReadTimeoutMs;
    this.#maxAgeMs = Math.max(this.#heartbeatIntervalMs, timeoutMs);
    // A heartbeat is a read, which a node does not shorten to less than the default timeout.
    this.#silenceTimeoutMs = this.#heartbeatIntervalMs + Math.max(this.#heartbeatIntervalMs, Math.min(timeoutMs, defaultReadTimeoutMs));
    for (const overlap of [...request.overlaps, ...Object.keys(request.resumeDigests)]) {
      const digest = Object.hasOwn(request.resumeDigests, overlap) ? request.resumeDigests[overlap]! : 0n;
      this.#overlaps.set(overlap, { digest, isUnreachable: false, expiryTime: Infinity });
    }
  }

  async *streamEvents(): AsyncGenerator<WatchEvent, never> {
    const openDeadline = performance.now() + this.router.retryTimeoutMs;
    const certificateFailures = new CertificateFailures();
    const failedUrls = new Set<string>();
    for (;;) {
      checkSignal(this.signal);
      const url = this.router.chooseUrl(this.request.tile, failedUrls);
      try {
        yield* this.#receiveEvents(url);
        failedUrls.clear();
      } catch (cause) {
        checkSignal(this.signal);
        const error = this.router.recordFailure(this.request.tile, url, cause);
        if (this.#failureCount === 0) {
          failedUrls.clear();
        }
        failedUrls.add(url);
        if (!this.#hasResponse && (!isTransient(error) || certificateFailures.recordFailure(url, error) || performance.now() >= openDeadline)) {
          throw error;
        }
        yield* this.#reportUnreachable();
        if (!isTransient(error)) {
          throw error;
        }
        await waitForRetry(this.#failureCount++, this.signal);
      }
    }
  }

  #createResumeRequest(): WatchRequest {
    const { request } = this;
    const resumeDigests = Object.fromEntries([...this.#overlaps].flatMap(([overlap, { digest }]) => (digest ? [[overlap, digest]] : [])));
    const resumeWithChanges = request.resumeWithChanges || Object.keys(request.resumeDigests).length === 0;
    return { ...request, resumeDigests, resumeWithChanges };
  }

  /** Runs one stream until it fails. It returns if the stream must be replaced because its responses are late or another node should serve it. */
  async *#receiveEvents(url: string): AsyncGenerator<WatchEvent, void> {
    const { router, request, signal } = this;
    const controller = new AbortController();
    const closeStream = () => controller.abort();
    // The caller may abort signal without ever resuming this generator.
    signal?.addEventListener("abort", closeStream);
    // The node started the stream no earlier than startTime, so a response left at or after startTime + elapsedMs.
    let startTime = readClockMs();
    let lateSince = Infinity;
    // The stream ends once the tile's calls go to another node that serves it, but not between the parts of an event.
    const route = router.getRoute(request.tile);
    let isBetweenEvents = true;
    const followRoute = () => isBetweenEvents && route.hasLeft(url) && controller.abort(routeChange);
    const unsubscribe = route.subscribe(followRoute);
    let hasOwner = false;
    try {
      const service = router.createAttempt(request.tile, url, { intervalMs: this.#heartbeatIntervalMs, serverTimeoutMs: this.#maxAgeMs, onRedirect: closeStream });
      const responses = service.watch(this.#createResumeRequest(), { signal: controller.signal })[Symbol.asyncIterator]();
      while (readClockMs() - lateSince < maxLateDurationMs) {
        const pending = responses.next();
        let result = yield* this.#waitForResponse(pending);
        if (!result) {
          // The stream is kept until the response timeout, because an overloaded node would have to send every snapshot again.
          yield* this.#reportUnreachable();
          result = await waitWithTimeout(pending, Infinity, signal);
        }
        if (!result || result.done) {
          throw new Error("the watch ended");
        }
        this.#hasResponse = true;
        this.#failureCount = 0;
        const { events } = result.value;
        // A node that is cut off from the cluster keeps sending events, although another may reach the owner.
        [isBetweenEvents, hasOwner] = [false, !lacksOwner(events)];
        route.recordCall(url, hasOwner ? "served" : "unserved");
        const elapsedMs = Number(result.value.elapsedMs);
        // This follows a node whose clock is faster. A slower one makes responses look late, so the stream is replaced
        // before they count as stale.
        startTime = Math.min(startTime, readClockMs() - elapsedMs);
        const getAgeMs = () => readClockMs() - startTime - elapsedMs;
        const isLate = getAgeMs() > 0.75 * this.#maxAgeMs && !events.some((event) => event.snapshot || event.partial);
        lateSince = isLate ? Math.min(lateSince, readClockMs()) : Infinity;
        const expiryTime = readClockMs() + this.#silenceTimeoutMs;
        for (const event of events) {
          const isAgreed = event.status === OverlapStatus.AGREED;
          const isStale = isAgreed && (getAgeMs() > this.#maxAgeMs || readClockMs() >= expiryTime);
          this.#overlaps.set(event.overlap, {
            digest: event.partial ? 0n : event.digest,
            isUnreachable: event.reason === UnsettledReason.NODE_UNREACHABLE,
            expiryTime: isAgreed && !isStale ? expiryTime : Infinity,
          });
          this.#nextExpiryTime = Math.min(this.#nextExpiryTime, expiryTime);
          yield isStale ? { ...event, status: OverlapStatus.UNSETTLED, reason: UnsettledReason.TIMEOUT, version: 0n } : event;
          yield* this.#expireOverlaps(UnsettledReason.TIMEOUT);
        }
        if (route.chooseUrl() !== url) {
          route.verifyUrl();
        }
        isBetweenEvents = !events.some((event) => event.partial);
        followRoute();
      }
    } catch (cause) {
      checkSignal(signal);
      if (!controller.signal.aborted) {
        throw cause;
      }
      if (controller.signal.reason !== routeChange || !hasOwner) {
        yield* this.#reportUnreachable();
      }
    } finally {
      unsubscribe();
      signal?.removeEventListener("abort", closeStream);
      closeStream();
    }
  }

  /** Returns the result of pending, or undefined after two missed heartbeats. It reports the overlaps that expire meanwhile. */
  async *#waitForResponse<Result>(pending: Promise<Result>): AsyncGenerator<WatchEvent, Result | undefined> {
    const deadline = readClockMs() + this.#silenceTimeoutMs;
    do {
      const result = await waitWithTimeout(pending, Math.max(Math.min(deadline, this.#nextExpiryTime) - readClockMs(), 0), this.signal);
      if (result) {
        return result;
      }
      yield* this.#expireOverlaps(UnsettledReason.NODE_UNREACHABLE);
    } while (readClockMs() < deadline);
    return undefined;
  }

  *#expireOverlaps(reason: UnsettledReason): Generator<WatchEvent, void> {
    if (readClockMs() < this.#nextExpiryTime) {
      return;
    }
    this.#nextExpiryTime = Infinity;
    for (const [overlap, { digest, expiryTime }] of this.#overlaps) {
      if (readClockMs() >= expiryTime) {
        yield this.#recordUnsettled(overlap, digest, reason);
      } else {
        this.#nextExpiryTime = Math.min(this.#nextExpiryTime, expiryTime);
      }
    }
  }

  *#reportUnreachable(): Generator<WatchEvent, void> {
    for (const [overlap, { digest, isUnreachable }] of this.#overlaps) {
      if (this.#hasResponse && !isUnreachable) {
        yield this.#recordUnsettled(overlap, digest, UnsettledReason.NODE_UNREACHABLE);
      }
    }
  }

  /** Returns the event that tells the caller. */
  #recordUnsettled(overlap: string, digest: bigint, reason: UnsettledReason): WatchEvent {
    this.#overlaps.set(overlap, { digest, isUnreachable: reason === UnsettledReason.NODE_UNREACHABLE, expiryTime: Infinity });
    return create(WatchEventSchema, { overlap, digest, status: OverlapStatus.UNSETTLED, reason });
  }
}
