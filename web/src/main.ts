// Connects the poller, the map, the charts and the panels.

import { readClockMs, type Timing } from "./clock";
import { ControllerPanel } from "./controller_panel";
import { createElement, findElement, updateChildren, type Child } from "./dom";
import { Evidence } from "./evidence";
import { FaultControls } from "./faults";
import { formatAge, formatAgreementAge, formatCount } from "./format";
import { addToHistory, clearHistory } from "./history";
import { findFailure, hasExpired, inspectOverlap, renderComparison, type InspectionListener, type Reading } from "./inspector";
import { listenToPagers, resetPage } from "./list";
import { MapView } from "./map";
import type { ClusterState, Graph, SurveyResult } from "./model";
import { describeMissingName, describeScopeLimit, selectFocusTiles } from "./overview";
import { OwnerLog } from "./owner_log";
import { Panels, renderSummary } from "./panels";
import { Poller } from "./poller";
import { ReadingsLayer } from "./readings";
import { SearchBox } from "./search_box";
import { formatFragment, getTitle, listTiles, parseFragment, splitFragment, type Selection } from "./selection";
import { escapeText, renderText } from "./text";
import { TokenDialog } from "./token";

const freshnessCheckIntervalMs = 100;

let graph: Graph | undefined;
let evidence: Evidence | undefined;
/** Everything on the page is rendered from this. It is undefined while the page is stale. */
let state: ClusterState | undefined;
let ownerLog = new OwnerLog();
let failureMessage = "";
/** What the URL names, or undefined if the graph lacks it. */
let selection: Selection | undefined;
let scrolledFragment = "";
let inspection = new AbortController();
let reading: Reading | undefined;
/** The age of the last survey, as it is displayed with every agreement. */
let agreementAge = "";
/** That of the totals of a large cluster, or "". */
let totalsAge = "";
/** What describeReadingAge returned when the selection was rendered. */
let displayedReadingAge = "";

const describeScope = ({ permittedTiles }: Graph) => (permittedTiles ? `${formatCount(permittedTiles.size)} of ` : "");
const createPanels = () => new Panels(graph!, state, agreementAge, totalsAge);
const describeReadingAge = () => (reading === undefined ? "" : hasExpired(reading) ? "expired" : formatAgreementAge(readClockMs() - reading.requestMs));
const controllerPanel = new ControllerPanel();
const tokenDialog = new TokenDialog(() => poller.pollSoon());
const poller = new Poller({
  onSurvey: handleSurvey,
  onTotals(totals, timing) {
    evidence?.addTotals(totals, timing);
    refreshState();
  },
  getFocus: () => ({
    tileNames: graph === undefined ? [] : selectFocusTiles(graph, map.getBounds(), selection, evidence?.totals?.worstLinks ?? []),
    soughtNames: [splitFragment(location.hash)?.name ?? "", searchBox.query].filter((name) => name !== ""),
  }),
  onProbe(probe, timing) {
    evidence?.addProbe(probe, timing);
    refreshState();
  },
  onFailure({ message, needsToken }, token) {
    failureMessage = message;
    if (needsToken) tokenDialog.handleRejection(token);
  },
});
const map = new MapView(
  (target) => navigateTo(target && formatFragment(graph!, target), false),
  (target) => `${escapeText(getTitle(graph!, target))}\n${describeSelection(graph!, target)}`,
);
const readingsLayer = new ReadingsLayer(renderCluster);
const faultControls = new FaultControls(
  () => poller.pollSoon(),
  (token) => tokenDialog.handleRejection(token),
);
const searchBox = new SearchBox(
  () => graph,
  (match) => createPanels().renderEntry(match, true),
  (match) => navigateTo(formatFragment(graph!, match), true),
);
const keyFilter = findElement<HTMLInputElement>("key-filter");

function describeSelection(current: Graph, target: Selection): string {
  return [createPanels().describeSelection(target), readingsLayer.describeSelection(current, target)].filter(Boolean).join("\n");
}

function handleSurvey(result: SurveyResult, timing: Timing): void {
  const previous = graph;
  graph = result.graph ?? graph!;
  if (evidence === undefined || result.isNewCluster) {
    [evidence, state, selection] = [new Evidence(graph, result.survey, timing), undefined, undefined];
    const isReloaded = graph.overview !== undefined && graph.topologyDigest === previous?.topologyDigest && graph.revision === previous.revision;
    const isSameCluster = isReloaded || (graph.clusterId === previous?.clusterId && graph.revision > previous.revision);
    if (!isSameCluster) {
      ownerLog = new OwnerLog();
      clearHistory();
    }
    map.replaceGraph(graph, isSameCluster);
    applyFragment(!isSameCluster);
  } else {
    evidence.graph = graph;
    evidence.addSurvey(result.survey, timing);
  }
  failureMessage = "";
  refreshState();
  if (state !== undefined) addToHistory(state, poller.intervalMs);
  if (graph === previous) return;
  renderCluster();
  if (selection === undefined && location.hash !== "") applyFragment(true);
  else if (selection?.kind === "node" || selection?.kind === "strip") map.setSelection(selection, false);
  searchBox.resumeSubmit();
}

function refreshState(): void {
  const [previous, nowMs] = [state, readClockMs()];
  state = evidence?.getState(nowMs);
  const [previousAges, surveyAgeMs] = [agreementAge + totalsAge, nowMs - (evidence?.surveyRequestMs ?? nowMs)];
  const age = formatAge(surveyAgeMs);
  agreementAge = state === undefined ? "" : formatAgreementAge(surveyAgeMs);
  totalsAge = state === undefined || evidence!.totals === undefined ? "" : formatAgreementAge(nowMs - evidence!.totals.requestMs);
  document.body.classList.toggle("stale", state === undefined);
  updateChildren(findElement("freshness"), [state === undefined ? "Not live" : `Surveyed ${agreementAge}`]);
  const banner = findElement("banner");
  banner.hidden = state !== undefined;
  const cause = evidence?.isSuperseded ? "The topology has changed" : "Stale";
  const text = evidence === undefined ? "Waiting for the first survey." : `${cause}: no overlap is known to be agreed. The last survey was requested ${age} ago.`;
  updateChildren(banner, [failureMessage === "" ? text : `${text} The request failed: ${failureMessage}`]);
  controllerPanel.setState(state && evidence!.probe, state?.tiles ?? []);
  if (state !== previous) {
    if (state !== undefined) ownerLog.addState(graph!, state);
    renderCluster();
  } else if (agreementAge + totalsAge !== previousAges) {
    map.refreshTooltip();
    renderLists();
  } else if (describeReadingAge() !== displayedReadingAge) {
    renderSelection();
  }
}

function renderCluster(): void {
  if (graph === undefined) return;
  document.title = `${graph.clusterId} · Sheafstore`;
  findElement("cluster").textContent = `${graph.clusterId} · generation ${graph.generation} · ${describeScope(graph)}${formatCount(graph.tiles.length)} tiles`;
  map.setData(graph, state, readingsLayer.createMarks(graph));
  renderLists();
}

function renderLists(): void {
  if (graph === undefined) return;
  const panels = createPanels();
  updateChildren(findElement("summary"), renderSummary(state, graph.overview ? totalsAge : agreementAge));
  updateChildren(findElement("legend-agreed"), [`agreed ${agreementAge}`]);
  findElement("legend-links").hidden = graph.overview === undefined;
  updateChildren(findElement("legend-links-age"), [totalsAge === "" ? "not surveyed yet" : `all agreed ${totalsAge}`]);
  updateChildren(findElement("failing-nodes"), panels.renderFailingNodes());
  updateChildren(findElement("failing-tiles"), panels.renderFailingTiles());
  updateChildren(findElement("owner-changes"), panels.renderOwnerChanges(ownerLog.changes));
  updateChildren(findElement("worst-overlaps"), panels.renderWorstOverlaps());
  readingsLayer.render(graph);
  searchBox.renderMatches();
  renderSelection();
}

function renderSelection(): void {
  if (graph === undefined) return;
  displayedReadingAge = describeReadingAge();
  const hasFragment = location.hash !== "";
  findElement("selection").hidden = !hasFragment;
  findElement("overview").hidden = hasFragment;
  keyFilter.hidden = selection?.kind !== "overlap";
  const tile = selection && listTiles(graph, selection).at(0);
  const node = selection?.kind === "node" ? selection.index : tile === undefined ? undefined : (state?.tiles[tile].owner ?? graph.tiles[tile].nodeIndex);
  faultControls.setTarget({ tile: tile === undefined ? undefined : graph.tiles[tile].name, node: node === undefined ? undefined : graph.nodes[node].name });
  const panels = createPanels();
  const missingNameText = describeMissingName(graph, splitFragment(location.hash)?.name ?? "") ?? describeScopeLimit(graph);
  let body: Child[] = [createElement("p", "note", missingNameText ?? "This cluster has nothing with the name in the URL.")];
  if (selection?.kind === "overlap") body = renderComparison(graph, state, selection.index, reading, keyFilter.value);
  else if (selection !== undefined) body = panels.renderMembers(selection);
  updateChildren(findElement("selection-kind"), [selection?.kind ?? (missingNameText === undefined ? "Not found" : "Unknown")]);
  updateChildren(findElement("selection-name"), selection ? [renderText(getTitle(graph, selection))] : []);
  updateChildren(findElement("selection-state"), selection ? [describeSelection(graph, selection)] : []);
  updateChildren(findElement("selection-body"), body);
}

function navigateTo(fragment: string | undefined, revealsSelection: boolean): void {
  if ((fragment ?? "") !== location.hash) history.pushState(null, "", fragment ?? location.pathname + location.search);
  searchBox.closeMatches();
  applyFragment(revealsSelection);
}

/** Shows the start of a new selection. A new generation selects the same fragment again, and keeps the position. */
function scrollToSelection(): void {
  if (location.hash === scrolledFragment) return;
  scrolledFragment = location.hash;
  Object.assign(findElement("selection"), { scrollTop: 0 }).scrollIntoView({ block: "nearest" });
}

function applyFragment(revealsSelection: boolean): void {
  if (graph === undefined) return;
  const target = parseFragment(graph, location.hash);
  [selection, reading] = [target, undefined];
  // A new generation selects the same fragment again.
  if (location.hash !== scrolledFragment) {
    keyFilter.value = "";
    resetPage("selection");
  }
  inspection.abort();
  evidence?.setDisplayedFailure(undefined);
  map.setSelection(target, revealsSelection);
  renderSelection();
  scrollToSelection();
  if (target?.kind !== "overlap") return;
  inspection = new AbortController();
  const listener: InspectionListener = {
    onObservation(observation, timing) {
      evidence?.addObservation(target.index, observation, timing);
      refreshState();
    },
    onReading(nextReading) {
      reading = nextReading;
      const observation = findFailure(reading);
      evidence?.setDisplayedFailure(observation && { overlap: target.index, observation });
      refreshState();
      renderSelection();
    },
  };
  void inspectOverlap(graph, target.index, listener, inspection.signal);
}

/** Returns the focus to the list entry of the selection, or to the map if there is none. */
function closeSelection(): void {
  const fragment = location.hash;
  navigateTo(undefined, false);
  (document.querySelector<HTMLElement>(`#sidebar [data-key="${CSS.escape(fragment)}"]:not(#selection *)`) ?? findElement("map-overlay")).focus();
}

document.addEventListener("click", (event) => {
  const link = (event.target as HTMLElement).closest("a");
  if (!link?.hash || event.ctrlKey || event.metaKey || event.shiftKey) return;
  event.preventDefault();
  navigateTo(link.hash, true);
  findElement("selection-name").focus();
});
findElement("selection-close").onclick = closeSelection;
document.addEventListener("keydown", ({ key, target, defaultPrevented }) => {
  // Escape first closes the matches or the token dialog, or clears the filter.
  const isHandled = defaultPrevented || document.querySelector("dialog[open]") !== null || (target === keyFilter && keyFilter.value !== "");
  if (key === "Escape" && !isHandled && location.hash !== "") closeSelection();
});
keyFilter.oninput = () => {
  resetPage("selection");
  renderSelection();
};
listenToPagers(renderLists);
addEventListener("hashchange", () => applyFragment(true));
document.addEventListener("visibilitychange", refreshState);
setInterval(refreshState, freshnessCheckIntervalMs);
poller.pollSoon();
