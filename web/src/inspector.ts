// Shows both sides of the selected overlap, each read from the node that owns it.

import { createNodeService, describeFailure, OverlapStatus, UnsettledReason, type Cell, type Conflict, type ReadOverlapResponse } from "./api";
import { readClockMs, type Timing } from "./clock";
import { compareSides, formatValue, type Row } from "./comparison";
import { createElement, type Child } from "./dom";
import { maxProbeAgeMs, type Observation } from "./evidence";
import { formatAgreementAge, formatCount, formatReason } from "./format";
import { selectPage } from "./list";
import { OverlapCondition, type ClusterState, type Graph } from "./model";
import { foldText, listFoldedForms } from "./search";
import { formatFragment, getTitle, listOverlapTiles } from "./selection";
import { renderText } from "./text";
import { getToken } from "./token";

/** A response, or the message of the error. */
type SideResult = ReadOverlapResponse | string;

/** One read of both sides. */
export interface Reading {
  results: SideResult[];
  requestMs: number;
}

export interface InspectionListener {
  onObservation(observation: Observation, timing: Timing): void;
  /** reading is undefined while the page is hidden. */
  onReading(reading: Reading | undefined): void;
}

const refreshIntervalMs = 1000;
/** The result of a side that is not read. It says nothing about the overlap, whose other side confirms an agreement by itself. */
const forbiddenSide = "the token does not apply to this tile";

/** A later survey may find the overlap agreed, but not with the cells of an expired reading, such as one from before a suspension. */
export function hasExpired(reading: Reading | undefined): boolean {
  return reading !== undefined && readClockMs() - reading.requestMs > refreshIntervalMs + maxProbeAgeMs;
}

function describeResult(result: SideResult): Observation {
  const { reason, residual = NaN } = typeof result === "string" ? { reason: UnsettledReason.NODE_UNREACHABLE } : result;
  return { isAgreed: isAgreed(result), reason, residual };
}

/** Returns what the first side that is not agreed reported, if there is one. */
export function findFailure(reading: Reading | undefined): Observation | undefined {
  return reading?.results.filter((result) => result !== forbiddenSide).map(describeResult).find((observation) => !observation.isAgreed);
}

/** Reads both sides until signal is aborted. A failure is reported at once, and an agreement when both sides have confirmed it. */
export async function inspectOverlap(graph: Graph, overlap: number, listener: InspectionListener, signal: AbortSignal): Promise<void> {
  const sides = listOverlapTiles(graph, overlap).map((tile) => graph.tiles[tile].name);
  const readSide = (tile: string, atVersion = 0n): Promise<SideResult> =>
    createNodeService(getToken())
      .readOverlap(
        { tile, overlap: graph.overlapNames[overlap], atVersion, allowStale: true, passive: true },
        { timeoutMs: maxProbeAgeMs, signal },
      )
      .catch((cause) => describeFailure(cause).message);

  async function readBothSides(requestMs: number): Promise<SideResult[]> {
    const reportResult = (result: SideResult) => {
      if (!signal.aborted) listener.onObservation(describeResult(result), { requestMs, responseMs: readClockMs() });
    };
    const results = await Promise.all(
      sides.map(async (side) => {
        if (graph.permittedTiles?.has(side) === false) return forbiddenSide;
        const result = await readSide(side);
        if (!isAgreed(result)) reportResult(result);
        return result;
      }),
    );
    const [first, second] = results;
    if (results.includes(forbiddenSide)) results.filter(isAgreed).forEach(reportResult);
    if (!isAgreed(first) || !isAgreed(second)) return results;
    reportResult(first);
    if (first.version === second.version) return results;
    // Two reads of a busy overlap return different agreed versions, which would look like a disagreement.
    const [newerSide, olderVersion] = first.version > second.version ? [0, second.version] : [1, first.version];
    const historical = await readSide(sides[newerSide], olderVersion);
    return isAgreed(historical) ? results.with(newerSide, historical) : results;
  }

  while (!signal.aborted) {
    const requestMs = readClockMs();
    const reading = document.hidden ? undefined : { results: await readBothSides(requestMs), requestMs };
    if (!signal.aborted) listener.onReading(reading);
    await new Promise((resolve) => setTimeout(resolve, refreshIntervalMs));
  }
}

function isAgreed(result: SideResult): result is ReadOverlapResponse & { version: bigint; status: OverlapStatus.AGREED | OverlapStatus.HISTORICAL } {
  return typeof result !== "string" && (result.status === OverlapStatus.AGREED || result.status === OverlapStatus.HISTORICAL);
}

/** Any other response holds the cells of a replica, which may be older than the tile's. */
function isFromOwner(result: SideResult): boolean {
  return typeof result !== "string" && result.reason !== UnsettledReason.OWNER_UNCONFIRMED;
}

/** Two agreed versions differ by the writes between them, which is no disagreement. */
function areComparable([first, second]: SideResult[]): boolean {
  return isAgreed(first) && isAgreed(second) ? first.version === second.version : isFromOwner(first) && isFromOwner(second);
}

/** Shows the rows whose key, field or strip contains filter. */
export function renderComparison(graph: Graph, state: ClusterState | undefined, overlap: number, reading: Reading | undefined, filter: string): Child[] {
  if (state === undefined || reading === undefined) return [createElement("p", "note", "Reading both sides…")];
  const { results } = reading;
  const isComparable = areComparable(results);
  const rows = compareSides(results.map((result) => (typeof result === "string" ? undefined : result.cells)), isComparable);
  const headings = listOverlapTiles(graph, overlap).map((index, side) => {
    const [tile, { owner }] = [{ kind: "tile", index } as const, state.tiles[index]];
    const link = createElement("a", "", renderText(getTitle(graph, tile)));
    link.href = link.dataset.key = formatFragment(graph, tile);
    const isReplicaCopy = typeof results[side] !== "string" && !isFromOwner(results[side]);
    const source = isReplicaCopy ? "a replica's copy, which may be old" : owner === undefined ? "no owner" : `on ${graph.nodes[owner].name}`;
    return createElement("th", "", link, createElement("small", "", source), ...renderStatus(state, overlap, results[side], reading));
  });
  const folded = foldText(filter);
  const isMatch = (text: string) => (folded === "" ? text.includes(filter) : listFoldedForms(text).some((form) => form.includes(folded)));
  const matches = rows.filter(({ identity: { key, field, strip } }) => [key, field, strip].some(isMatch));
  const summary = [
    `${formatCount(rows.length)} keys`,
    isComparable ? `${formatCount(rows.filter((row) => row.differs).length)} differ` : "differences unknown",
    `${formatCount(rows.filter((row) => row.hasConflict).length)} with conflicts`,
    ...(filter === "" ? [] : [`${formatCount(matches.length)} match the filter`]),
  ];
  const { items, pager } = selectPage("selection", matches);
  return [
    createElement("p", "note", summary.join(" · ")),
    ...pager,
    createElement(
      "table",
      "sides",
      createElement("thead", "", createElement("tr", "", createElement("th", "", "Key"), ...headings)),
      createElement("tbody", "", ...items.map((row) => renderRow(row, results))),
    ),
  ];
}

/** A side is agreed only while the whole overlap is. */
function renderStatus(state: ClusterState, overlap: number, result: SideResult, reading: Reading): Child[] {
  if (result === forbiddenSide) return [createElement("span", "badge unknown", "hidden"), createElement("small", "", result)];
  if (typeof result === "string") return [createElement("span", "badge failure", "no answer"), createElement("small", "", result)];
  const { version, reason } = result;
  if (isAgreed(result) && hasExpired(reading)) return [createElement("span", "badge unknown", "stale"), createElement("small", "", "reading again")];
  if (isAgreed(result) && state.conditions[overlap] === OverlapCondition.Unknown) return [createElement("span", "badge unknown", "unknown"), createElement("small", "", "surveying")];
  if (isAgreed(result) && state.conditions[overlap] === OverlapCondition.Agreed) {
    return [createElement("span", "badge agreed", `agreed ${formatAgreementAge(readClockMs() - reading.requestMs)}`), createElement("small", "", `version ${version}`)];
  }
  return [createElement("span", "badge unsettled", "unsettled"), createElement("small", "", formatReason(reason || state.reasons[overlap]))];
}

function renderRow({ identity, cells, differs }: Row, results: SideResult[]): HTMLElement {
  return createElement(
    "tr",
    differs ? "differs" : "",
    createElement("th", "", renderText(identity.key), createElement("small", "", identity.field), createElement("small", "", identity.strip)),
    ...cells.map((cell, side) => {
      if (cell === undefined) return createElement("td", "note", isFromOwner(results[side]) ? "absent" : "unknown");
      const conflicts = cell.conflicts.map((conflict) => renderSibling(conflict, cell.withinTolerance ? "" : "conflict"));
      return createElement("td", "", renderSibling(cell, ""), ...conflicts, ...renderSpread(cell));
    }),
  );
}

function renderSpread({ spread, withinTolerance, value }: Cell): Child[] {
  // The rounding hides the error of a subtraction, as in 0.3 - 0.1.
  const text = `spread ${Number.isInteger(spread) ? spread : Number(spread.toPrecision(6))}${withinTolerance ? " · within tolerance" : ""}`;
  return spread > 0 && value?.kind.case !== "text" ? [createElement("small", "", text)] : [];
}

/** Text is quoted, which shows an empty one and tells "deleted" from a deletion. */
function renderSibling({ value, overlapValue, version, expired }: Cell | Conflict, className: string): HTMLElement {
  const [text, overlapText] = [formatValue(value), formatValue(overlapValue)];
  const note = `${expired ? "expired · " : ""}${text === overlapText ? "" : `overlap ${overlapText} · `}from ${version?.origin ?? "unknown"}`;
  const content = value?.kind.case === "text" ? ["“", renderText(text), "”"] : [text];
  return createElement("div", className, createElement("span", value === undefined ? "note" : "value", ...content), createElement("small", "", note));
}
