import { create, toBinary } from "@bufbuild/protobuf";
import { readClockMs } from "./clock.js";
import { CertificateFailures, isTransient } from "./errors.js";
import { type Cell, OverlapStatus, ResumePointSchema, UnsettledReason, type WatchEvent, WatchEventSchema, type WatchRequest, WatchRequestSchema } from "./gen/sheaf/v1/sheaf_pb.js";
import type { Router } from "./router.js";
import { checkSignal, listenForAbort, waitForRetry, waitWithTimeout } from "./wait.js";
import { WatchClock } from "./watch_clock.js";

const defaultHeartbeatIntervalMs = 250;
export const defaultReadTimeoutMs = 100;
/** The time after which a stream whose responses are all late is replaced. A backlog that drains ends sooner. */
const maxLateDurationMs = 2_000;
/** A node's limit for one request. */
const maxRequestBytes = 4 << 20;
/** Exceeds the encoding of a resume point without its names. It also keeps a request's elements below a node's limit. */
const resumePointOverheadBytes = 40;
const minDistrictMoveDelayMs = 1_000;
const maxDistrictMoveDelayMs = 30_000;

type Subject = Pick<WatchEvent, "overlap" | "strip" | "tile">;

/** What the caller has last been told of an overlap or a strip. An agreed one will have missed two heartbeats at expiryTime. */
interface SubjectState extends Subject {
  digest: bigint;
  isUnreachable: boolean;
  expiryTime: number;
}

/** Returns the key of a cell in the map that applyEvent maintains. */
export function formatCellKey({ strip, field, key }: Pick<Cell, "strip" | "field" | "key">): string {
  return JSON.stringify([strip, field, key]);
}

/** Returns "overlap NAME", "strip NAME", or "tile NAME" for a tile of a district that has never answered. */
export function formatSubject({ overlap, strip, tile }: Subject): string {
  return overlap ? `overlap ${overlap}` : strip ? `strip ${strip}` : `tile ${tile}`;
}

/** Updates cells, the copy of the event's overlap or strip. It must be called for unsettled events too. */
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

/** Tells when a district should leave its node, which reaches no owner for most of it. Others may do no better, so each move takes twice as long. */
class DistrictReach {
  readonly #subjects = new Set<string>();
  /** Those of #subjects whose last event lacked an owner. */
  readonly #unreachedSubjects = new Set<string>();
  #unreachedSince = Infinity;
  #moveDelayMs = minDistrictMoveDelayMs;

  startStream(): void {
    this.#subjects.clear();
    this.#unreachedSubjects.clear();
    this.#unreachedSince = Infinity;
  }

  /** Takes the events of each response, and reports whether to move. */
  recordEvents(events: WatchEvent[]): boolean {
    for (const event of events) {
      const [subject, unansweredTile] = [formatSubject(event), formatSubject({ overlap: "", strip: "", tile: event.tile })];
      this.#subjects.add(subject);
      this.#unreachedSubjects.delete(unansweredTile);
      this.#unreachedSubjects.delete(subject);
      if (lacksOwner([event])) {
        this.#unreachedSubjects.add(subject);
      }
    }
    this.#unreachedSince = 2 * this.#unreachedSubjects.size > this.#subjects.size ? Math.min(this.#unreachedSince, performance.now()) : Infinity;
    if (performance.now() - this.#unreachedSince < this.#moveDelayMs) {
      return false;
    }
    this.#moveDelayMs = Math.min(2 * this.#moveDelayMs, maxDistrictMoveDelayMs);
    return true;
  }
}

export class Watch {
  /** By formatSubject. */
  readonly #overlaps = new Map<string, SubjectState>();
  /** A district stays at one seed, whatever becomes of single tiles. Its route is that of the calls without a tile. */
  readonly #isDistrict: boolean;
  readonly #routedTile: string;
  readonly #districtReach = new DistrictReach();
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
    this.#isDistrict = request.tiles.length + request.strips.length > 0;
    this.#routedTile = this.#isDistrict ? "" : request.tile;
    this.#heartbeatIntervalMs = request.heartbeatIntervalMs || defaultHeartbeatIntervalMs;
    const timeoutMs = request.timeoutMs || defaultReadTimeoutMs;
    this.#maxAgeMs = Math.max(this.#heartbeatIntervalMs, timeoutMs);
    // A heartbeat is a read, which a node does not shorten to less than the default timeout.
    this.#silenceTimeoutMs = this.#heartbeatIntervalMs + Math.max(this.#heartbeatIntervalMs, Math.min(timeoutMs, defaultReadTimeoutMs));
    for (const overlap of [...request.overlaps, ...Object.keys(request.resumeDigests)]) {
      const digest = Object.hasOwn(request.resumeDigests, overlap) ? request.resumeDigests[overlap]! : 0n;
      this.#setState({ overlap, strip: "", tile: "" }, digest, false, Infinity);
    }
    for (const point of request.resumePoints) {
      this.#setState(point, point.digest, false, Infinity);
    }
  }

  #setState({ overlap, strip, tile }: Subject, digest: bigint, isUnreachable: boolean, expiryTime: number): void {
    if (overlap || strip) {
      const state = { overlap, strip, tile, digest, isUnreachable, expiryTime };
      this.#overlaps.set(formatSubject(state), state);
    }
  }

  async *streamEvents(): AsyncGenerator<WatchEvent, never> {
    const openDeadline = performance.now() + this.router.retryTimeoutMs;
    const certificateFailures = new CertificateFailures();
    const failedUrls = new Set<string>();
    // A district tries every seed in turn, after which chooseUrl clears the set.
    const forgetFailedUrls = () => this.#isDistrict || failedUrls.clear();
    for (;;) {
      checkSignal(this.signal);
      const url = this.router.chooseUrl(this.#routedTile, failedUrls);
      try {
        yield* this.#receiveEvents(url, failedUrls);
        forgetFailedUrls();
      } catch (cause) {
        checkSignal(this.signal);
        const error = this.router.recordFailure(this.#routedTile, url, cause);
        if (this.#failureCount === 0) {
          forgetFailedUrls();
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

  /** Returns those that fit in a request. The others get a snapshot. The strips, whose snapshots are the largest, have priority. */
  #selectResumedStates(): SubjectState[] {
    const encoder = new TextEncoder();
    let remainingBytes = maxRequestBytes - toBinary(WatchRequestSchema, { ...this.request, resumePoints: [], resumeDigests: {} }).length;
    const reserveBytes = ({ tile, overlap, strip }: Subject) => (remainingBytes -= resumePointOverheadBytes + encoder.encode(tile + overlap + strip).length) >= 0;
    const states = [...this.#overlaps.values()].filter(({ digest }) => digest);
    const strips = new Set(states.filter((state) => state.strip && reserveBytes(state)));
    return states.filter((state) => (state.strip ? strips.has(state) : reserveBytes(state)));
  }

  #createResumeRequest(): WatchRequest {
    const { request } = this;
    const states = this.#selectResumedStates();
    const resumeWithChanges = request.resumeWithChanges || Object.keys(request.resumeDigests).length + request.resumePoints.length === 0;
    if (this.#isDistrict) {
      return { ...request, resumePoints: states.map((state) => create(ResumePointSchema, state)), resumeWithChanges };
    }
    return { ...request, resumeDigests: Object.fromEntries(states.map(({ overlap, digest }) => [overlap, digest])), resumeWithChanges };
  }

  /** Runs one stream until it fails. It returns if the stream must be replaced because its responses are late or another node should serve it. */
  async *#receiveEvents(url: string, failedUrls: Set<string>): AsyncGenerator<WatchEvent, void> {
    const { router, signal } = this;
    const controller = new AbortController();
    const closeStream = () => controller.abort();
    // The caller may abort signal without ever resuming this generator.
    const stopListening = listenForAbort(signal, closeStream);
    const [clock, tile] = [new WatchClock(() => router.readNodeClock(url)), this.#routedTile];
    let lateSince = Infinity;
    // The stream ends once the tile's calls go to another node that serves it, but not between the parts of an event.
    const route = router.getRoute(tile);
    let isBetweenEvents = true;
    const followRoute = () => !this.#isDistrict && isBetweenEvents && route.hasLeft(url) && controller.abort(routeChange);
    const unsubscribe = route.subscribe(followRoute);
    let hasOwner = false;
    let hasStarted = false;
    this.#districtReach.startStream();
    const earlierOverlaps = [...this.#overlaps.values()].filter(({ overlap }) => overlap);
    try {
      const service = router.createAttempt(tile, url, { intervalMs: this.#heartbeatIntervalMs, serverTimeoutMs: this.#maxAgeMs, onRedirect: closeStream });
      const responses = service.watch(this.#createResumeRequest(), { signal: controller.signal, onHeader: (headers) => clock.recordHeaders(headers) })[Symbol.asyncIterator]();
      while (readClockMs() - lateSince < maxLateDurationMs) {
        const pending = responses.next();
        let result = yield* this.#waitForResponse(pending);
        if (!result && this.#isDistrict && hasStarted) {
          throw new Error("the node missed two heartbeats");
        }
        if (!result) {
          // The stream is kept until the response timeout, because an overloaded node would have to send every snapshot again.
          yield* this.#reportUnreachable();
          result = await waitWithTimeout(pending, Infinity, signal);
        }
        if (!result || result.done) {
          throw new Error("the watch ended");
        }
        this.#hasResponse = hasStarted = true;
        this.#failureCount = 0;
        const { events } = result.value;
        // A node that is cut off from the cluster keeps sending events, although another may reach the owner.
        [isBetweenEvents, hasOwner] = [false, !lacksOwner(events)];
        route.recordCall(url, hasOwner || this.#isDistrict ? "served" : "unserved");
        clock.recordResponse(Number(result.value.elapsedMs));
        if (clock.ageMs > 0.5 * this.#maxAgeMs) {
          clock.refineStartTime();
        }
        // If that does not help, the stream is replaced before its responses count as stale.
        const isLate = clock.ageMs > 0.75 * this.#maxAgeMs && !events.some((event) => event.snapshot || event.partial);
        lateSince = isLate ? Math.min(lateSince, readClockMs()) : Infinity;
        const expiryTime = readClockMs() + this.#silenceTimeoutMs;
        for (const event of events) {
          if (event.strip && event.snapshot) {
            yield* this.#withdrawOverlaps(earlierOverlaps.splice(0));
          }
          const isAgreed = event.status === OverlapStatus.AGREED;
          const isStale = isAgreed && (clock.ageMs > this.#maxAgeMs || readClockMs() >= expiryTime);
          const isUnreachable = event.reason === UnsettledReason.NODE_UNREACHABLE;
          this.#setState(event, event.partial ? 0n : event.digest, isUnreachable, isAgreed && !isStale ? expiryTime : Infinity);
          this.#nextExpiryTime = Math.min(this.#nextExpiryTime, expiryTime);
          yield isStale ? { ...event, status: OverlapStatus.UNSETTLED, reason: UnsettledReason.TIMEOUT, version: 0n } : event;
          yield* this.#expireOverlaps(UnsettledReason.TIMEOUT);
        }
        if (this.#isDistrict && this.#districtReach.recordEvents(events)) {
          failedUrls.add(url);
          return;
        }
        if (!this.#isDistrict && route.chooseUrl() !== url) {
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
      stopListening();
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
    for (const state of this.#overlaps.values()) {
      if (readClockMs() >= state.expiryTime) {
        yield this.#recordUnsettled(state, reason);
      } else {
        this.#nextExpiryTime = Math.min(this.#nextExpiryTime, state.expiryTime);
      }
    }
  }

  /**
   * Unsettles those of states that are still the latest, and agreed. The snapshot of a strip may lack cells that their agreement
   * covers, and a node withdraws only the overlaps of its own stream.
   */
  *#withdrawOverlaps(states: SubjectState[]): Generator<WatchEvent, void> {
    for (const state of states) {
      if (state.expiryTime !== Infinity && this.#overlaps.get(formatSubject(state)) === state) {
        yield this.#recordUnsettled(state, UnsettledReason.BACKLOG);
      }
    }
  }

  *#reportUnreachable(): Generator<WatchEvent, void> {
    for (const state of this.#overlaps.values()) {
      if (this.#hasResponse && !state.isUnreachable) {
        yield this.#recordUnsettled(state, UnsettledReason.NODE_UNREACHABLE);
      }
    }
  }

  /** Returns the event that tells the caller. */
  #recordUnsettled(state: SubjectState, reason: UnsettledReason): WatchEvent {
    const { overlap, strip, tile, digest } = state;
    this.#setState(state, digest, reason === UnsettledReason.NODE_UNREACHABLE, Infinity);
    return create(WatchEventSchema, { overlap, strip, tile, digest, status: OverlapStatus.UNSETTLED, reason });
  }
}
