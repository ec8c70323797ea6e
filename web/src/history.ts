// The row of charts.

import { Chart } from "./chart";
import { findElement } from "./dom";
import { formatNumber, formatPercent, formatSeconds } from "./format";
import type { ClusterState } from "./model";
import { colours } from "./palette";

function createChart(title: string, series: Record<string, string>, formatValue: (value: number) => string, minTop: number): Chart {
  const entries = Object.entries(series).map(([label, colour]) => ({ label, colour }));
  return new Chart(findElement("charts"), title, entries, formatValue, minTop);
}

const charts: [chart: Chart, selectValues: (state: ClusterState) => number[], isLowerBound?: (state: ClusterState) => boolean][] = [
  [
    createChart("Energy", { "Σ residual²": colours.warning }, formatNumber, 10),
    ({ metrics }) => [metrics.energy],
    ({ metrics, agreedCount, overlapCount }) => metrics.isEnergyPartial || agreedCount < overlapCount,
  ],
  [createChart("Overlaps", { unsettled: colours.warning }, formatNumber, 5), ({ agreedCount, overlapCount }) => [overlapCount - agreedCount]],
  [
    createChart("Top budget use", { gossip: colours.accent, agreement: colours.text }, formatPercent, 0.01),
    ({ metrics }) => [metrics.gossipBudgetUse, metrics.agreementBudgetUse],
  ],
  [
    createChart("Latency, p99", { write: colours.accent, read: colours.text }, formatSeconds, 0.01),
    ({ metrics }) => [metrics.writeP99Seconds, metrics.readP99Seconds],
  ],
  [createChart("Throughput", { "writes/s": colours.accent }, formatNumber, 10), ({ metrics }) => [metrics.writesPerSecond]],
];

export function addToHistory(state: ClusterState, intervalMs: number): void {
  for (const [chart, selectValues, isLowerBound] of charts) chart.addSample(selectValues(state), intervalMs, isLowerBound?.(state) ?? false);
}

export function clearHistory(): void {
  for (const [chart] of charts) chart.clear();
}
