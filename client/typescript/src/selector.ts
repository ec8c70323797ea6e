// The rule by which a client chooses the address for the calls of one tile. The Go client has the same in
// client/internal/routing, which explains it, and both run the cases in client/testdata/routing_cases.json.

/** It outlasts a failover. It is also the time between two rounds, and doubles after each cycle through the candidates. */
const probeDelayMs = 500;
const maxProbeDelayMs = 2_000;
/** How much longer than the other node the present one may take to serve its probe. */
const switchDelayMs = 250;
const minOwnerProbeIntervalMs = 1_000;
/** How long the other addresses are preferred to one that has not answered. */
const unreachableDurationMs = 30_000;

/** A confirmed owner has answered; the node has answered without one; the call still waits; the node has not answered. */
export type Outcome = "served" | "unserved" | "overdue" | "unreachable";

/** When each address was last unreachable, for all tiles of a client. */
export class Reachability {
  readonly #failureTimes = new Map<string, number>();

  isUnreachable(address: string, now: number): boolean {
    return this.getRank(address, now) > now - unreachableDurationMs;
  }

  /** Returns the lowest value for an address that has not failed lately, and otherwise the time of its last failure. */
  getRank(address: string, now: number): number {
    return Math.max(this.#failureTimes.get(address) ?? -Infinity, now - unreachableDurationMs);
  }

  record(address: string, outcome: Outcome, now: number): void {
    if (outcome === "unreachable") {
      this.#failureTimes.set(address, now);
    } else if (outcome !== "overdue") {
      this.#failureTimes.delete(address);
    }
  }
}

/** It lasts from a call that the address has not served until one that it has. */
interface Doubt {
  /** The number of probes of candidates, and its value at the last call that was not served. */
  round: number;
  renewedRound: number;
  probeTime: number;
  lastProbeTime: number;
  /** An address that has served the tile, and gets its calls at switchTime. */
  alternative?: { address: string; switchTime: number; isRecheckDue: boolean };
}

/** Chooses the address for one tile. It has no clock and sends nothing. After each input, and at getDeadline, its user calls advance. */
export class Selector {
  /** Keeps the calls at an unreachable owner until a probe is served elsewhere. It suits a client that is told of a new owner at once. */
  awaitsElections = false;
  /** Keeps the calls from going to the owner merely because it is the owner. */
  isPinned = false;

  #owner = "";
  /** The owner has failed this tile, so only a probe brings the calls back. */
  #hasLeftOwner = false;
  #isOwnerProbeDue = false;
  #ownerProbeTime = 0;
  #ownerProbeIntervalMs = 0;
  #doubt: Doubt | undefined;

  constructor(
    public address: string,
    private readonly reachability: Reachability,
  ) {}

  /** Names the owner. If isCallable, the calls go there at once, unless they have left it. */
  offerOwner(address: string, isCallable: boolean): void {
    if (address !== this.#owner) {
      [this.#owner, this.#hasLeftOwner, this.#ownerProbeTime, this.#ownerProbeIntervalMs] = [address, false, 0, 0];
    }
    if (isCallable && !this.#hasLeftOwner) {
      this.#moveTo(address);
    }
  }

  /** Makes the next probe of the owner due, since its node has just answered something else. */
  retryOwner(): void {
    [this.#isOwnerProbeDue, this.#ownerProbeIntervalMs] = [true, 0];
  }

  recordCall(now: number, address: string, outcome: Outcome): void {
    this.reachability.record(address, outcome, now);
    if (address !== this.address) {
      if (outcome === "served") {
        this.#recordAlternative(now, address, 0);
      }
    } else if (outcome === "served") {
      this.#doubt = undefined;
      this.#isOwnerProbeDue ||= now >= this.#ownerProbeTime;
    } else if (this.#doubt) {
      this.#doubt.renewedRound = this.#doubt.round;
    } else {
      this.#doubt = { round: 0, renewedRound: 0, probeTime: now + probeDelayMs, lastProbeTime: 0 };
    }
  }

  /** Takes the outcome of a probe that advance has asked for. */
  recordProbe(now: number, address: string, outcome: Outcome): void {
    this.reachability.record(address, outcome, now);
    const doubt = this.#doubt;
    if (address === this.address && outcome === "served") {
      this.#doubt = undefined;
    } else if (address === this.address && doubt?.alternative) {
      this.#moveTo(doubt.alternative.address);
    } else if (outcome === "served" && doubt) {
      this.#recordAlternative(now, address, Math.min(now - doubt.lastProbeTime, maxProbeDelayMs));
    } else if (outcome === "served" && address === this.#owner && !this.isPinned) {
      this.#moveTo(address);
    }
  }

  /** May change address, and returns an address to probe now, or "". candidates is in order of preference. */
  advance(now: number, candidates: string[]): string {
    const getRank = (address: string) => this.reachability.getRank(address, now);
    const best = candidates.reduce((first, address) => (getRank(address) < getRank(first) ? address : first), this.address);
    if (this.#doubt?.alternative && now >= this.#doubt.alternative.switchTime) {
      this.#moveTo(this.#doubt.alternative.address);
    } else if (!this.awaitsElections || this.address !== this.#owner) {
      this.#moveTo(best);
    }
    const [doubt, isOwnerProbeDue] = [this.#doubt, this.#isOwnerProbeDue];
    this.#isOwnerProbeDue = false;
    if (doubt?.alternative?.isRecheckDue) {
      doubt.alternative.isRecheckDue = false;
      return this.address;
    }
    if (doubt) {
      return this.#chooseProbed(now, candidates, doubt);
    }
    if (!isOwnerProbeDue || this.isPinned || this.address === this.#owner) {
      return "";
    }
    this.#ownerProbeIntervalMs = Math.min(Math.max(2 * this.#ownerProbeIntervalMs, minOwnerProbeIntervalMs), unreachableDurationMs);
    this.#ownerProbeTime = now + this.#ownerProbeIntervalMs;
    return candidates.includes(this.#owner) ? this.#owner : "";
  }

  /** Reports that no probe could move the calls. */
  isIdle(): boolean {
    return !this.#doubt && (this.address === this.#owner || !this.#owner);
  }

  /** Returns the address that has served the tile and is about to get its calls, if there is one. */
  getAlternative(): string | undefined {
    return this.#doubt?.alternative?.address;
  }

  /** Returns the time at which advance must be called again, or Infinity. */
  getDeadline(): number {
    return this.#doubt?.alternative?.switchTime ?? (this.#doubt?.probeTime || Infinity);
  }

  #moveTo(address: string): void {
    if (address !== this.address) {
      this.#hasLeftOwner = address !== this.#owner && (this.#hasLeftOwner || this.address === this.#owner);
      [this.address, this.#doubt] = [address, undefined];
    }
  }

  #recordAlternative(now: number, address: string, elapsedMs: number): void {
    if (this.#doubt) {
      this.#doubt.alternative ??= { address, switchTime: now + elapsedMs + switchDelayMs, isRecheckDue: true };
    }
  }

  /** Makes one cycle through the candidates after the last call that was not served. The first passes over those that are unreachable. */
  #chooseProbed(now: number, candidates: string[], doubt: Doubt): string {
    const others = candidates.filter((address) => address !== this.address);
    if (doubt.alternative || now < doubt.probeTime) {
      return "";
    }
    if (doubt.round - doubt.renewedRound >= others.length) {
      doubt.probeTime = 0;
      return "";
    }
    while (doubt.round < others.length - 1 && this.reachability.isUnreachable(others[doubt.round], now)) {
      doubt.round++;
    }
    const probed = others[doubt.round % others.length];
    doubt.round++;
    doubt.lastProbeTime = now;
    doubt.probeTime = now + Math.min(probeDelayMs * 2 ** Math.floor(doubt.round / others.length), maxProbeDelayMs);
    return probed;
  }
}
