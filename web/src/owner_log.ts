// The changes of owner that the page has seen. One that is undone between two probes is missed.

import type { ClusterState, Graph } from "./model";
import { getTitle } from "./selection";

/** Older changes are dropped, which bounds the memory of a page that stays open. */
const maxChangeCount = 400;

export interface OwnerChange {
  time: Date;
  /** Node names, which unlike indexes remain valid in the next generation. */
  from: string;
  to: string;
  tileTitles: string[];
}

export class OwnerLog {
  /** Newest first. */
  changes: OwnerChange[] = [];
  /** The last known owner of each tile, by name. */
  private owners = new Map<string, string | undefined>();

  addState(graph: Graph, { tiles }: ClusterState): void {
    const changes = new Map<string, OwnerChange>();
    const previousOwners = this.owners;
    this.owners = new Map();
    tiles.forEach(({ owner }, index) => {
      const { name } = graph.tiles[index];
      const [from, to] = [previousOwners.get(name), owner === undefined ? undefined : graph.nodes[owner].name];
      this.owners.set(name, to ?? from);
      if (from === undefined || to === undefined || from === to) return;
      const key = `${from} ${to}`;
      if (!changes.has(key)) changes.set(key, { time: new Date(), from, to, tileTitles: [] });
      changes.get(key)!.tileTitles.push(getTitle(graph, { kind: "tile", index }));
    });
    this.changes = [...changes.values(), ...this.changes].slice(0, maxChangeCount);
  }
}
