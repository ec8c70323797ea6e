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

export class Watch {
  /** What the caller has last been told of each overlap. */
  readonly #overlaps = new Map<string, { digest: bigint; isUnreachable: boolean }>();
  /** The age above which an event no longer counts as agreed. A heartbeat is a read, and may take the read timeout. */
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
    this.#maxAgeMs = Math.max(this.#heartbeatIntervalMs, request.timeoutMs || defaultReadTimeoutMs);
    for (const overlap of [...request.overlaps, ...Object.keys(request.resumeDigests)]) {
      this.#overlaps.set(overlap, { digest: request.resumeDigests[overlap] ?? 0n, isUnreachable: false });
    }
  }

  async *streamEvents(): AsyncGenerator<WatchEvent, never> {
    const openDeadline = performance.now() + this.router.retryTimeoutMs;
    const certificateFailures = new CertificateFailures();
    for (;;) {
      checkSignal(this.signal);
      const url = this.router.chooseUrl(this.request.tile);
      try {
        yield* this.#receiveEvents(url);
      } catch (cause) {
        checkSignal(this.signal);
        const error = this.router.recordFailure(url, cause);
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

  /** Runs one stream until it fails. It returns if the stream must be replaced because its responses are late or another node should serve it. */
  async *#receiveEvents(url: string): AsyncGenerator<WatchEvent, void> {
    const { router, request, signal } = this;
    const resumeDigests = Object.fromEntries([...this.#overlaps].flatMap(([overlap, { digest }]) => (digest ? [[overlap, digest]] : [])));
    const resumeWithChanges = request.resumeWithChanges || Object.keys(request.resumeDigests).length === 0;
    const controller = new AbortController();
    const closeStream = () => controller.abort();
    // The caller may abort signal without ever resuming this generator.
    signal?.addEventListener("abort", closeStream);
    // The node started the stream no earlier than startTime, so a response left at or after startTime + elapsedMs.
    let startTime = readClockMs();
    let lateSince = Infinity;
    const openTime = performance.now();
    try {
      const service = router.createAttempt(request.tile, url, { intervalMs: this.#heartbeatIntervalMs, serverTimeoutMs: this.#maxAgeMs, onRedirect: closeStream });
      const responses = service.watch({ ...request, resumeDigests, resumeWithChanges }, { signal: controller.signal })[Symbol.asyncIterator]();
      while (readClockMs() - lateSince < maxLateDurationMs) {
        const pending = responses.next();
        let result = await waitWithTimeout(pending, this.#heartbeatIntervalMs + this.#maxAgeMs, signal);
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
        const elapsedMs = Number(result.value.elapsedMs);
        // This follows a node whose clock is faster. A slower one makes responses look late, so the stream is replaced
        // before they count as stale.
        startTime = Math.min(startTime, readClockMs() - elapsedMs);
        const getAgeMs = () => readClockMs() - startTime - elapsedMs;
        const isLate = getAgeMs() > 0.75 * this.#maxAgeMs && !events.some((event) => event.snapshot || event.partial);
        lateSince = isLate ? Math.min(lateSince, readClockMs()) : Infinity;
        for (const event of events) {
          this.#overlaps.set(event.overlap, { digest: event.partial ? 0n : event.digest, isUnreachable: event.reason === UnsettledReason.NODE_UNREACHABLE });
          const isStale = event.status === OverlapStatus.AGREED && getAgeMs() > this.#maxAgeMs;
          yield isStale ? { ...event, status: OverlapStatus.UNSETTLED, reason: UnsettledReason.TIMEOUT, version: 0n } : event;
        }
        if (!events.some((event) => event.partial) && router.canReachOwner(request.tile, url, openTime)) {
          return;
        }
      }
    } catch (cause) {
      checkSignal(signal);
      if (!controller.signal.aborted) {
        throw cause;
      }
      yield* this.#reportUnreachable();
    } finally {
      signal?.removeEventListener("abort", closeStream);
      closeStream();
    }
  }

  *#reportUnreachable(): Generator<WatchEvent, void> {
    for (const [overlap, state] of this.#overlaps) {
      if (this.#hasResponse && !state.isUnreachable) {
        state.isUnreachable = true;
        yield create(WatchEventSchema, { overlap, digest: state.digest, status: OverlapStatus.UNSETTLED, reason: UnsettledReason.NODE_UNREACHABLE });
      }
    }
  }
}
