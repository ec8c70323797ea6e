// Computes the age of a watch's responses from their elapsedMs.
//
// The node started the stream no earlier than the request left, so a response left no earlier than that time plus its elapsedMs.
// fetch does not tell when that was, and the set-up of a connection may take longer than an event may be old. If responses look
// late, the client therefore reads the node's clock:
//
//   client -> node   Watch        after a slow handshake. The header Sheaf-Watch-Start has the node's time S
//   client -> node   ReadClock    sent at the client's time T, and answered at the node's time N
//
// N is later than T, so the stream started no earlier than T - (N - S). A delay in transit makes that earlier, and is never forgiven.

import { readClockMs } from "./clock.js";

/** Each further reading of one stream waits twice as long. The first may have needed a connection too. */
const minReadingIntervalMs = 25;
const maxReadingIntervalMs = 1_000;

export interface ClockReading {
  processId: bigint;
  clockMs: number;
  /** The client's time before the request left. */
  requestTime: number;
}

export class WatchClock {
  /** The stream started no earlier than this. */
  #startTime = readClockMs();
  #elapsedMs = 0;
  /** Undefined for a node of the previous release. */
  #nodeStart?: { processId: bigint; clockMs: number };
  #nextReadingTime = -Infinity;
  #readingIntervalMs = minReadingIntervalMs;

  constructor(private readonly readNodeClock: () => Promise<ClockReading | undefined>) {}

  recordHeaders(headers: Headers): void {
    const match = /^(\d+):(\d+)$/.exec(headers.get("Sheaf-Watch-Start") ?? "");
    if (match) {
      this.#nodeStart = { processId: BigInt(match[1]!), clockMs: Number(match[2]) };
    }
  }

  recordResponse(elapsedMs: number): void {
    // This follows a node whose clock is faster. A slower one makes responses look late.
    [this.#elapsedMs, this.#startTime] = [elapsedMs, Math.min(this.#startTime, readClockMs() - elapsedMs)];
  }

  /** An upper bound of the time since the last response left the node. */
  get ageMs(): number {
    return readClockMs() - this.#startTime - this.#elapsedMs;
  }

  /** Starts a reading in the background, unless one is too recent. */
  refineStartTime(): void {
    const nodeStart = this.#nodeStart;
    if (!nodeStart || readClockMs() < this.#nextReadingTime) {
      return;
    }
    this.#nextReadingTime = Infinity;
    void this.readNodeClock().then((reading) => {
      // A load balancer may have chosen another node.
      if (reading?.processId === nodeStart.processId) {
        this.#startTime = Math.max(this.#startTime, reading.requestTime - (reading.clockMs - nodeStart.clockMs));
      }
      this.#nextReadingTime = readClockMs() + this.#readingIntervalMs;
      this.#readingIntervalMs = Math.min(2 * this.#readingIntervalMs, maxReadingIntervalMs);
    });
  }
}
