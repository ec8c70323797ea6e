// Drives the Selector of one tile with a clock, and sends its probes.

import type { ProbeQueue } from "./probe_queue.js";
import { type Outcome, type Reachability, Selector } from "./selector.js";
import { startBackgroundTimer } from "./wait.js";

export interface TileRouteOptions {
  reachability: Reachability;
  firstUrl: string;
  /** Returns the URLs at which the tile may be called, in order of preference. */
  listCandidates(): string[];
  /** Reads nothing of the tile at url. It never fails. */
  probe(url: string): Promise<Outcome>;
  /** Returns the queue for a probe at probedUrl while the calls go to calledUrl. */
  getProbeQueue(calledUrl: string, probedUrl: string): ProbeQueue;
  /** Reports whether a probe that was served after durationMs shows a fault of the path to calledUrl, and not a late owner. */
  isPathFaulty(calledUrl: string, durationMs: number): boolean;
}

export class TileRoute {
  readonly #selector: Selector;
  readonly #listeners = new Set<() => void>();
  /** The last URL that has served the tile while it was the chosen one, or just before. */
  #provenUrl = "";
  #verifiedUrl = "";
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(private readonly options: TileRouteOptions) {
    this.#selector = new Selector(options.firstUrl, options.reachability);
  }

  /** Returns the URL for the tile's next call. Another tile may have found the previous one unreachable. */
  chooseUrl(): string {
    this.#advance();
    return this.#selector.address;
  }

  /** Reports that the calls go to another URL than url, which has served the tile. */
  hasLeft(url: string): boolean {
    return this.#selector.address !== url && this.#selector.address === this.#provenUrl;
  }

  /** Calls listener whenever hasLeft may have changed, until the returned function is called. */
  subscribe(listener: () => void): () => void {
    this.#listeners.add(listener);
    return () => this.#listeners.delete(listener);
  }

  offerOwner(url: string, isCallable: boolean): void {
    this.#selector.offerOwner(url, isCallable);
    this.#advance();
  }

  recordCall(url: string, outcome: Outcome): void {
    this.#selector.recordCall(performance.now(), url, outcome);
    this.#advance(outcome === "served" ? url : undefined);
  }

  /** Probes the chosen URL once, for a stream at another, which should not be given up for an owner that the client cannot reach. */
  verifyUrl(): void {
    const url = this.#selector.address;
    if (url !== this.#provenUrl && url !== this.#verifiedUrl) {
      this.#verifiedUrl = url;
      void this.options.probe(url).then((outcome) => this.recordCall(url, outcome));
    }
  }

  #advance(servedUrl?: string): void {
    const [now, selector] = [performance.now(), this.#selector];
    const alternative = selector.getAlternative();
    const probedUrl = selector.advance(now, this.options.listCandidates());
    if (selector.address === servedUrl || selector.address === alternative) {
      this.#provenUrl = selector.address;
    }
    const calledUrl = selector.address;
    if (probedUrl === calledUrl) {
      void this.#runProbe(probedUrl);
    } else if (probedUrl) {
      this.options.getProbeQueue(calledUrl, probedUrl).add(this, {
        url: probedUrl,
        isNeeded: () => selector.address === calledUrl && !selector.isIdle(),
        run: (url) => this.#runProbe(url),
        hasFoundPath: (durationMs) => this.options.isPathFaulty(calledUrl, durationMs),
      });
    }
    clearTimeout(this.#timer);
    if (selector.getDeadline() < Infinity) {
      this.#timer = startBackgroundTimer(() => this.#advance(), selector.getDeadline() - now);
    }
    this.#listeners.forEach((listener) => listener());
  }

  async #runProbe(url: string): Promise<Outcome> {
    const outcome = await this.options.probe(url);
    const servedUrl = outcome === "served" ? url : this.#selector.getAlternative();
    this.#selector.recordProbe(performance.now(), url, outcome);
    this.#advance(servedUrl);
    return outcome;
  }
}
