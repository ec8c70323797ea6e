// Reports a silent node to the other nodes, which starts an election if it has failed:
//
//   client -> n0   Write(west)                              n0 is frozen
//   client -> n1   LocateTile(west, suspectedEpoch: 1)      after the suspicion delay
//   n1 -> client   owner n2, epoch 2                        after the election
//   client -> n2   Write(west), with the same sequence
//
// A false suspicion changes nothing, because the replicas check the owner themselves.

import { startTimer, waitWithTimeout } from "./wait.js";

/** A sixth of the nodes' default failure timeout, to which this delay adds. */
const minDelayMs = 25;
const maxDelayMs = 2_000;
/** Each false suspicion multiplies the delay by this, and each decayIntervalMs divides it, so a slow node is reported about once in that interval. */
const delayFactor = 1.5;
const decayIntervalMs = 5_000;
/**
 * A LocateTile call waits for half of the age of its series, within these limits. The lower covers the nodes' default failure timeout.
 * A longer call delays no failover, since it is answered as soon as there is a successor.
 */
const minLocateTimeoutMs = 250;
const maxLocateTimeoutMs = 2_000;
/** A probe may move a tile during a LocateTile call, so the overdue waits also check their routes at this interval. */
const routeCheckIntervalMs = 250;

/** A wait for the next bytes of one attempt. */
export interface Wait {
  tile: string;
  /** Moves the call to another node if the routes now call for it. */
  checkRoute(): void;
}

/** The overdue waits for one node. One tile is located at a time, so a node with many tiles causes no more calls than one with a single tile. */
export class Suspicion {
  readonly #overdueWaits = new Set<Wait>();
  #isLocating = false;
  #raisedDelayMs = minDelayMs;
  #raiseTime = -Infinity;

  constructor(private readonly locateOwner: (tile: string, timeoutMs: number) => Promise<unknown>) {}

  /** Returns the result of pending, and locates the tile's owner for as long as that takes much more than expectedDelayMs. */
  async monitorWait<Result>(pending: Promise<Result>, expectedDelayMs: number, wait: Wait): Promise<Result> {
    let suspicionTime = -Infinity;
    const timer = startTimer(() => {
      suspicionTime = performance.now();
      this.#overdueWaits.add(wait);
      wait.checkRoute();
      void this.#locateOwners();
    }, expectedDelayMs + this.#computeDelayMs());
    try {
      const result = await pending;
      if (suspicionTime > this.#raiseTime) {
        [this.#raisedDelayMs, this.#raiseTime] = [Math.min(this.#computeDelayMs() * delayFactor, maxDelayMs), performance.now()];
      }
      return result;
    } finally {
      clearTimeout(timer);
      this.#overdueWaits.delete(wait);
    }
  }

  #computeDelayMs(): number {
    return Math.max(minDelayMs, this.#raisedDelayMs / delayFactor ** Math.floor((performance.now() - this.#raiseTime) / decayIntervalMs));
  }

  async #locateOwners(): Promise<void> {
    if (this.#isLocating) {
      return;
    }
    this.#isLocating = true;
    const startTime = performance.now();
    // An iterator visits an element again after it is added again, so this is a round robin that ends when the set is empty.
    for (const wait of this.#overdueWaits) {
      const timeoutMs = Math.round(Math.min(Math.max((performance.now() - startTime) / 2, minLocateTimeoutMs), maxLocateTimeoutMs));
      const completion = this.locateOwner(wait.tile, timeoutMs).then(() => true);
      let isComplete: boolean | undefined;
      do {
        isComplete = await waitWithTimeout(completion, routeCheckIntervalMs);
        this.#overdueWaits.forEach((overdueWait) => overdueWait.checkRoute());
      } while (!isComplete);
      if (this.#overdueWaits.delete(wait)) {
        this.#overdueWaits.add(wait);
      }
    }
    this.#isLocating = false;
  }
}
