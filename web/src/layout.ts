// Positions of tiles: projected from their locations, or computed from the overlaps if they have none.

import { forceLink, forceManyBody, forceSimulation, type SimulationNodeDatum } from "d3-force";

/** The distance between neighbours, in the units for which d3-force's defaults are tuned. */
const tileSpacing = 30;
/** The start positions are already untangled, so few iterations suffice; 2,000 tiles take about a second. */
const maxIterationCount = 80;
/** More tiles get fewer iterations, so that they take no longer. */
const maxTileIterationCount = 2000 * maxIterationCount;
const goldenAngle = Math.PI * (3 - Math.sqrt(5));

/** Returns x and y of each tile. A location is longitude and latitude, or empty. */
export function computePositions(locations: number[][], endpoints: Uint32Array): Float32Array {
  const points = projectLocations(locations);
  if (points.some((point) => point.x === undefined)) {
    const neighbours = locations.map(() => new Set<number>());
    for (let index = 0; index < endpoints.length; index += 2) {
      neighbours[endpoints[index]].add(endpoints[index + 1]);
      neighbours[endpoints[index + 1]].add(endpoints[index]);
    }
    positionNearLocatedTiles(points, neighbours);
    positionOnGrid(points, neighbours);
    const links = neighbours.flatMap((targets, source) => [...targets].filter((target) => target > source).map((target) => ({ source, target })));
    forceSimulation(points)
      .force("link", forceLink(links).distance(tileSpacing))
      .force("repulsion", forceManyBody().distanceMax(4 * tileSpacing))
      .stop()
      .tick(Math.min(maxIterationCount, Math.floor(maxTileIterationCount / points.length)));
  }
  return Float32Array.from(points.flatMap((point) => [point.x ?? 0, point.y ?? 0]));
}

/** Uses an equirectangular projection about the first location, which is accurate at the size of a city. */
function projectLocations(locations: number[][]): SimulationNodeDatum[] {
  const located = locations.filter((location) => location.length === 2);
  const [originLongitude, originLatitude] = located[0] ?? [0, 0];
  const project = ([longitude, latitude]: number[]) => [
    (((longitude - originLongitude + 540) % 360) - 180) * Math.cos((originLatitude * Math.PI) / 180),
    originLatitude - latitude,
  ];
  const radius = located.reduce((maximum, location) => Math.max(maximum, Math.hypot(...project(location))), 0);
  const scale = radius > 0 ? (tileSpacing * Math.sqrt(located.length)) / radius : 1;
  return locations.map((location) => {
    if (location.length !== 2) return {};
    const [x, y] = project(location).map((coordinate) => coordinate * scale);
    return { x, y, fx: x, fy: y };
  });
}

/** Positions each tile that is connected to a located one next to its parent in a breadth-first search. */
function positionNearLocatedTiles(points: SimulationNodeDatum[], neighbours: Set<number>[]): void {
  const queue = [...points.keys()].filter((tile) => points[tile].x !== undefined);
  for (const parent of queue) {
    const { x = 0, y = 0 } = points[parent];
    for (const tile of neighbours[parent]) {
      if (points[tile].x !== undefined) continue;
      points[tile] = { x: x + tileSpacing * Math.cos(tile * goldenAngle), y: y + tileSpacing * Math.sin(tile * goldenAngle) };
      queue.push(tile);
    }
  }
}

/** Positions the remaining tiles in depth-first order on rows of alternating direction, so a corridor never crosses itself. */
function positionOnGrid(points: SimulationNodeDatum[], neighbours: Set<number>[]): void {
  const stack = [...points.keys()].filter((tile) => points[tile].x === undefined);
  stack.sort((left, right) => neighbours[right].size - neighbours[left].size);
  const columnCount = Math.ceil(Math.sqrt(3 * stack.length));
  const top = points.reduce((maximum, point) => Math.max(maximum, point.y ?? 0), 0) + 2 * tileSpacing;
  let positionedCount = 0;
  for (let tile = stack.pop(); tile !== undefined; tile = stack.pop()) {
    if (points[tile].x !== undefined) continue;
    const row = Math.floor(positionedCount / columnCount);
    const column = positionedCount++ % columnCount;
    points[tile] = { x: tileSpacing * (row % 2 === 0 ? column : columnCount - 1 - column), y: top + 2 * tileSpacing * row };
    stack.push(...neighbours[tile]);
  }
}
