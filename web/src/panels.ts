// The header and the lists next to the map. A state is undefined while the page is stale.

import { createElement, type Child } from "./dom";
import { formatCount, formatNumber, formatReason } from "./format";
import type { Selection } from "./map";
import { NodeCondition, OverlapCondition, type ClusterState, type Graph } from "./model";

/** A list shows at most this many entries and counts the rest. */
const maxListLength = 40;
const overlapConditionNames = ["unknown", "agreed", "unsettled"];
const nodeConditionNames = ["unreachable", "ready", "recovering", "read-only"];
const nodeBadgeClasses = ["failure", "neutral", "unsettled", "unsettled"];

export function renderSummary(state: ClusterState | undefined): Child[] {
  const renderFigure = (className: string, value: string, label: string) =>
    createElement("div", `figure ${className}`, createElement("b", "", value), label);
  if (state === undefined) return [renderFigure("unknown", "–", "state unknown")];
  const unsettledCount = state.overlapCount - state.agreedCount;
  const readyCount = state.nodes.filter((node) => node.condition === NodeCondition.Ready).length;
  return [
    renderFigure(state.agreedCount > 0 ? "agreed" : "", formatCount(state.agreedCount), `of ${formatCount(state.overlapCount)} overlaps agreed`),
    renderFigure(unsettledCount > 0 ? "unsettled" : "", formatCount(unsettledCount), "unsettled"),
    renderFigure(readyCount < state.nodes.length ? "failure" : "", `${formatCount(readyCount)}/${formatCount(state.nodes.length)}`, "nodes ready"),
    renderFigure(state.probe.isRedundancyRestored ? "" : "unsettled", state.probe.isRedundancyRestored ? "Full" : "Reduced", "redundancy"),
  ];
}

function describeOverlap(state: ClusterState | undefined, overlap: number): string {
  if (state === undefined) return "no current survey";
  const residual = state.residuals[overlap];
  return [
    ...(state.conditions[overlap] === OverlapCondition.Agreed ? [] : [formatReason(state.reasons[overlap])]),
    `residual ${Number.isNaN(residual) ? "unknown" : formatNumber(residual)}`,
    ...(Number.isNaN(state.messageRates[overlap]) ? [] : [formatNumber(state.messageRates[overlap], " messages/s")]),
  ].join(" · ");
}

function describeTile(graph: Graph, state: ClusterState | undefined, tile: number): string {
  const { nodeIndex } = graph.tiles[tile];
  const node = state?.nodes[nodeIndex];
  const conditionName = node === undefined ? "state unknown" : nodeConditionNames[node.condition];
  return [`node ${graph.nodes[nodeIndex].name}`, `machine ${graph.nodes[nodeIndex].machine}`, conditionName, node?.detail].filter(Boolean).join(" · ");
}

function getConditionName(state: ClusterState | undefined, overlap: number): string {
  return overlapConditionNames[state?.conditions[overlap] ?? OverlapCondition.Unknown];
}

export function getSelectionName(graph: Graph, { kind, index }: Selection): string {
  return kind === "tile" ? graph.tiles[index].name : graph.overlapNames[index];
}

export function describeSelection(graph: Graph, state: ClusterState | undefined, { kind, index }: Selection): string {
  return kind === "tile" ? describeTile(graph, state, index) : `${getConditionName(state, index)} · ${describeOverlap(state, index)}`;
}

/** main.ts selects what the data attributes name when the entry is clicked. */
function renderEntry(selection: Selection | undefined, name: string, badge: Child, note: string): HTMLElement {
  const entry = createElement("button", "entry", createElement("span", "name", name), badge, createElement("small", "", note));
  if (selection === undefined) entry.disabled = true;
  else Object.assign(entry.dataset, selection);
  return entry;
}

function renderList(indexes: number[], emptyText: string, renderItem: (index: number) => HTMLElement): Child[] {
  if (indexes.length === 0) return [createElement("p", "note", emptyText)];
  const omittedCount = indexes.length - maxListLength;
  const entries = indexes.slice(0, maxListLength).map(renderItem);
  return omittedCount > 0 ? [...entries, createElement("p", "note", `and ${formatCount(omittedCount)} more`)] : entries;
}

function renderOverlapList(graph: Graph, state: ClusterState | undefined, overlaps: number[], emptyText: string): Child[] {
  return renderList(overlaps, emptyText, (index) => {
    const condition = getConditionName(state, index);
    return renderEntry({ kind: "overlap", index }, graph.overlapNames[index], createElement("span", `badge ${condition}`, condition), describeOverlap(state, index));
  });
}

/** Orders overlaps as unsettled before agreed, and then by falling residual. */
function sortWorstFirst(state: ClusterState | undefined, overlaps: number[]): number[] {
  if (state === undefined) return overlaps;
  return overlaps.sort((left, right) => state.conditions[right] - state.conditions[left] || (state.residuals[right] || 0) - (state.residuals[left] || 0));
}

export function renderWorstOverlaps(graph: Graph, state: ClusterState | undefined): Child[] {
  if (state === undefined) return [createElement("p", "note", "Unknown.")];
  const overlaps = [...state.conditions.keys()].filter((overlap) => state.conditions[overlap] !== OverlapCondition.Agreed || state.residuals[overlap] > 0);
  const missingCount = state.overlapCount - graph.overlapNames.length;
  const emptyText = missingCount > 0 ? `${formatCount(missingCount)} overlaps have not been reported.` : "Every overlap was agreed at the last survey.";
  return renderOverlapList(graph, state, sortWorstFirst(state, overlaps), emptyText);
}

export function renderTileOverlaps(graph: Graph, state: ClusterState | undefined, tile: number): Child[] {
  const overlaps = [...graph.overlapNames.keys()].filter((overlap) => graph.endpoints[2 * overlap] === tile || graph.endpoints[2 * overlap + 1] === tile);
  return renderOverlapList(graph, state, sortWorstFirst(state, overlaps), "No overlap of this tile has been reported.");
}

export function renderFailingNodes(graph: Graph, state: ClusterState | undefined): Child[] {
  if (state === undefined) return [createElement("p", "note", "Unknown.")];
  const nodes = [...state.nodes.keys()].filter((node) => state.nodes[node].condition !== NodeCondition.Ready);
  return renderList(nodes, "Every node answered and is ready.", (node) => {
    const { condition, detail } = state.nodes[node];
    const tile = graph.tiles.findIndex(({ nodeIndex }) => nodeIndex === node);
    const badge = createElement("span", `badge ${nodeBadgeClasses[condition]}`, nodeConditionNames[condition]);
    const note = [`machine ${graph.nodes[node].machine}`, detail].filter(Boolean).join(" · ");
    return renderEntry(tile < 0 ? undefined : { kind: "tile", index: tile }, graph.nodes[node].name, badge, note);
  });
}
