// Connects the poller, the map, the charts and the panels.

import { Chart } from "./chart";
import { readClockMs, type Timing } from "./clock";
import { findElement, updateChildren } from "./dom";
import { Evidence } from "./evidence";
import { FaultControls } from "./faults";
import { formatAge, formatCount, formatNumber, formatPercent, formatSeconds } from "./format";
import { inspectOverlap, renderComparison, type InspectionListener, type Side, type SideResult } from "./inspector";
import { MapView, type Selection } from "./map";
import type { ClusterState, Graph, SurveyResult } from "./model";
import { colours } from "./palette";
import { describeSelection, getSelectionName, renderFailingNodes, renderSummary, renderTileOverlaps, renderWorstOverlaps } from "./panels";
import { Poller } from "./poller";

const freshnessCheckIntervalMs = 100;
const tokenStorageKey = "sheaf-token";

let graph: Graph | undefined;
let evidence: Evidence | undefined;
/** Everything on the page is rendered from this. It is undefined while the page is stale. */
let state: ClusterState | undefined;
let failureMessage = "";
let selection: Selection | undefined;
let inspection = new AbortController();
let sideResults: SideResult[] | undefined;

const getToken = () => sessionStorage.getItem(tokenStorageKey) ?? "";
const poller = new Poller(getToken, {
  onSurvey: handleSurvey,
  onProbe(probe, timing) {
    evidence?.addProbe(probe, timing);
    refreshState();
  },
  onFailure({ message, needsToken }) {
    failureMessage = message;
    if (needsToken) promptForToken();
  },
});
const map = new MapView(setSelection, (target) => `${getSelectionName(graph!, target)}\n${describeSelection(graph!, state, target)}`);
const faultControls = new FaultControls(getToken, () => poller.pollSoon());
const tokenDialog = findElement<HTMLDialogElement>("token-dialog");

function createChart(title: string, series: Record<string, string>, formatValue: (value: number) => string, minTop: number): Chart {
  const entries = Object.entries(series).map(([label, colour]) => ({ label, colour }));
  return new Chart(findElement("charts"), title, entries, formatValue, minTop);
}

const charts: [Chart, (state: ClusterState) => number[]][] = [
  [createChart("Energy", { "sum of known residuals²": colours.warning }, formatNumber, 10), ({ metrics }) => [metrics.energy]],
  [createChart("Overlaps not agreed", { unsettled: colours.warning }, formatNumber, 5), ({ agreedCount, overlapCount }) => [overlapCount - agreedCount]],
  [
    createChart("Budget use, busiest node", { gossip: colours.accent, agreement: colours.text }, formatPercent, 0.01),
    ({ metrics }) => [metrics.gossipBudgetUse, metrics.agreementBudgetUse],
  ],
  [
    createChart("Latency, p99", { write: colours.accent, read: colours.text }, formatSeconds, 0.01),
    ({ metrics }) => [metrics.writeP99Seconds, metrics.readP99Seconds],
  ],
  [createChart("Throughput", { "writes/s": colours.accent }, formatNumber, 10), ({ metrics }) => [metrics.writesPerSecond]],
];

function handleSurvey(result: SurveyResult, timing: Timing): void {
  graph = result.graph ?? graph!;
  if (evidence === undefined || result.isNewCluster) {
    [evidence, state] = [new Evidence(graph, result.survey, timing), undefined];
    for (const [chart] of charts) chart.clear();
    map.clear();
    setSelection(undefined);
    renderCluster();
  } else {
    evidence.graph = graph;
    evidence.addSurvey(result.survey, timing);
  }
  failureMessage = "";
  refreshState();
  if (state !== undefined) for (const [chart, selectValues] of charts) chart.addSample(selectValues(state), poller.intervalMs);
}

function refreshState(): void {
  const [previous, nowMs] = [state, readClockMs()];
  state = evidence?.getState(nowMs);
  const age = formatAge(nowMs - (evidence?.surveyRequestMs ?? nowMs));
  document.body.classList.toggle("stale", state === undefined);
  updateChildren(findElement("freshness"), [state === undefined ? "Not live" : `Surveyed ${age} ago · every ${formatAge(poller.intervalMs)}`]);
  const banner = findElement("banner");
  banner.hidden = state !== undefined;
  const text = evidence === undefined ? "Waiting for the first survey." : `Stale: no overlap is known to be agreed. The last survey was requested ${age} ago.`;
  updateChildren(banner, [failureMessage === "" ? text : `${text} The request failed: ${failureMessage}`]);
  if (state !== previous) renderCluster();
}

function renderCluster(): void {
  if (graph === undefined) return;
  document.title = `${graph.clusterId} · Sheafstore`;
  findElement("cluster").textContent = `${graph.clusterId} · generation ${graph.generation} · ${formatCount(graph.tiles.length)} tiles`;
  updateChildren(findElement("summary"), renderSummary(state));
  updateChildren(findElement("worst-overlaps"), renderWorstOverlaps(graph, state));
  updateChildren(findElement("failing-nodes"), renderFailingNodes(graph, state));
  map.setData(graph, state);
  renderSelection();
}

function renderSelection(): void {
  findElement("selection").hidden = selection === undefined;
  findElement("overview").hidden = selection !== undefined;
  if (graph === undefined) return;
  const tile = selection?.kind === "overlap" ? graph.endpoints[2 * selection.index] : selection?.index;
  faultControls.setTarget(graph.hasFaultControls, tile === undefined ? undefined : graph.tiles[tile].name);
  if (selection === undefined) return;
  findElement("selection-kind").textContent = selection.kind;
  updateChildren(findElement("selection-name"), [getSelectionName(graph, selection)]);
  updateChildren(findElement("selection-state"), [describeSelection(graph, state, selection)]);
  const { kind, index } = selection;
  const body = kind === "tile" ? renderTileOverlaps(graph, state, index) : renderComparison(state, index, listSides(graph, index), sideResults);
  updateChildren(findElement("selection-body"), body);
}

function listSides({ tiles, nodes, endpoints }: Graph, overlap: number): Side[] {
  return [0, 1].map((side) => tiles[endpoints[2 * overlap + side]]).map((tile) => ({ tile: tile.name, node: nodes[tile.nodeIndex].name }));
}

function setSelection(target: Selection | undefined): void {
  [selection, sideResults] = [target, undefined];
  inspection.abort();
  map.setSelection(target);
  renderSelection();
  if (graph === undefined || target?.kind !== "overlap") return;
  inspection = new AbortController();
  const listener: InspectionListener = {
    onObservation(observation, timing) {
      evidence?.addObservation(target.index, observation, timing);
      refreshState();
    },
    onResults(results) {
      sideResults = results;
      renderSelection();
    },
  };
  void inspectOverlap(graph.overlapNames[target.index], listSides(graph, target.index), getToken, listener, inspection.signal);
}

function selectAndReveal(target: Selection): void {
  setSelection(target);
  map.revealSelection(target);
}

/** Prefers an exact name to a part of one, and a tile to an overlap. */
function searchGraph({ tiles, overlapNames }: Graph, query: string): Selection | undefined {
  for (const isMatch of [(name: string) => name === query, (name: string) => name.toLowerCase().includes(query.toLowerCase())]) {
    const tile = tiles.findIndex(({ name }) => isMatch(name));
    if (tile >= 0) return { kind: "tile", index: tile };
    const overlap = overlapNames.findIndex(isMatch);
    if (overlap >= 0) return { kind: "overlap", index: overlap };
  }
  return undefined;
}

function promptForToken(): void {
  findElement("token-error").hidden = getToken() === "";
  sessionStorage.removeItem(tokenStorageKey);
  if (!tokenDialog.open) tokenDialog.showModal();
}

tokenDialog.onclose = () => {
  const input = findElement<HTMLInputElement>("token");
  sessionStorage.setItem(tokenStorageKey, input.value.trim());
  input.value = "";
  poller.pollSoon();
};

const searchInput = findElement<HTMLInputElement>("search");
searchInput.oninput = () => searchInput.setCustomValidity("");
findElement("search-form").onsubmit = (event) => {
  event.preventDefault();
  const target = graph && searchGraph(graph, searchInput.value.trim());
  if (target !== undefined) return selectAndReveal(target);
  searchInput.setCustomValidity("No tile or overlap has this in its name.");
  searchInput.reportValidity();
};

findElement("sidebar").onclick = (event) => {
  const { kind, index } = (event.target as HTMLElement).closest<HTMLElement>(".entry")?.dataset ?? {};
  if (kind === "tile" || kind === "overlap") selectAndReveal({ kind, index: Number(index) });
};
findElement("selection-close").onclick = () => setSelection(undefined);

setInterval(refreshState, freshnessCheckIntervalMs);
document.addEventListener("visibilitychange", refreshState);
poller.pollSoon();
