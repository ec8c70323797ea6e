// A probe through another node ends at the tile's owner, and makes that node connect to the owner and suspect it. If the owner is
// only late, each such probe delays it further. All tiles of one owner therefore take turns, at about the pace of a single tile.
// Once a probe has found a path that helps, the waiting tiles all try it at once. The Go client has the same in probe_queue.go.

import type { Outcome } from "./selector.js";
import { startBackgroundTimer } from "./wait.js";

/** Just below the gap between the probes of one tile. */
const minIntervalMs = 450;
const maxIntervalMs = 2_000;
/** Each probe that a node has answered in vain doubles the interval, and so does each backoffCount-th that no node has answered. */
const backoffCount = 8;
/** The backoff ends after this time without a turn. */
const seriesTimeoutMs = 2 * maxIntervalMs;

export interface QueuedProbe {
  url: string;
  /** False if the tile has moved or has been served since the request. */
  isNeeded(): boolean;
  /** Probes the tile at url, and records the outcome. It never fails. */
  run(url: string): Promise<Outcome>;
  /** Takes a probe that was served after durationMs. False if a late owner explains that. */
  hasFoundPath(durationMs: number): boolean;
}

export class ProbeQueue {
  /** The latest request of each tile, in the order of their first. */
  readonly #waiting = new Map<object, QueuedProbe & { requestTime: number }>();
  #backoffLevel = 0;
  #lastTurnTime = -Infinity;
  /** When the last probe of each URL ended, or Infinity while it runs. It also stands for the requests for that URL before then. */
  readonly #endTimesByUrl = new Map<string, number>();
  #timer: ReturnType<typeof setTimeout> | undefined;

  add(tile: object, probe: QueuedProbe): void {
    this.#waiting.set(tile, { ...probe, requestTime: performance.now() });
    this.#advance();
  }

  #advance(): void {
    clearTimeout(this.#timer);
    const elapsedMs = performance.now() - this.#lastTurnTime;
    if (elapsedMs > seriesTimeoutMs) {
      this.#backoffLevel = 0;
      this.#endTimesByUrl.clear();
    }
    let delayMs = Math.min(minIntervalMs * 2 ** Math.floor(this.#backoffLevel / backoffCount), maxIntervalMs) - elapsedMs;
    for (const [tile, probe] of delayMs > 0 ? [] : this.#waiting) {
      if (probe.requestTime <= (this.#endTimesByUrl.get(probe.url) ?? -Infinity)) {
        continue;
      }
      this.#waiting.delete(tile);
      if (probe.isNeeded()) {
        void this.#runTurn(probe);
        delayMs = minIntervalMs;
        break;
      }
    }
    if (this.#waiting.size > 0) {
      this.#timer = startBackgroundTimer(() => this.#advance(), delayMs > 0 ? delayMs : maxIntervalMs);
    }
  }

  async #runTurn(probe: QueuedProbe): Promise<void> {
    const startTime = (this.#lastTurnTime = performance.now());
    this.#endTimesByUrl.set(probe.url, Infinity);
    const outcome = await probe.run(probe.url);
    this.#endTimesByUrl.set(probe.url, performance.now());
    if (outcome === "served" && probe.hasFoundPath(performance.now() - startTime)) {
      const followers = [...this.#waiting.values()].filter((follower) => follower.isNeeded());
      this.#waiting.clear();
      this.#lastTurnTime = -Infinity;
      followers.forEach((follower) => void follower.run(probe.url));
    } else {
      this.#backoffLevel += outcome === "unreachable" ? 1 : backoffCount;
    }
    this.#advance();
  }
}
