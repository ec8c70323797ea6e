// The changes of owner that the page has seen. One that is undone between two probes is missed.

import type { ClusterState } from "./model";

/** Older changes are dropped, which bounds the memory of a page that stays open. */
const maxChangeCount = 400;

export interface OwnerChange {
  time: Date;
  /** Node indexes. */
  from: number;
  to: number;
  tiles: number[];
}

export class OwnerLog {
  /** Newest first. */
  changes: OwnerChange[] = [];
  /** The last known owner of each tile. */
  private readonly owners: (number | undefined)[] = [];

  addState({ tiles }: ClusterState): void {
    const changes = new Map<string, OwnerChange>();
    tiles.forEach(({ owner: to }, tile) => {
      const from = this.owners[tile];
      this.owners[tile] = to ?? from;
      if (from === undefined || to === undefined || from === to) return;
      const key = `${from} ${to}`;
      if (!changes.has(key)) changes.set(key, { time: new Date(), from, to, tiles: [] });
      changes.get(key)!.tiles.push(tile);
    });
    this.changes = [...changes.values(), ...this.changes].slice(0, maxChangeCount);
  }
}
