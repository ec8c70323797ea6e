// Pairs the cells of the two sides of an overlap.

import type { Cell, Conflict, Value } from "./api";

export interface Row {
  /** A cell of either side, for the strip, field and key. */
  identity: Cell;
  /** undefined where a side lacks the key or could not be read. */
  cells: (Cell | undefined)[];
  /** Both sides were read, and their siblings differ. */
  differs: boolean;
  hasConflict: boolean;
}

export function formatValue(value: Value | undefined): string {
  return Object.is(value?.kind.value, -0) ? "-0" : String(value?.kind.value ?? "deleted");
}

/** Tile coordinates differ by design, so the sides are compared in the overlap's coordinates. */
function encodeSiblings(cell: Cell | undefined): string {
  const siblings: (Cell | Conflict)[] = cell === undefined ? [] : [cell, ...cell.conflicts];
  return JSON.stringify(siblings.map(({ version, deleted, expired, overlapValue }) => [`${version?.timestamp}`, version?.origin, deleted, expired, formatValue(overlapValue)]));
}

/** A side is undefined if it could not be read. No row differs unless isComparable. Differences come first, then conflicts, and deleted keys last. */
export function compareSides(sides: (Cell[] | undefined)[], isComparable = true): Row[] {
  const rows = new Map<string, Row>();
  sides.forEach((cells, side) => {
    for (const cell of cells ?? []) {
      const key = JSON.stringify([cell.strip, cell.field, cell.key]);
      const row = rows.get(key) ?? { identity: cell, cells: [undefined, undefined], differs: false, hasConflict: false };
      row.cells[side] = cell;
      row.hasConflict ||= cell.conflicts.length > 0 && !cell.withinTolerance;
      rows.set(key, row);
    }
  });
  if (isComparable && !sides.includes(undefined)) for (const row of rows.values()) row.differs = encodeSiblings(row.cells[0]) !== encodeSiblings(row.cells[1]);
  const computeRank = (row: Row) => (row.differs ? 0 : row.hasConflict ? 1 : row.identity.deleted ? 3 : 2);
  return [...rows].sort(([leftKey, left], [rightKey, right]) => computeRank(left) - computeRank(right) || (leftKey < rightKey ? -1 : 1)).map(([, row]) => row);
}
