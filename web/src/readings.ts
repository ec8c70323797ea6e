// The layer that shows how far the tiles' readings differ. It calls GetDisagreements only while it is shown.

import { BiasVerdict, createNodeService, describeFailure, type FieldDisagreements, type GetDisagreementsResponse, type OverlapDisagreement, type TileBias } from "./api";
import { readClockMs } from "./clock";
import { createElement, findElement, updateChildren, type Child } from "./dom";
import { formatAge, formatAmount, formatCount } from "./format";
import { renderList } from "./list";
import { ReadingLevel, type Graph, type ReadingMarks } from "./model";
import { LinkIndex } from "./overview";
import { getTitle, joinFragment, type Selection } from "./selection";
import { escapeText, renderText } from "./text";
import { getToken } from "./token";

/** The worst overlaps and tiles of each field that are fetched. More would delay the page's frames. */
const listLimit = 5000;
const minPollIntervalMs = 2000;
/** The pause after a call is at least this many times its duration, which bounds the load on a large cluster. */
const pollIntervalFactor = 5;
const callTimeoutMs = 30_000;
/** The longest pause after a failed call, whose duration may be that of an outage. */
const maxRetryIntervalMs = 10_000;

const undecidedReasons: Partial<Record<BiasVerdict, string>> = {
  [BiasVerdict.TOO_FEW_READINGS]: "too few readings",
  [BiasVerdict.NO_MAJORITY]: "no majority agrees, so only differences of biases are known",
  [BiasVerdict.SHIFTED_GROUP]: "a whole group is shifted, or a map beside it is wrong",
  [BiasVerdict.INCONSISTENT]: "its overlaps contradict each other",
};

const numberFormat = new Intl.NumberFormat("en-GB", { maximumSignificantDigits: 4, maximumFractionDigits: 3, roundingPriority: "lessPrecision", signDisplay: "negative" });
const formatValue = (value: number) => (Math.abs(value) < 1e15 ? numberFormat.format(value) : value.toExponential(3));
const formatSigned = (value: number) => `${value >= 0.0005 ? "+" : ""}${formatValue(value)}`;
const renderNote = (text: string) => createElement("p", "note", text);

function describeTile({ verdict, bias, standardError }: TileBias): string {
  if (verdict === BiasVerdict.UNBIASED) return "reads like most tiles";
  const estimate = `bias ${formatSigned(bias)}${standardError > 0 ? ` ± ${formatValue(standardError)}` : ""}`;
  return verdict === BiasVerdict.BIASED ? estimate : `${estimate} · cannot decide: ${undecidedReasons[verdict]}`;
}

function describeOverlap({ strip, pairCount, mean, unexplained }: OverlapDisagreement): string {
  return `${escapeText(strip)} · ${formatAmount(Number(pairCount), "pair")} · mean ${formatSigned(mean)} · unexplained ${formatSigned(unexplained)}`;
}

function selectLevel(rms: number, { tolerance }: FieldDisagreements): ReadingLevel {
  if (rms <= tolerance) return ReadingLevel.WithinTolerance;
  return rms <= 3 * tolerance ? ReadingLevel.AboveTolerance : ReadingLevel.FarAboveTolerance;
}

export class ReadingsLayer {
  private readonly button = findElement("readings-toggle");
  private readonly fieldSelect = findElement<HTMLSelectElement>("readings-field");
  private polling?: AbortController;
  /** undefined until a call has succeeded, and after one has failed. */
  private response?: GetDisagreementsResponse;
  private requestMs = 0;
  private failureMessage = "";
  private indexedGraph?: Graph;
  private linkIndex?: LinkIndex;
  private indexes = { tile: new Map<string, number>(), overlap: new Map<string, number>() };

  constructor(private readonly onChange: () => void) {
    this.fieldSelect.onchange = onChange;
    this.button.onclick = () => this.toggle();
  }

  private toggle(): void {
    const isShown = this.polling === undefined;
    this.polling?.abort();
    [this.polling, this.response, this.failureMessage] = [isShown ? new AbortController() : undefined, undefined, ""];
    this.button.ariaPressed = String(isShown);
    findElement("readings").hidden = findElement("readings-legend").hidden = !isShown;
    findElement("legend").hidden = isShown;
    this.onChange();
    if (this.polling !== undefined) void this.poll(this.polling.signal);
  }

  private async poll(signal: AbortSignal): Promise<void> {
    while (!signal.aborted) {
      const requestMs = readClockMs();
      if (!document.hidden) {
        const result = await createNodeService(getToken()).getDisagreements({ limit: listLimit }, { signal, timeoutMs: callTimeoutMs }).catch(describeFailure);
        if (signal.aborted) return;
        [this.response, this.failureMessage] = "fields" in result ? [result, ""] : [undefined, result.message];
        this.requestMs = requestMs;
        if (this.response !== undefined) this.setFields(this.response.fields);
        this.onChange();
      }
      const intervalMs = Math.max(minPollIntervalMs, pollIntervalFactor * (readClockMs() - requestMs));
      await new Promise((resolve) => setTimeout(resolve, this.response === undefined ? Math.min(intervalMs, maxRetryIntervalMs) : intervalMs));
    }
  }

  /** Keeps the selected field if fields still has it. */
  private setFields(fields: FieldDisagreements[]): void {
    const selectedField = this.fieldSelect.value;
    updateChildren(this.fieldSelect, fields.map(({ field }) => new Option(escapeText(field), field)));
    if (fields.some(({ field }) => field === selectedField)) this.fieldSelect.value = selectedField;
  }

  private get field(): FieldDisagreements | undefined {
    return this.response?.fields.find(({ field }) => field === this.fieldSelect.value);
  }

  private findIndex(graph: Graph, kind: "tile" | "overlap", name: string): number | undefined {
    if (graph !== this.indexedGraph) {
      this.indexedGraph = graph;
      this.linkIndex = graph.overview && new LinkIndex(graph.overview);
      this.indexes.tile = new Map(graph.tiles.map((tile, index) => [tile.name, index]));
      this.indexes.overlap = new Map(graph.overlapNames.map((overlap, index) => [overlap, index]));
    }
    return this.indexes[kind].get(name);
  }

  /** Returns undefined while the layer is hidden. */
  createMarks(graph: Graph): ReadingMarks | undefined {
    if (this.polling === undefined) return undefined;
    const { field } = this;
    const marks: ReadingMarks = { levels: new Uint8Array(graph.overlapNames.length), linkLevels: new Uint8Array(graph.overview?.overlapCounts.length ?? 0), tiles: [] };
    if (field === undefined) return marks;
    for (const { overlap, tiles, rms } of field.overlaps) {
      const index = this.findIndex(graph, "overlap", overlap);
      const link = this.linkIndex?.findLink(this.findIndex(graph, "tile", tiles[0]), this.findIndex(graph, "tile", tiles[1]));
      if (index !== undefined) marks.levels[index] = Math.max(marks.levels[index], selectLevel(rms, field));
      else if (link !== undefined) marks.linkLevels[link] = Math.max(marks.linkLevels[link], selectLevel(rms, field));
    }
    for (const { tile, verdict, bias } of field.tiles) {
      const index = this.findIndex(graph, "tile", tile);
      if (index !== undefined && verdict !== BiasVerdict.UNBIASED) marks.tiles.push({ index, label: verdict === BiasVerdict.BIASED ? formatSigned(bias) : undefined });
    }
    return marks;
  }

  /** Returns what the layer knows of a tile or an overlap, or "". */
  describeSelection(graph: Graph, { kind, index }: Selection): string {
    const { field } = this;
    const tile = kind === "tile" ? field?.tiles.find((candidate) => candidate.tile === graph.tiles[index].name) : undefined;
    const overlap = kind === "overlap" ? field?.overlaps.find((candidate) => candidate.overlap === graph.overlapNames[index]) : undefined;
    const text = tile ? describeTile(tile) : overlap && `differs by ${formatValue(overlap.rms)} on ${describeOverlap(overlap)}`;
    return text === undefined ? "" : `${escapeText(field!.field)}: ${text}`;
  }

  render(graph: Graph): void {
    if (this.polling === undefined) return;
    this.fieldSelect.hidden = this.field === undefined;
    updateChildren(findElement("readings-body"), this.renderBody(graph));
  }

  private renderBody(graph: Graph): Child[] {
    const { response, field } = this;
    if (response === undefined) return [this.failureMessage === "" ? renderNote("Loading.") : createElement("p", "error", `The request failed: ${this.failureMessage}`)];
    if (field === undefined) return [renderNote('No integer or number field has "supersedes": "own", so there are no readings to compare.')];
    const period = `the ${formatAge(response.windowMs)} up to ${formatAge(readClockMs() - this.requestMs)} ago`;
    const gaps = [
      response.unreachableNodes.length > 0 && `No report from ${formatAmount(response.unreachableNodes.length, "node")}.`,
      response.missingTileCount > 0 && `The overlaps among ${formatAmount(response.missingTileCount, "tile")} are missing.`,
    ].flatMap((text) => (text ? [createElement("p", "unsettled", text)] : []));
    if (field.pairCount === 0n) return [...gaps, renderNote(`Cannot decide: no key was read by both tiles of an overlap in ${period}.`)];
    const renderEntry = (kind: "tile" | "overlap", name: string, badge: string, className: string, details: string) => {
      const index = this.findIndex(graph, kind, name);
      const title = createElement("span", "name", renderText(index === undefined ? name : getTitle(graph, { kind, index })));
      const entry = createElement("a", "entry", title, createElement("span", `badge ${className}`, badge), createElement("small", "", details));
      if (index !== undefined || graph.overview !== undefined) entry.href = entry.dataset.key = joinFragment(kind, name);
      return entry;
    };
    const renderTile = (tile: TileBias) => {
      const [badge, className] = tile.verdict === BiasVerdict.BIASED ? ["biased", "failure"] : ["undecided", "unknown"];
      return renderEntry("tile", tile.tile, badge, className, describeTile(tile));
    };
    const renderOverlap = (overlap: OverlapDisagreement) => renderEntry("overlap", overlap.overlap, formatValue(overlap.rms), "unsettled", describeOverlap(overlap));
    const renderHeading = (text: string, count: number, total: number) => createElement("h2", "", `${text} `, createElement("span", "", `${formatCount(count)} of ${formatCount(total)}`));
    const noise = field.noise === undefined ? "unknown" : formatValue(field.noise);
    const gauge = field.gaugeCount > 0 ? " A bias that all connected tiles share cannot be seen." : "";
    return [
      ...gaps,
      renderNote(`${formatAmount(Number(field.pairCount), "pair")} of readings in ${period}. Noise ${noise}, tolerance ${formatValue(field.tolerance)}.${gauge}`),
      renderHeading("Biased or undecided tiles", field.biasedTileCount + field.undecidedTileCount, field.tileCount),
      ...renderList("biased tiles", field.tiles.filter(({ verdict }) => verdict !== BiasVerdict.UNBIASED), "None.", renderTile),
      renderHeading("Overlaps that no biased tile explains", field.unexplainedOverlapCount, field.overlapCount),
      ...renderList("unexplained overlaps", field.unexplainedOverlaps, "None.", renderOverlap),
      renderHeading("Overlaps above the tolerance", field.disagreeingOverlapCount, field.overlapCount),
      ...renderList("disagreeing overlaps", field.overlaps.filter(({ rms }) => rms > field.tolerance), "None.", renderOverlap),
    ];
  }
}
