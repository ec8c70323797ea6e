// Rates and percentiles from the cumulative counters of two surveys.

import type { GetClusterStatusResponse, GetNodeStatusResponse, LatencyHistogram } from "./api";

/** NaN means unknown and is drawn as a gap. */
export interface Metrics {
  energy: number;
  /** An overlap is unsettled or its residual is unknown, so energy may omit differences. */
  isEnergyPartial: boolean;
  writesPerSecond: number;
  /** The share of its budget that the busiest node used, from 0 to 1. Budgets are per node. */
  gossipBudgetUse: number;
  agreementBudgetUse: number;
  writeP99Seconds: number;
  readP99Seconds: number;
}

export function computeMetrics(previous: GetClusterStatusResponse | undefined, current: GetClusterStatusResponse, seconds: number): Metrics {
  // Counters start again with a process, so only nodes that answered both surveys in one run compare.
  // The incarnation does not tell, since it also rises while a node runs.
  const previousNodes = new Map(previous?.nodes.map((node) => [node.node, node]));
  const pairs = current.nodes.flatMap((after) => {
    const before = previousNodes.get(after.node);
    return before !== undefined && before.cpuSeconds <= after.cpuSeconds && before.committedWriteCount <= after.committedWriteCount ? [{ before, after }] : [];
  });
  const computeBusiestUse = (trafficClass: string) =>
    pairs.length === 0 ? NaN : Math.max(...pairs.map(({ before, after }) => computeBudgetUse(before, after, trafficClass, seconds)));
  const writeCount = pairs.reduce((sum, { before, after }) => sum + Number(after.committedWriteCount - before.committedWriteCount), 0);
  // The histograms are sums over the nodes that answered, so they compare only if those are the same.
  const hasSameNodes = pairs.length === current.nodes.length && pairs.length === previousNodes.size;
  const hasKnownResidual = current.overlaps.some((overlap) => overlap.residual !== undefined);
  return {
    energy: hasKnownResidual || current.overlapCount === 0 ? current.energy : NaN,
    isEnergyPartial: current.unsettledOverlapCount + current.unknownResidualCount > 0,
    writesPerSecond: pairs.length === 0 ? NaN : writeCount / seconds,
    gossipBudgetUse: computeBusiestUse("gossip"),
    agreementBudgetUse: computeBusiestUse("agreement"),
    writeP99Seconds: hasSameNodes ? computePercentile(previous?.writeLatency, current.writeLatency, 0.99) : NaN,
    readP99Seconds: hasSameNodes ? computePercentile(previous?.readLatency, current.readLatency, 0.99) : NaN,
  };
}

function computeBudgetUse(before: GetNodeStatusResponse, after: GetNodeStatusResponse, trafficClass: string, seconds: number): number {
  const [start, end] = [before, after].map((node) => node.traffic.find((traffic) => traffic.class === trafficClass));
  if (start === undefined || end === undefined) return 0;
  const computeShare = (amount: bigint, budget: bigint) => (budget === 0n ? 0 : Number(amount) / seconds / Number(budget));
  return Math.max(
    computeShare(end.sentBytes - start.sentBytes, end.budgetBytesPerSecond),
    computeShare(end.sentPackets - start.sentPackets, end.budgetPacketsPerSecond),
  );
}

/** Interpolates within a bucket, as Prometheus does. Above the last bound it returns that bound. */
export function computePercentile(before: LatencyHistogram | undefined, after: LatencyHistogram | undefined, fraction: number): number {
  if (before === undefined || after === undefined) return NaN;
  const counts = after.counts.map((count, index) => Number(count - (before.counts[index] ?? 0n)));
  let rank = fraction * counts.reduce((sum, count) => sum + count, 0);
  if (rank <= 0 || counts.some((count) => count < 0)) return NaN;
  let lowerBound = 0;
  for (const [index, upperBound] of after.upperBoundsSeconds.entries()) {
    if (rank <= counts[index]) return lowerBound + ((upperBound - lowerBound) * rank) / counts[index];
    rank -= counts[index];
    lowerBound = upperBound;
  }
  return lowerBound;
}
