// Shows both sides of the selected overlap, each read from the node that owns it.

import { createHeaders, createSheafClient, describeFailure } from "./api";
import { readClockMs, type Timing } from "./clock";
import { compareSides, formatValue, type Row } from "./comparison";
import { createElement, type Child } from "./dom";
import { maxProbeAgeMs, type Observation } from "./evidence";
import { formatCount, formatReason } from "./format";
import { OverlapStatus, UnsettledReason, type Cell, type Conflict, type ReadOverlapResponse } from "./gen/sheaf/v1/sheaf_pb";
import { OverlapCondition, type ClusterState } from "./model";

export interface Side {
  tile: string;
  node: string;
}

/** A response, or the message of the error. */
export type SideResult = ReadOverlapResponse | string;

export interface InspectionListener {
  onObservation(observation: Observation, timing: Timing): void;
  /** results is undefined while the page is hidden. */
  onResults(results: SideResult[] | undefined): void;
}

const refreshIntervalMs = 1000;
/** These limits keep a refresh within a few frames. */
const maxRowCount = 100;
const maxConflictCount = 8;
const maxValueLength = 200;

/** Reads both sides until signal is aborted. A failure is reported at once, and an agreement when both sides have confirmed it. */
export async function inspectOverlap(overlap: string, sides: Side[], getToken: () => string, listener: InspectionListener, signal: AbortSignal): Promise<void> {
  const readSide = ({ tile, node }: Side, atVersion = 0n): Promise<SideResult> =>
    createSheafClient(node)
      .readOverlap({ tile, overlap, atVersion }, { headers: createHeaders(getToken()), timeoutMs: maxProbeAgeMs, signal })
      .catch((cause) => describeFailure(cause).message);

  async function readBothSides(): Promise<SideResult[]> {
    const requestMs = readClockMs();
    const reportResult = (result: SideResult) => {
      const { reason, residual = NaN } = typeof result === "string" ? { reason: UnsettledReason.NODE_UNREACHABLE } : result;
      if (!signal.aborted) listener.onObservation({ isAgreed: isAgreed(result), reason, residual }, { requestMs, responseMs: readClockMs() });
    };
    const results = await Promise.all(
      sides.map(async (side) => {
        const result = await readSide(side);
        if (!isAgreed(result)) reportResult(result);
        return result;
      }),
    );
    const [first, second] = results;
    if (!isAgreed(first) || !isAgreed(second)) return results;
    reportResult(first);
    if (first.version === second.version) return results;
    // Two reads of a busy overlap return different agreed versions, which would look like a disagreement.
    const [newerSide, olderVersion] = first.version > second.version ? [0, second.version] : [1, first.version];
    const historical = await readSide(sides[newerSide], olderVersion);
    return isAgreed(historical) ? results.with(newerSide, historical) : results;
  }

  while (!signal.aborted) {
    const results = document.hidden ? undefined : await readBothSides();
    if (!signal.aborted) listener.onResults(results);
    await new Promise((resolve) => setTimeout(resolve, refreshIntervalMs));
  }
}

function isAgreed(result: SideResult): result is ReadOverlapResponse & { version: bigint; status: OverlapStatus.AGREED | OverlapStatus.HISTORICAL } {
  return typeof result !== "string" && (result.status === OverlapStatus.AGREED || result.status === OverlapStatus.HISTORICAL);
}

export function renderComparison(state: ClusterState | undefined, overlap: number, sides: Side[], results: SideResult[] | undefined): Child[] {
  if (state === undefined || results === undefined) return [createElement("p", "note", "Reading both sides…")];
  const rows = compareSides(results.map((result) => (typeof result === "string" ? undefined : result.cells)));
  const headings = sides.map(({ tile, node }, index) =>
    createElement("th", "", createElement("b", "", tile), createElement("small", "", `on ${node}`), ...renderStatus(state, overlap, results[index])),
  );
  const differenceCount = rows.filter((row) => row.differs).length;
  const summary = [
    `${formatCount(rows.length)} keys`,
    results.some((result) => typeof result === "string") ? "differences unknown" : `${formatCount(differenceCount)} differ`,
    `${formatCount(rows.filter((row) => row.hasConflict).length)} with conflicts`,
    ...(rows.length > maxRowCount ? [`first ${maxRowCount} shown`] : []),
  ];
  return [
    createElement("p", "note", summary.join(" · ")),
    createElement(
      "table",
      "sides",
      createElement("thead", "", createElement("tr", "", createElement("th", "", "Key"), ...headings)),
      createElement("tbody", "", ...rows.slice(0, maxRowCount).map((row) => renderRow(row, results))),
    ),
  ];
}

/** A side is agreed only while the whole overlap is. */
function renderStatus(state: ClusterState, overlap: number, result: SideResult): Child[] {
  if (typeof result === "string") return [createElement("span", "badge unknown", "unknown"), createElement("small", "", result)];
  const { version, reason } = result;
  if (isAgreed(result) && state.conditions[overlap] === OverlapCondition.Agreed) {
    return [createElement("span", "badge agreed", "agreed"), createElement("small", "", `version ${version}`)];
  }
  return [createElement("span", "badge unsettled", "unsettled"), createElement("small", "", formatReason(reason || state.reasons[overlap]))];
}

function renderRow({ identity, cells, differs }: Row, results: SideResult[]): HTMLElement {
  return createElement(
    "tr",
    differs ? "differs" : "",
    createElement("th", "", `${differs ? "≠ " : ""}${identity.key}`, ...[identity.field, identity.strip].map(renderName)),
    ...cells.map((cell, side) => {
      if (cell === undefined) return createElement("td", "note", typeof results[side] === "string" ? "unknown" : "absent");
      const omittedCount = cell.conflicts.length - maxConflictCount;
      return createElement(
        "td",
        "",
        renderSibling(cell, ""),
        ...cell.conflicts.slice(0, maxConflictCount).map((conflict) => renderSibling(conflict, "conflict")),
        omittedCount > 0 ? createElement("small", "", `${omittedCount} more conflicts`) : "",
      );
    }),
  );
}

/** A long name is cut off, so it also gets a tooltip. */
function renderName(name: string): HTMLElement {
  return Object.assign(createElement("small", "", name), { title: name });
}

function renderSibling({ value, overlapValue, version }: Cell | Conflict, className: string): HTMLElement {
  const [text, overlapText] = [formatValue(value), formatValue(overlapValue)];
  const note = `${text === overlapText ? "" : `overlap ${overlapText} · `}from ${version?.origin ?? "unknown"}`;
  const shownText = text.length > maxValueLength ? `${text.slice(0, maxValueLength)}…` : text;
  return createElement("div", className, createElement("span", value === undefined ? "note" : "value", shownText), createElement("small", "", note));
}
