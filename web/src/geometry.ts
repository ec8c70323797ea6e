// Screen geometry of tiles and overlaps, shared by drawing and hit testing.

import type { Geometry } from "./model";

/** Maps a position to CSS pixels: position * scale + offset. */
export interface View {
  scale: number;
  offsetX: number;
  offsetY: number;
}

export interface Point {
  x: number;
  y: number;
}

/** A rectangle in the units of positions. */
export interface Bounds {
  left: number;
  top: number;
  right: number;
  bottom: number;
}

/** A quadratic Bézier curve. */
export interface Curve {
  start: Point;
  control: Point;
  end: Point;
}

/** The sideways distance between the control points of parallel overlaps, as a share of their length. */
const parallelSpread = 0.22;
const hitTestSegmentCount = 6;
/** The extent of a single tile, in the units of positions. */
const minExtent = 0.01;

export function locateTile({ positions }: Geometry, view: View, tile: number): Point {
  return { x: positions[2 * tile] * view.scale + view.offsetX, y: positions[2 * tile + 1] * view.scale + view.offsetY };
}

/** The first overlap between two tiles is straight, and the others bend to alternate sides. */
export function locateOverlap(geometry: Geometry, view: View, overlap: number): Curve {
  const first = geometry.endpoints[2 * overlap];
  const second = geometry.endpoints[2 * overlap + 1];
  const start = locateTile(geometry, view, Math.min(first, second));
  const end = locateTile(geometry, view, Math.max(first, second));
  const parallelIndex = geometry.parallelIndexes[overlap];
  const bend = parallelSpread * Math.sqrt(Math.ceil(parallelIndex / 2)) * (parallelIndex % 2 === 0 ? 1 : -1);
  return { start, end, control: { x: (start.x + end.x) / 2 + bend * (end.y - start.y), y: (start.y + end.y) / 2 - bend * (end.x - start.x) } };
}

export function interpolateCurve({ start, control, end }: Curve, t: number): Point {
  const [a, b, c] = [(1 - t) * (1 - t), 2 * t * (1 - t), t * t];
  return { x: a * start.x + b * control.x + c * end.x, y: a * start.y + b * control.y + c * end.y };
}

/** Reports whether the curve's bounding box intersects the rectangle. */
export function isCurveNear({ start, control, end }: Curve, left: number, top: number, right: number, bottom: number): boolean {
  return (
    Math.max(start.x, control.x, end.x) >= left &&
    Math.min(start.x, control.x, end.x) <= right &&
    Math.max(start.y, control.y, end.y) >= top &&
    Math.min(start.y, control.y, end.y) <= bottom
  );
}

/** Reports whether the line between the two tiles of link intersects bounds. */
export function isLinkInBounds(positions: Float32Array, endpoints: Uint32Array, link: number, { left, top, right, bottom }: Bounds): boolean {
  const start = 2 * endpoints[2 * link];
  const end = 2 * endpoints[2 * link + 1];
  const dx = positions[end] - positions[start];
  const dy = positions[end + 1] - positions[start + 1];
  // The separating axes are x, y and the line's normal.
  const offsetX = positions[start] + (dx - left - right) / 2;
  const offsetY = positions[start + 1] + (dy - top - bottom) / 2;
  return (
    2 * Math.abs(offsetX) <= right - left + Math.abs(dx) &&
    2 * Math.abs(offsetY) <= bottom - top + Math.abs(dy) &&
    2 * Math.abs(offsetX * dy - offsetY * dx) <= (right - left) * Math.abs(dy) + (bottom - top) * Math.abs(dx)
  );
}

export function computeBounds({ scale, offsetX, offsetY }: View, width: number, height: number): Bounds {
  return { left: -offsetX / scale, top: -offsetY / scale, right: (width - offsetX) / scale, bottom: (height - offsetY) / scale };
}

export function traceCurve(path: CanvasPath, { start, control, end }: Curve): void {
  path.moveTo(start.x, start.y);
  path.quadraticCurveTo(control.x, control.y, end.x, end.y);
}

function measureSegmentDistance(point: Point, start: Point, end: Point): number {
  const [dx, dy] = [end.x - start.x, end.y - start.y];
  const t = Math.max(0, Math.min(1, ((point.x - start.x) * dx + (point.y - start.y) * dy) / (dx * dx + dy * dy || 1)));
  return Math.hypot(point.x - start.x - t * dx, point.y - start.y - t * dy);
}

function findNearest(count: number, maxDistance: number, measureDistance: (index: number) => number): number | undefined {
  let nearest: number | undefined;
  for (let index = 0; index < count; index++) {
    const distance = measureDistance(index);
    if (distance < maxDistance) [nearest, maxDistance] = [index, distance];
  }
  return nearest;
}

export function findTile(geometry: Geometry, view: View, point: Point, radius: number): number | undefined {
  return findNearest(geometry.positions.length / 2, radius, (tile) => {
    const { x, y } = locateTile(geometry, view, tile);
    return Math.hypot(x - point.x, y - point.y);
  });
}

export function findOverlap(geometry: Geometry, view: View, point: Point, radius: number): number | undefined {
  return findNearest(geometry.parallelIndexes.length, radius, (overlap) => {
    const curve = locateOverlap(geometry, view, overlap);
    let distance = Infinity;
    if (!isCurveNear(curve, point.x - radius, point.y - radius, point.x + radius, point.y + radius)) return distance;
    for (let segment = 0; segment < hitTestSegmentCount; segment++) {
      const [start, end] = [segment, segment + 1].map((step) => interpolateCurve(curve, step / hitTestSegmentCount));
      distance = Math.min(distance, measureSegmentDistance(point, start, end));
    }
    return distance;
  });
}

/** Returns the distance, in the units of positions, from tile to the rank-th nearest tile at another position. */
export function measureNeighbourDistance({ positions }: Geometry, tile: number, rank: number): number {
  const measureDistance = (_: unknown, other: number) => Math.hypot(positions[2 * other] - positions[2 * tile], positions[2 * other + 1] - positions[2 * tile + 1]);
  const distances = Float32Array.from({ length: positions.length / 2 }, measureDistance).filter((distance) => distance > 0);
  return distances.sort()[Math.min(rank, distances.length) - 1] ?? Infinity;
}

/** Returns the view that shows the given tiles in the middle of width by height pixels, padding apart from the edges. */
export function fitView({ positions }: Geometry, tiles: number[], width: number, height: number, padding: number): View {
  const [left, right, top, bottom] = [0, 1].flatMap((axis) => {
    const coordinates = tiles.map((tile) => positions[2 * tile + axis]);
    return [Math.min(...coordinates), Math.max(...coordinates)];
  });
  const scale = Math.max(1e-3, Math.min((width - 2 * padding) / (right - left || minExtent), (height - 2 * padding) / (bottom - top || minExtent)));
  return { scale, offsetX: (width - scale * (left + right)) / 2, offsetY: (height - scale * (top + bottom)) / 2 };
}
