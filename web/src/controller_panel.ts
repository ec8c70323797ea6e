// What the controller does and waits for.

import type { ControllerActivity, ControllerStatus } from "./api";
import { createElement, findElement, updateChildren, type Child } from "./dom";
import { formatAmount, formatCount } from "./format";
import { TileCondition, type Probe, type TileReport } from "./model";

/** The CSS classes of the kinds of activity that make no progress. */
const waitingClasses: Record<string, string> = { wait: "unsettled", blocked: "failure", memory: "unsettled" };

const renderBadge = (text: string, className: string) => createElement("span", `badge ${className}`, text);

type Activity = Pick<ControllerActivity, "kind" | "detail" | "tileCount">;

export class ControllerPanel {
  private probe?: Probe;
  /** By detail, the greatest tile count that each current activity has had. Its progress is relative to that. */
  private peakTileCounts = new Map<string, number>();

  /** probe is undefined while the page is stale. */
  setState(probe: Probe | undefined, tiles: TileReport[]): void {
    if (probe === this.probe) return;
    this.probe = probe;
    const children = probe?.controller === undefined ? [createElement("p", "note", "Unknown.")] : this.renderStatus(probe.controller, probe, tiles);
    updateChildren(findElement("controller"), children);
  }

  private renderStatus(controller: ControllerStatus, { lowestRevision, lowestGeneration, drainStates }: Probe, tiles: TileReport[]): Child[] {
    const { node, generation, revision, pendingDrains, moveCount, replicas, unhealthyNodes } = controller;
    const listMachines = (drainState: string) => [...drainStates.keys()].filter((machine) => drainStates.get(machine) === drainState);
    const renderMachines = (label: string, machines: string[]) => (machines.length === 0 ? "" : createElement("p", "", `${label}: ${machines.join(", ")}`));
    const drains = listMachines("draining").map((machine) => ({ kind: "drain", detail: `machine ${machine} cannot stop yet`, tileCount: pendingDrains[machine] }));
    const activities = [...drains, ...controller.activities];
    this.peakTileCounts = new Map(activities.map(({ detail, tileCount }) => [detail, Math.max(tileCount, this.peakTileCounts.get(detail) ?? 0)]));
    const heading =
      node === ""
        ? [renderBadge("none", "failure"), ` It needs two of ${replicas.join(", ")}. Nothing is repaired, moved or applied. ${describeAvailability(tiles)}`]
        : [renderBadge(activities.length === 0 ? "idle" : "active", ""), ` on ${node} · ${formatAmount(Number(moveCount), "move")} so far`];
    const lag = lowestRevision < revision ? `; some nodes still have generation ${lowestGeneration}, revision ${lowestRevision}` : "";
    return [
      createElement("p", "", ...heading),
      createElement("p", "note", `Generation ${generation}, revision ${revision}${lag}`),
      renderMachines("Drained", listMachines("drained")),
      renderMachines("Drain unconfirmed", listMachines("drain unconfirmed")),
      ...Object.keys(unhealthyNodes).sort().map((name) => createElement("p", "", renderBadge("unhealthy", "failure"), ` ${name}: ${unhealthyNodes[name].replaceAll("_", " ")}`)),
      ...activities.map((activity) => this.renderActivity(activity)),
    ];
  }

  private renderActivity({ kind, detail, tileCount }: Activity): HTMLElement {
    const element = createElement("div", "activity", renderBadge(kind, waitingClasses[kind] ?? "moved"), ` ${detail}`);
    if (tileCount === 0) return element;
    const peak = this.peakTileCounts.get(detail)!;
    if (kind in waitingClasses) element.append(createElement("small", "", formatAmount(tileCount, "tile")));
    else element.append(createElement("small", "", Object.assign(createElement("progress", ""), { max: peak, value: peak - tileCount }), `${formatCount(tileCount)} of ${formatAmount(peak, "tile")} left`));
    return element;
  }
}

function describeAvailability(tiles: TileReport[]): string {
  const writableCount = tiles.filter(({ condition }) => condition !== TileCondition.Ownerless && condition !== TileCondition.ReadOnly).length;
  return `${formatCount(writableCount)} of ${formatAmount(tiles.length, "tile")} can be written.`;
}
