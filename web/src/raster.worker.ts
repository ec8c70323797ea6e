// Draws the overlaps and tiles into a bitmap. At 40,000 overlaps that takes many frames, so it runs
// here while the page moves and scales the previous bitmap.

import { computeBounds, isCurveNear, isLinkInBounds, locateOverlap, locateTile, traceCurve, type Curve, type View } from "./geometry";
import { OverlapCondition, ReadingLevel, TileCondition, type Geometry, type ReadingMarks, type Survey } from "./model";
import { colours, getOverlapColour } from "./palette";

export interface RasterRequest extends Pick<Survey, "conditions" | "residuals" | "messageRates"> {
  geometry: Geometry;
  /** Empty for a tile that the overlay labels. */
  tileNames: string[];
  /** A TileCondition for each tile; undefined if unknown. */
  tileConditions: Uint8Array | undefined;
  /** Set in a large cluster, whose unknown overlaps are not drawn. */
  links: { endpoints: Uint32Array; conditions: Uint8Array } | undefined;
  /** Unless undefined, the overlaps show their readings in place of their agreement. */
  readings: ReadingMarks | undefined;
  view: View;
  width: number;
  height: number;
  pixelRatio: number;
}

/** With more tiles than this in view, labels would hide the map. */
const maxLabelCount = 120;
/** With more tiles than this in view, only those that are not on their preferred node get a marker. */
const maxReadyMarkerCount = 1200;
/** Line width grows with each power of four of the message rate, up to this many steps. */
const maxRateLevel = 4;

type Context = OffscreenCanvasRenderingContext2D;

/** A stroke costs less than its lines one by one, but grows faster than their number. */
const linksPerStroke = 64;

/** Draws the links for which values holds value, in the context's style. */
function drawLinks(context: Context, { geometry, links, view, width, height }: RasterRequest, values: Uint8Array, value: number): void {
  const bounds = computeBounds(view, width, height);
  let lineCount = 0;
  context.beginPath();
  for (let link = 0; link < values.length; link++) {
    if (values[link] !== value || !isLinkInBounds(geometry.positions, links!.endpoints, link, bounds)) continue;
    const start = locateTile(geometry, view, links!.endpoints[2 * link]);
    const end = locateTile(geometry, view, links!.endpoints[2 * link + 1]);
    context.moveTo(start.x, start.y);
    context.lineTo(end.x, end.y);
    lineCount++;
    if (lineCount % linksPerStroke !== 0) continue;
    context.stroke();
    context.beginPath();
  }
  context.stroke();
}

function drawLinkConditions(context: Context, request: RasterRequest, conditions: Uint8Array): void {
  for (const condition of [OverlapCondition.Agreed, OverlapCondition.Unknown, OverlapCondition.Unsettled]) {
    const globalAlpha = condition === OverlapCondition.Unsettled ? 0.95 : 0.45;
    Object.assign(context, { strokeStyle: getOverlapColour(condition, NaN), globalAlpha, lineWidth: 1 / request.pixelRatio });
    drawLinks(context, request, conditions, condition);
  }
}

function drawOverlaps(context: Context, request: RasterRequest): void {
  const layers: { overlap: number; curve: Curve }[][] = [[], [], []];
  for (let overlap = 0; overlap < request.conditions.length; overlap++) {
    if (request.links !== undefined && request.conditions[overlap] === OverlapCondition.Unknown) continue;
    const curve = locateOverlap(request.geometry, request.view, overlap);
    if (isCurveNear(curve, 0, 0, request.width, request.height)) layers[request.conditions[overlap]].push({ overlap, curve });
  }
  // Lines get thinner and fainter as more are in view, and agreed ones lie under the others.
  const sparseness = Math.min(1, Math.max(0.2, 20 / Math.sqrt(layers.flat().length)));
  for (const condition of [OverlapCondition.Agreed, OverlapCondition.Unknown, OverlapCondition.Unsettled]) {
    for (const { overlap, curve } of layers[condition]) {
      const rateLevel = Math.min(maxRateLevel, Math.log2(1 + (request.messageRates[overlap] || 0)) / 2);
      const isAgreed = condition === OverlapCondition.Agreed;
      context.setLineDash(condition === OverlapCondition.Unknown || (!isAgreed && Number.isNaN(request.residuals[overlap])) ? [4, 5] : []);
      context.strokeStyle = getOverlapColour(condition, request.residuals[overlap]);
      // The first overlap of a pair of tiles is stronger, so that a lone corridor stays visible.
      const restingAlpha = request.geometry.parallelIndexes[overlap] === 0 ? 0.5 : 0.5 * sparseness;
      context.globalAlpha = isAgreed ? Math.min(1, restingAlpha + 0.14 * rateLevel) : 0.95;
      context.lineWidth = Math.max(1 / request.pixelRatio, sparseness * (1.5 + 0.5 * rateLevel)) + (condition === OverlapCondition.Unsettled ? 1.5 : 0);
      context.beginPath();
      traceCurve(context, curve);
      context.stroke();
    }
  }
  context.setLineDash([]);
  context.globalAlpha = 1;
}

/** The colour, opacity and width of each ReadingLevel. None is green, which means agreed. */
const readingStyles = [[colours.label, 0.2, 1], [colours.accent, 0.55, 1.2], [colours.warning, 0.95, 2.2], [colours.failure, 0.95, 3.2]] as const;

function drawReadingLevels(context: Context, request: RasterRequest, { levels, linkLevels }: ReadingMarks): void {
  for (const [level, [strokeStyle, globalAlpha, lineWidth]] of readingStyles.entries()) {
    Object.assign(context, { strokeStyle, globalAlpha, lineWidth });
    drawLinks(context, request, linkLevels, level);
    for (let overlap = 0; overlap < levels.length; overlap++) {
      // Parallel overlaps without a finding would cover those with one.
      if (levels[overlap] !== level || (level === ReadingLevel.Unlisted && request.geometry.parallelIndexes[overlap] > 0)) continue;
      const curve = locateOverlap(request.geometry, request.view, overlap);
      if (!isCurveNear(curve, 0, 0, request.width, request.height)) continue;
      context.beginPath();
      traceCurve(context, curve);
      context.stroke();
    }
  }
  context.globalAlpha = 1;
}

function drawBiases(context: Context, request: RasterRequest, { tiles }: ReadingMarks): void {
  Object.assign(context, { font: "600 13px system-ui, sans-serif", textAlign: "center", lineJoin: "round", fillStyle: colours.text });
  for (const [rank, { index, label }] of tiles.entries()) {
    const { x, y } = locateTile(request.geometry, request.view, index);
    Object.assign(context, label === undefined ? { strokeStyle: colours.unknown, lineWidth: 1.5 } : { strokeStyle: colours.text, lineWidth: 2.5 });
    context.setLineDash(label === undefined ? [3, 3] : []);
    context.beginPath();
    context.arc(x, y, 10, 0, 2 * Math.PI);
    context.stroke();
    if (label === undefined || rank >= maxLabelCount) continue;
    Object.assign(context, { strokeStyle: colours.background, lineWidth: 5 });
    context.strokeText(label, x, y + 26);
    context.fillText(label, x, y + 26);
  }
}

function drawTiles(context: Context, request: RasterRequest): void {
  const visibleTiles = request.tileNames
    .map((name, tile) => ({ name, condition: request.tileConditions?.[tile], ...locateTile(request.geometry, request.view, tile) }))
    .filter(({ x, y }) => x >= 0 && x <= request.width && y >= 0 && y <= request.height);
  const radius = Math.min(5.5, Math.max(1.3, 45 / Math.sqrt(visibleTiles.length)));
  for (const { x, y, condition } of visibleTiles) {
    if (condition === TileCondition.OnPreferredNode && visibleTiles.length > maxReadyMarkerCount) continue;
    context.beginPath();
    context.lineWidth = Math.max(1, radius / 2.5);
    context.fillStyle = colours.background;
    if (condition === TileCondition.Ownerless) {
      const arm = radius + 1;
      context.strokeStyle = colours.failure;
      for (const direction of [-1, 1]) {
        context.moveTo(x - arm, y - direction * arm);
        context.lineTo(x + arm, y + direction * arm);
      }
    } else if (condition === TileCondition.Moved) {
      const arm = radius + 1.5;
      context.fillStyle = colours.accent;
      context.strokeStyle = colours.background;
      for (const [dx, dy] of [[0, -arm], [arm, 0], [0, arm], [-arm, 0]]) context.lineTo(x + dx, y + dy);
      context.closePath();
      context.stroke();
      context.fill();
      continue;
    } else if (condition === TileCondition.OnPreferredNode || condition === undefined) {
      context.strokeStyle = condition === undefined ? colours.unknown : radius > 3 ? colours.text : colours.label;
      context.arc(x, y, radius, 0, 2 * Math.PI);
    } else {
      context.strokeStyle = context.fillStyle = colours.warning;
      context.rect(x - radius, y - radius, 2 * radius, 2 * radius);
    }
    context.fill();
    context.stroke();
  }
  if (visibleTiles.length <= maxLabelCount) drawLabels(context, visibleTiles.filter(({ name }) => name !== ""), radius);
}

/** Skips a label that would cover an earlier one. */
function drawLabels(context: Context, tiles: { name: string; x: number; y: number }[], radius: number): void {
  const lineHeight = 13;
  const drawn: { x: number; y: number; width: number }[] = [];
  context.font = "11px system-ui, sans-serif";
  context.textAlign = "center";
  context.lineJoin = "round";
  context.lineWidth = 4;
  context.strokeStyle = colours.background;
  context.fillStyle = colours.label;
  for (const { name, x, y } of tiles) {
    const width = context.measureText(name).width + 4;
    if (drawn.some((label) => Math.abs(label.y - y) < lineHeight && Math.abs(label.x - x) < (label.width + width) / 2)) continue;
    drawn.push({ x, y, width });
    context.strokeText(name, x, y - radius - 6);
    context.fillText(name, x, y - radius - 6);
  }
}

onmessage = ({ data: request }: MessageEvent<RasterRequest>) => {
  const canvas = new OffscreenCanvas(Math.ceil(request.width * request.pixelRatio), Math.ceil(request.height * request.pixelRatio));
  // willReadFrequently selects the software rasteriser, which keeps this work on this thread and
  // out of the GPU process, where it would delay the page's frames.
  const context = canvas.getContext("2d", { willReadFrequently: true })!;
  context.scale(request.pixelRatio, request.pixelRatio);
  if (request.readings === undefined && request.links !== undefined) drawLinkConditions(context, request, request.links.conditions);
  if (request.readings === undefined) drawOverlaps(context, request);
  else drawReadingLevels(context, request, request.readings);
  drawTiles(context, request);
  if (request.readings !== undefined) drawBiases(context, request, request.readings);
  const bitmap = canvas.transferToImageBitmap();
  postMessage(bitmap, { transfer: [bitmap] });
};
