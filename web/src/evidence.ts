// The only place that decides whether an overlap is shown as agreed.
//
// The page has three sources: a survey of every overlap, a cheaper probe of the nodes, and reads of the
// selected overlap. A response describes some instant between its request and its arrival, so an agreement
// is dated by its request, and a failure by its arrival. An overlap is agreed if
//
//   1. a probe or survey was requested within maxProbeAgeMs, and a survey within its own maximum age, and
//   2. the overlap's latest agreement is later than every failure of the overlap, and than every probe
//      that found one of its two tiles without an owner or a cut between their owners, and
//   3. the page does not display cells of the overlap from a read that was not agreed.
//
// Without 1 there is no state at all, and everything is unknown. Without 2 or 3 the overlap is unsettled.
// No agreement is older than the request of the last survey, and the page shows that age with each.
//
// In a large cluster (overview.ts), an overlap that the last survey has not read is unknown. Its link is agreed if
// 1 holds, the totals are within their maximum age and found all its overlaps agreed, and neither its tiles nor
// its overlaps have failed since they were requested. The page shows the age of the totals with the links.

import type { Timing } from "./clock";
import { UnsettledReason } from "./api";
import { NodeCondition, OverlapCondition, replacedLink, TileCondition, type ClusterState, type Graph, type Overview, type Probe, type Survey, type TileReport, type Totals } from "./model";

/** With the interval of the page's check, a frozen node shows within 3 s. */
export const maxProbeAgeMs = 2500;
/** How much later than planned a survey may arrive. */
const surveyMarginMs = 4000;
const minSurveyIntervalMs = 1000;
/** A survey's cost grows with the overlaps and nodes, so the interval does too (journal/decisions/dashboard.md). */
const intervalMsPerOverlap = 0.25;
const intervalMsPerNode = 5;

/** The totals cost each node a round on each of its overlaps, and the page's node little. */
const totalsIntervalMsPerNodeOverlap = 3;
const minTotalsIntervalMs = 5000;

export function computeTotalsIntervalMs({ overlapCount, nodeCount }: Probe): number {
  return Math.max(minTotalsIntervalMs, (totalsIntervalMsPerNodeOverlap * overlapCount) / nodeCount);
}

export function computeMaxTotalsAgeMs(probe: Probe): number {
  return computeTotalsIntervalMs(probe) + surveyMarginMs;
}

export function computeSurveyIntervalMs({ overlapCount, nodeCount }: Probe, isLarge: boolean): number {
  return isLarge ? minSurveyIntervalMs : Math.max(minSurveyIntervalMs, overlapCount * intervalMsPerOverlap + nodeCount * intervalMsPerNode);
}

export function computeMaxSurveyAgeMs(probe: Probe, isLarge: boolean): number {
  return computeSurveyIntervalMs(probe, isLarge) + surveyMarginMs;
}

/** What one response said about one overlap. */
export interface Observation {
  isAgreed: boolean;
  reason: UnsettledReason;
  /** NaN if unknown. */
  residual: number;
}

const isEqualArray = (left?: Uint8Array, right?: Uint8Array) => left?.length === right?.length && !left?.some((value, index) => value !== right![index]);

const isSurveyed = ({ surveyedTiles }: Survey, endpoints: Uint32Array, index: number) =>
  surveyedTiles === undefined || (surveyedTiles[endpoints[2 * index]] === 1 && surveyedTiles[endpoints[2 * index + 1]] === 1);

/** Holds what is known about one cluster in one generation. */
export class Evidence {
  surveyRequestMs = -Infinity;
  /** Undefined once they have expired. */
  totals?: Totals & Timing;
  /** The latest probe. That of an unchanged state may be older. */
  probe: Probe;
  private probeRequestMs = -Infinity;
  private foreignResponseMs = -Infinity;
  private readonly overlaps: (Observation & { agreedMs: number; failedMs: number })[] = [];
  private readonly tileFailedMs: Float64Array;
  /** By the result of getPairKey, when a probe last found a cut between the owners of two tiles. */
  private readonly cutMs = new Map<number, number>();
  private displayedFailure?: { overlap: number; observation: Observation };
  private state?: ClusterState;
  private isStateCurrent = false;

  constructor(
    public graph: Graph,
    private survey: Survey,
    timing: Timing,
  ) {
    this.tileFailedMs = new Float64Array(graph.tiles.length).fill(-Infinity);
    this.probe = survey.probe;
    this.addSurvey(survey, timing);
  }

  addSurvey(survey: Survey, timing: Timing): void {
    [this.survey, this.surveyRequestMs] = [survey, timing.requestMs];
    survey.conditions.forEach((condition, overlap) => {
      if (!isSurveyed(survey, this.graph.endpoints, overlap)) return;
      const isAgreed = condition === OverlapCondition.Agreed;
      this.addObservation(overlap, { isAgreed, reason: survey.reasons[overlap], residual: survey.residuals[overlap] }, timing);
    });
    this.addProbe(survey.probe, timing);
  }

  addTotals(totals: Totals, timing: Timing): void {
    if (totals.topologyDigest !== this.graph.topologyDigest || totals.agreedCounts.length !== this.graph.overview?.overlapCounts.length) return;
    [this.totals, this.isStateCurrent] = [{ ...totals, ...timing }, false];
  }

  addProbe(probe: Probe, { requestMs, responseMs }: Timing): void {
    this.isStateCurrent = false;
    if (probe.topologyDigest !== this.graph.topologyDigest) {
      this.foreignResponseMs = responseMs;
      return;
    }
    if (requestMs > this.probeRequestMs) [this.probe, this.probeRequestMs] = [probe, requestMs];
    const owners = this.describeTiles(probe).map(({ owner }) => (owner === undefined ? undefined : this.graph.nodes[owner].name));
    owners.forEach((owner, tile) => {
      if (owner === undefined) this.tileFailedMs[tile] = responseMs;
    });
    if (probe.cutLinks.size === 0) return;
    const { endpoints } = this.graph.overview ?? this.graph;
    for (let index = 0; 2 * index < endpoints.length; index++) {
      const [first = "", second = ""] = [owners[endpoints[2 * index]], owners[endpoints[2 * index + 1]]];
      if (probe.cutLinks.get(first)?.has(second) || probe.cutLinks.get(second)?.has(first)) this.cutMs.set(this.getPairKey(endpoints, index), responseMs);
    }
  }

  private getPairKey(endpoints: Uint32Array, index: number): number {
    const [first, second] = [endpoints[2 * index], endpoints[2 * index + 1]];
    return Math.min(first, second) * this.tileFailedMs.length + Math.max(first, second);
  }

  /** Returns why a probe refutes an agreement of an overlap or link that was requested at agreedMs, or undefined. */
  private findRefutation(endpoints: Uint32Array, index: number, agreedMs: number): UnsettledReason | undefined {
    if (agreedMs <= Math.max(this.tileFailedMs[endpoints[2 * index]], this.tileFailedMs[endpoints[2 * index + 1]])) return UnsettledReason.NODE_UNREACHABLE;
    return agreedMs <= (this.cutMs.get(this.getPairKey(endpoints, index)) ?? -Infinity) ? UnsettledReason.NEIGHBOUR_UNREACHABLE : undefined;
  }

  /** Reports whether another topology has answered since the last survey was requested. */
  get isSuperseded(): boolean {
    return this.surveyRequestMs <= this.foreignResponseMs;
  }

  private describeTiles({ revision, owners, failingNodes, failingTiles }: Probe): TileReport[] {
    // A probe omits the owners that are the preferred nodes in its revision. For another revision than the graph's, those of the survey are used.
    const surveyedOwners = revision === this.graph.revision ? undefined : this.survey.probe.owners;
    const { tiles, nodes } = this.graph;
    const nodeIndexes = new Map(nodes.map(({ name }, index) => [name, index]));
    return tiles.map(({ name, nodeIndex }) => {
      const ownerName = owners.get(name) ?? surveyedOwners?.get(name) ?? nodes[nodeIndex].name;
      const owner = failingNodes.get(ownerName)?.condition === NodeCondition.Unreachable ? undefined : nodeIndexes.get(ownerName);
      const { isReadOnly = false, detail = "" } = failingTiles.get(name)?.find(({ node }) => owner === undefined || node === ownerName) ?? {};
      const isMoved = owner !== undefined && owner !== nodeIndex;
      const servingCondition = isReadOnly ? TileCondition.ReadOnly : isMoved ? TileCondition.Moved : TileCondition.OnPreferredNode;
      return { condition: owner === undefined ? TileCondition.Ownerless : servingCondition, owner, isMoved, detail };
    });
  }

  addObservation(overlap: number, observation: Observation, { requestMs, responseMs }: Timing): void {
    this.isStateCurrent = false;
    const record = (this.overlaps[overlap] ??= { ...observation, agreedMs: -Infinity, failedMs: -Infinity });
    if (observation.isAgreed) record.agreedMs = Math.max(record.agreedMs, requestMs);
    else record.failedMs = responseMs;
    if (!observation.isAgreed || record.agreedMs > record.failedMs) Object.assign(record, observation);
  }

  /** Keeps an overlap unsettled while the page displays the read that observation describes. undefined ends that. */
  setDisplayedFailure(failure: { overlap: number; observation: Observation } | undefined): void {
    [this.displayedFailure, this.isStateCurrent] = [failure, false];
  }

  /** Returns undefined if the evidence is too old, and the same object for as long as nothing has changed. */
  getState(nowMs: number): ClusterState | undefined {
    const maxSurveyAgeMs = computeMaxSurveyAgeMs(this.probe, this.graph.overview !== undefined);
    const isFresh = nowMs - this.probeRequestMs < maxProbeAgeMs && nowMs - this.surveyRequestMs < maxSurveyAgeMs;
    if (this.totals !== undefined && nowMs - this.totals.requestMs >= computeMaxTotalsAgeMs(this.probe)) [this.totals, this.isStateCurrent] = [undefined, false];
    if (!isFresh || this.isSuperseded) return undefined;
    if (!this.isStateCurrent) {
      const [previous, next] = [this.state, this.computeState()];
      const isUnchanged =
        previous?.messageRates === next.messageRates &&
        previous.probe.signature === next.probe.signature &&
        Object.is(previous.agreedCount, next.agreedCount) &&
        isEqualArray(previous.linkConditions, next.linkConditions) &&
        isEqualArray(previous.conditions, next.conditions) &&
        isEqualArray(previous.reasons, next.reasons);
      [this.state, this.isStateCurrent] = [isUnchanged ? previous : next, true];
    }
    return this.state;
  }

  private computeState(): ClusterState {
    const { graph, probe, survey, displayedFailure } = this;
    const size = survey.conditions.length;
    const [conditions, reasons, residuals] = [new Uint8Array(size), new Uint8Array(size), new Float32Array(size).fill(NaN)];
    let agreedCount = 0;
    this.overlaps.forEach((record, overlap) => {
      if (!isSurveyed(survey, graph.endpoints, overlap)) return;
      const { isAgreed, reason, residual } = record.isAgreed && overlap === displayedFailure?.overlap ? displayedFailure.observation : record;
      const refutation = isAgreed ? this.findRefutation(graph.endpoints, overlap, record.agreedMs) : undefined;
      const isRefuted = refutation !== undefined;
      conditions[overlap] = isAgreed && !isRefuted ? OverlapCondition.Agreed : OverlapCondition.Unsettled;
      reasons[overlap] = refutation ?? reason;
      residuals[overlap] = isRefuted ? NaN : residual;
      if (conditions[overlap] === OverlapCondition.Agreed) agreedCount++;
    });
    const nodes = graph.nodes.map(({ name }) => probe.failingNodes.get(name) ?? { condition: NodeCondition.Ready, detail: "" });
    const overlapCount = graph.permittedTiles && graph.hasAllNames ? size : Math.max(probe.overlapCount, size);
    const counts = graph.overview === undefined ? { agreedCount, overlapCount } : this.describeLinks(graph.overview, conditions);
    return { ...survey, probe, conditions, reasons, residuals, nodes, tiles: this.describeTiles(probe), ...counts };
  }

  /** conditions are those of the overlaps. */
  private describeLinks({ endpoints, overlapCounts, overlapLinks }: Overview, conditions: Uint8Array) {
    const { survey, totals } = this;
    const [knownCounts, agreedCounts, failedCounts] = [0, 1, 2].map(() => new Uint32Array(overlapCounts.length));
    overlapLinks.forEach((link, overlap) => {
      knownCounts[link]++;
      if (conditions[overlap] === OverlapCondition.Agreed) agreedCounts[link]++;
      if (totals !== undefined && this.overlaps[overlap]?.failedMs >= totals.requestMs) failedCounts[link]++;
    });
    const linkConditions = new Uint8Array(overlapCounts.length);
    let [agreedCount, overlapCount] = [totals === undefined ? NaN : 0, 0];
    overlapCounts.forEach((count, link) => {
      overlapCount += count;
      if (isSurveyed(survey, endpoints, link)) {
        // No node reports the overlaps of two tiles that have no owner.
        linkConditions[link] = knownCounts[link] < count ? OverlapCondition.Unsettled : replacedLink;
        agreedCount += agreedCounts[link];
      } else if (totals !== undefined) {
        const haveTilesFailed = this.findRefutation(endpoints, link, totals.requestMs) !== undefined;
        const linkAgreedCount = haveTilesFailed ? 0 : Math.min(totals.agreedCounts[link], count - failedCounts[link]);
        linkConditions[link] = linkAgreedCount === count ? OverlapCondition.Agreed : OverlapCondition.Unsettled;
        agreedCount += linkAgreedCount;
      }
    });
    return { linkConditions, agreedCount, overlapCount };
  }
}
