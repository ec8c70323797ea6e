// What the controller does and waits for.

import { createElement, findElement, updateChildren, type Child } from "./dom";
import { formatAmount, formatCount } from "./format";
import type { ControllerActivity, ControllerStatus } from "./api";
import type { Probe } from "./model";

/** The CSS classes of the kinds of activity that make no progress. */
const waitingClasses: Record<string, string> = { wait: "unsettled", blocked: "failure" };

const renderBadge = (text: string, className: string) => createElement("span", `badge ${className}`, text);

export class ControllerPanel {
  private probe?: Probe;
  /** By detail, the greatest tile count that each current activity has had. Its progress is relative to that. */
  private peakTileCounts = new Map<string, number>();

  /** probe is undefined while the page is stale. */
  setProbe(probe: Probe | undefined): void {
    if (probe === this.probe) return;
    this.probe = probe;
    const children = probe?.controller === undefined ? [createElement("p", "note", "Unknown.")] : this.renderStatus(probe.controller, probe);
    updateChildren(findElement("controller"), children);
  }

  private renderStatus(controller: ControllerStatus, { lowestRevision, lowestGeneration }: Probe): Child[] {
    const { node, generation, revision, activities, drainedMachines, moveCount, replicas } = controller;
    this.peakTileCounts = new Map(activities.map(({ detail, tileCount }) => [detail, Math.max(tileCount, this.peakTileCounts.get(detail) ?? 0)]));
    const heading =
      node === ""
        ? [renderBadge("none", "failure"), ` It needs two of ${replicas.join(", ")}. Tiles are still served and fail over, but nothing is repaired, moved or applied.`]
        : [renderBadge(activities.length === 0 ? "idle" : "active", ""), ` on ${node} · ${formatAmount(Number(moveCount), "move")} so far`];
    const lag = lowestRevision < revision ? `; some nodes still have generation ${lowestGeneration}, revision ${lowestRevision}` : "";
    return [
      createElement("p", "", ...heading),
      createElement("p", "note", `Generation ${generation}, revision ${revision}${lag}`),
      drainedMachines.length === 0 ? "" : createElement("p", "", `Drained: ${drainedMachines.join(", ")}`),
      ...activities.map((activity) => this.renderActivity(activity)),
    ];
  }

  private renderActivity({ kind, detail, tileCount }: ControllerActivity): HTMLElement {
    const element = createElement("div", "activity", renderBadge(kind, waitingClasses[kind] ?? "moved"), ` ${detail}`);
    if (tileCount === 0) return element;
    const peak = this.peakTileCounts.get(detail)!;
    if (kind in waitingClasses) element.append(createElement("small", "", formatAmount(tileCount, "tile")));
    else element.append(createElement("small", "", Object.assign(createElement("progress", ""), { max: peak, value: peak - tileCount }), `${formatCount(tileCount)} of ${formatAmount(peak, "tile")} left`));
    return element;
  }
}
