// The header and the lists next to the map. The state is undefined while the page is stale.

import { createElement, type Child } from "./dom";
import { formatAmount, formatCount, formatNumber, formatReason } from "./format";
import { renderList } from "./list";
import { NodeCondition, OverlapCondition, TileCondition, type ClusterState, type Graph, type Probe } from "./model";
import { describeMissingName } from "./overview";
import type { OwnerChange } from "./owner_log";
import { formatFragment, getName, getTitle, type Selection } from "./selection";
import { escapeText, renderText } from "./text";

/** The text and the CSS class of a badge. */
type Badge = readonly [string, string];

const unknownBadge: Badge = ["unknown", "unknown"];
const nodeBadges: Badge[] = [["unreachable", "failure"], ["ready", ""], ["recovering", "unsettled"], ["read-only", "unsettled"], ["unhealthy", "failure"]];
const tileBadges: Badge[] = [["no owner", "failure"], ["read-only", "unsettled"], ["moved", "moved"], ["on preferred node", ""]];

const renderNote = (text: string) => [createElement("p", "note", text)];
const joinParts = (...parts: (string | false | undefined)[]) => parts.filter(Boolean).join(" · ");

/** A site is down if none of its nodes answers. */
function renderSites(sites: Probe["sites"]): Child[] {
  if (sites.length === 0) return [];
  const downNames = sites.filter((site) => site.unreachableNodeCount === site.nodeCount).map(({ name }) => name);
  const value = createElement("b", "", `${sites.length - downNames.length}/${sites.length}`);
  const label = downNames.length === 0 ? "sites up" : `sites up, not ${downNames.join(", ")}`;
  const figure = createElement("div", `figure ${downNames.length > 0 ? "failure" : ""}`, value, label);
  const lines = sites.map(({ name, nodeCount, unreachableNodeCount, ownedTileCount }) => {
    return `${name}: ${nodeCount - unreachableNodeCount} of ${nodeCount} nodes answer and own ${formatAmount(ownedTileCount, "tile")}`;
  });
  return [Object.assign(figure, { title: lines.join("\n") })];
}

export function renderSummary(state: ClusterState | undefined, age: string): Child[] {
  const renderFigure = (className: string, value: string, label: string) => createElement("div", `figure ${className}`, createElement("b", "", value), label);
  const renderCount = (className: string, count: number, label: string) => renderFigure(count > 0 ? className : "", formatCount(count), label);
  if (state === undefined) return [renderFigure("unknown", "–", "state unknown")];
  const { agreedCount, overlapCount, nodes, tiles, probe } = state;
  const readyCount = nodes.filter((node) => node.condition === NodeCondition.Ready).length;
  const overlapFigures = Number.isNaN(agreedCount)
    ? [renderFigure("unknown", "–", `of ${formatCount(overlapCount)} overlaps; surveying`)]
    : [renderCount("agreed", agreedCount, `of ${formatCount(overlapCount)} overlaps agreed ${age}`), renderCount("unsettled", overlapCount - agreedCount, "unsettled")];
  return [
    ...overlapFigures,
    renderFigure(readyCount < nodes.length ? "failure" : "", `${formatCount(readyCount)}/${formatCount(nodes.length)}`, "nodes ready"),
    ...renderSites(probe.sites),
    renderFigure(probe.redundancy === "Full" ? "" : "unsettled", probe.redundancy, "redundancy"),
    renderCount("failure", tiles.filter((tile) => tile.owner === undefined).length, "without owner"),
    renderCount("moved", tiles.filter((tile) => tile.isMoved).length, "moved"),
    Object.assign(renderCount("", probe.failoverCount, "failovers"), {
      title: `Tiles taken over by the nodes that answered, since each started. Besides these, ${formatAmount(probe.handoverCount, "handover")}.`,
    }),
  ];
}

/** Renders what one state says about the parts of one graph. No agreement of state is older than age, and none of a link older than totalsAge. */
export class Panels {
  constructor(
    private readonly graph: Graph,
    private readonly state: ClusterState | undefined,
    private readonly age: string,
    private readonly totalsAge: string,
  ) {}

  describeSelection(selection: Selection): string {
    return joinParts(this.getBadge(selection)[0], this.describeDetails(selection));
  }

  /** main.ts handles a click on the link. */
  renderEntry(selection: Selection, showsKind = false): HTMLElement {
    const [text, className] = this.getBadge(selection);
    const entry = createElement(
      "a",
      "entry",
      createElement("span", "name", showsKind ? createElement("span", "kind", selection.kind) : "", renderText(getTitle(this.graph, selection))),
      text === "" ? "" : createElement("span", `badge ${className}`, text),
      createElement("small", "", this.describeDetails(selection)),
    );
    entry.href = entry.dataset.key = formatFragment(this.graph, selection);
    return entry;
  }

  renderFailingNodes(): Child[] {
    const nodes = this.state?.nodes.flatMap(({ condition }, index) => (condition === NodeCondition.Ready ? [] : [index]));
    return nodes === undefined ? renderNote("Unknown.") : this.renderEntries("failing nodes", "node", nodes, "Every node answered and is ready.");
  }

  renderFailingTiles(): Child[] {
    const tiles = this.state?.tiles.flatMap(({ condition }, index) => (condition === TileCondition.OnPreferredNode ? [] : [index]));
    return tiles === undefined ? renderNote("Unknown.") : this.renderTiles("failing tiles", tiles, "Every tile is on its preferred node and writable.");
  }

  renderWorstOverlaps(): Child[] {
    const { graph, state } = this;
    if (state === undefined) return renderNote("Unknown.");
    const overlaps = [...state.conditions.keys()].filter((overlap) => state.conditions[overlap] === OverlapCondition.Unsettled || state.residuals[overlap] > 0);
    if (graph.overview !== undefined) {
      const unsettledCount = state.overlapCount - state.agreedCount;
      const emptyText = unsettledCount === 0 ? `Every overlap was agreed ${this.totalsAge}.` : unsettledCount > 0 ? "Zoom in on an unsettled line to list its overlaps." : "Unknown.";
      return this.renderOverlaps("worst overlaps", overlaps, emptyText);
    }
    const missingCount = state.overlapCount - graph.overlapNames.length;
    return this.renderOverlaps("worst overlaps", overlaps, missingCount > 0 ? `No node has reported ${formatAmount(missingCount, "overlap")}.` : `Every overlap was agreed ${this.age}.`);
  }

  renderOwnerChanges(changes: OwnerChange[]): Child[] {
    return renderList("owner changes", changes, "None since this page was opened.", ({ time, from, to, tileTitles }) => {
      const subject = tileTitles.length === 1 ? escapeText(tileTitles[0]) : formatAmount(tileTitles.length, "tile");
      return createElement("p", "", createElement("time", "note", time.toLocaleTimeString("en-GB")), ` ${subject} from ${from} to ${to}`);
    });
  }

  /** Lists the overlaps of a tile or a strip, or the tiles of a node. */
  renderMembers({ kind, index }: Selection): Child[] {
    const { graph, state } = this;
    if (kind === "strip") {
      const { overlaps, privateTile } = graph.strips[index];
      return privateTile === undefined ? this.renderOverlaps("selection", [...overlaps], "") : this.renderTiles("selection", [privateTile], "");
    }
    if (kind === "node") {
      const tiles = [...graph.tiles.keys()].filter((tile) => graph.tiles[tile].nodeIndex === index || state?.tiles[tile].owner === index);
      return this.renderTiles("selection", tiles, "This node owns no tile, and no tile prefers it.");
    }
    const { labels, replicas } = graph.tiles[index];
    const properties = [...Object.entries(labels).filter(([name]) => name !== "name").sort(), ["replicas", replicas.join(", ")]];
    const overlaps = [...graph.overlapNames.keys()].filter((overlap) => graph.endpoints[2 * overlap] === index || graph.endpoints[2 * overlap + 1] === index);
    return [
      createElement("dl", "", ...properties.flatMap(([name, value]) => [createElement("dt", "note", renderText(name)), createElement("dd", "", renderText(value))])),
      ...this.renderOverlaps("selection", overlaps, "No overlap of this tile has been reported."),
    ];
  }

  private renderEntries(listName: string, kind: Selection["kind"], indexes: number[], emptyText: string): Child[] {
    return renderList(listName, indexes, emptyText, (index) => this.renderEntry({ kind, index }));
  }

  /** Orders overlaps as unsettled before agreed, and then by falling residual. */
  private renderOverlaps(listName: string, overlaps: number[], emptyText: string): Child[] {
    const { state } = this;
    if (state !== undefined) overlaps.sort((left, right) => state.conditions[right] - state.conditions[left] || (state.residuals[right] || 0) - (state.residuals[left] || 0));
    return this.renderEntries(listName, "overlap", overlaps, emptyText);
  }

  private renderTiles(listName: string, tiles: number[], emptyText: string): Child[] {
    const { state } = this;
    if (state !== undefined) tiles.sort((left, right) => state.tiles[left].condition - state.tiles[right].condition);
    return this.renderEntries(listName, "tile", tiles, emptyText);
  }

  private getBadge({ kind, index }: Selection): Badge {
    const { state } = this;
    if (kind === "strip") return ["", ""];
    if (state === undefined || (kind === "overlap" && state.conditions[index] === OverlapCondition.Unknown)) return unknownBadge;
    if (kind === "overlap") return state.conditions[index] === OverlapCondition.Agreed ? [`agreed ${this.age}`, "agreed"] : ["unsettled", "unsettled"];
    return kind === "tile" ? tileBadges[state.tiles[index].condition] : nodeBadges[state.nodes[index].condition];
  }

  private describeDetails(selection: Selection): string {
    const { graph, state } = this;
    const { kind, index } = selection;
    if (kind === "strip") {
      const { overlaps, privateTile } = graph.strips[index];
      if (privateTile !== undefined) return `private to ${escapeText(getTitle(graph, { kind: "tile", index: privateTile }))}`;
      return `${describeMissingName(graph, graph.strips[index].name) === undefined ? "" : "at least "}${formatAmount(overlaps.length, "overlap")}`;
    }
    if (kind === "node") {
      const { machine, site } = graph.nodes[index];
      return joinParts(`machine ${machine}`, site !== "" && `site ${site}`, state?.probe.drainStates.get(machine), state?.nodes[index].detail);
    }
    if (kind === "tile") {
      const [{ name, nodeIndex }, { owner, detail } = { owner: undefined, detail: "" }] = [graph.tiles[index], state?.tiles[index]];
      return joinParts(
        getTitle(graph, selection) !== getName(graph, selection) && name,
        owner !== undefined && `owner ${graph.nodes[owner].name} on machine ${graph.nodes[owner].machine}`,
        owner !== nodeIndex && `prefers ${graph.nodes[nodeIndex].name}`,
        detail,
      );
    }
    if (state === undefined || state.conditions[index] === OverlapCondition.Unknown) return "no current survey";
    return joinParts(
      state.conditions[index] !== OverlapCondition.Agreed && formatReason(state.reasons[index]),
      `residual ${Number.isNaN(state.residuals[index]) ? "unknown" : formatNumber(state.residuals[index])}`,
      !Number.isNaN(state.messageRates[index]) && formatNumber(state.messageRates[index], " messages/s"),
    );
  }
}
