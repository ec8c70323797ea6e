// The interactive map: a bitmap from the raster worker, under an overlay with the selection and the
// animation of gossip.

import { findElement } from "./dom";
import { computeBounds, findOverlap, findTile, fitView, interpolateCurve, locateOverlap, locateTile, measureNeighbourDistance, traceCurve, type Bounds, type Point, type View } from "./geometry";
import { OverlapCondition, type ClusterState, type Graph, type ReadingMarks } from "./model";
import { colours, getOverlapColour } from "./palette";
import type { RasterRequest } from "./raster.worker";
import { getTitle, listTiles, type Selection } from "./selection";
import { escapeText } from "./text";

/** Only the busiest overlaps are animated, which bounds the cost of a frame. */
const maxPulseCount = 250;
/** Each survey exchanges a few messages on an overlap itself; those are not worth animating. */
const minPulseMessageRate = 7;
const mouseHitRadius = 7;
const touchHitRadius = 16;
const clickTolerance = 6;
/** A selection is zoomed until the neighbour of this rank lies labelSpacing pixels away, which leaves room for their labels. */
const labelledNeighbourRank = 4;
const labelSpacing = 100;
/** A selection of more tiles than this is marked and not labelled. */
const maxSelectionLabelCount = 2;
const maxZoomFactor = 2000;
const keyboardPanPixels = 60;

export class MapView {
  private readonly container = findElement("map");
  private readonly base = findElement<HTMLCanvasElement>("map-base");
  private readonly overlay = findElement<HTMLCanvasElement>("map-overlay");
  private readonly tooltip = findElement("map-tooltip");
  private readonly worker = new Worker("raster.worker.js", { type: "module" });
  private readonly reducedMotion = matchMedia("(prefers-reduced-motion: reduce)");

  private graph?: Graph;
  /** undefined while the page is stale: every overlap is then drawn as unknown. */
  private state?: ClusterState;
  private readings?: ReadingMarks;
  private selection?: Selection;
  private selectedTiles: number[] = [];
  private tileTitles: string[] = [];
  private hovered?: Selection;
  private hoverPoint?: Point;
  private pulses: number[] = [];
  private size = { width: 0, height: 0 };
  private view: View = { scale: 1, offsetX: 0, offsetY: 0 };
  private fittedScale = 1;
  private isFitted = true;
  /** The view of the bitmap that is shown, and of the one that the worker is drawing. */
  private bitmapView = this.view;
  private pendingView?: View;
  private needsRaster = false;
  private isFrameRequested = false;

  constructor(
    private readonly onSelect: (selection: Selection | undefined) => void,
    private readonly describeSelection: (selection: Selection) => string,
  ) {
    this.worker.onmessage = ({ data: bitmap }: MessageEvent<ImageBitmap>) => this.showBitmap(bitmap);
    new ResizeObserver(() => this.resizeCanvas()).observe(this.container);
    this.listenToPointer();
    this.listenToKeyboard();
    findElement("zoom-in").onclick = () => this.zoomAtCentre(1.6);
    findElement("zoom-out").onclick = () => this.zoomAtCentre(1 / 1.6);
    findElement("zoom-fit").onclick = () => this.fitAll();
  }

  setData(graph: Graph, state: ClusterState | undefined, readings?: ReadingMarks): void {
    const hasNewGraph = graph !== this.graph;
    [this.graph, this.state, this.readings] = [graph, state, readings];
    const rates = state === undefined || readings !== undefined ? new Float32Array() : state.messageRates;
    this.pulses = [...rates.keys()]
      .filter((overlap) => rates[overlap] >= minPulseMessageRate)
      .sort((left, right) => rates[right] - rates[left])
      .slice(0, maxPulseCount);
    if (hasNewGraph && this.isFitted) this.fitAll();
    else this.setView(this.view, this.isFitted);
    this.refreshTooltip();
  }

  getBounds(): Bounds {
    return computeBounds(this.view, this.size.width, this.size.height);
  }

  refreshTooltip(): void {
    this.setHover(this.hoverPoint);
  }

  /** Removes the picture of the previous cluster or generation. */
  replaceGraph(graph: Graph, keepsView: boolean): void {
    this.base.getContext("bitmaprenderer")!.transferFromImageBitmap(null);
    this.tileTitles = graph.tiles.map((_, index) => escapeText(getTitle(graph, { kind: "tile", index })));
    [this.selection, this.selectedTiles] = [undefined, []];
    this.isFitted ||= !keepsView;
    this.setData(graph, undefined);
  }

  setSelection(selection: Selection | undefined, revealsSelection: boolean): void {
    [this.selection, this.selectedTiles] = [selection, selection === undefined ? [] : listTiles(this.graph!, selection)];
    if (revealsSelection && this.selectedTiles.length > 0) this.revealTiles(this.graph!, this.selectedTiles);
    else this.setView(this.view, this.isFitted);
  }

  /** Moves tiles to the centre and zooms in until labels are legible. It never zooms out. */
  private revealTiles(graph: Graph, tiles: number[]): void {
    const { width, height } = this.size;
    const fitTiles = (subset: number[]) => fitView(graph, subset, width, height, Math.min(width, height) / 5);
    const legibleScale = labelSpacing / measureNeighbourDistance(graph, tiles[0], labelledNeighbourRank);
    const fitted = fitTiles(tiles);
    const scale = Math.max(this.view.scale, Math.min(legibleScale, fitted.scale));
    if (this.isFitted && scale === this.view.scale) return this.fitAll();
    this.view = scale <= fitted.scale ? fitted : fitTiles([tiles[0]]);
    this.zoomAtCentre(scale / this.view.scale);
  }

  private fitAll(): void {
    if (this.graph === undefined) return;
    const view = fitView(this.graph, [...this.graph.tiles.keys()], this.size.width, this.size.height, 64);
    this.fittedScale = view.scale;
    this.setView(view, true);
  }

  private zoomAtCentre(factor: number): void {
    this.zoomAt({ x: this.size.width / 2, y: this.size.height / 2 }, factor);
  }

  private zoomAt({ x, y }: Point, factor: number): void {
    const scale = Math.max(this.fittedScale / 2, Math.min(this.fittedScale * maxZoomFactor, this.view.scale * factor));
    const ratio = scale / this.view.scale;
    this.setView({ scale, offsetX: x - (x - this.view.offsetX) * ratio, offsetY: y - (y - this.view.offsetY) * ratio });
  }

  private panBy(dx: number, dy: number): void {
    this.setView({ scale: this.view.scale, offsetX: this.view.offsetX + dx, offsetY: this.view.offsetY + dy });
  }

  private setView(view: View, isFitted = false): void {
    [this.view, this.isFitted] = [view, isFitted];
    this.requestRaster();
    this.requestFrame();
  }

  private resizeCanvas(): void {
    const previous = this.size;
    this.size = { width: this.container.clientWidth, height: this.container.clientHeight };
    this.overlay.width = this.size.width * devicePixelRatio;
    this.overlay.height = this.size.height * devicePixelRatio;
    if (this.isFitted) this.fitAll();
    else this.panBy((this.size.width - previous.width) / 2, (this.size.height - previous.height) / 2);
  }

  /** At most one request is in flight; changes meanwhile are merged into the next. */
  private requestRaster(): void {
    const { graph, state } = this;
    this.needsRaster = true;
    if (graph === undefined || this.pendingView !== undefined || this.size.width * this.size.height === 0) return;
    [this.pendingView, this.needsRaster] = [this.view, false];
    const zeros = new Float32Array(graph.overlapNames.length);
    this.worker.postMessage({
      geometry: { positions: graph.positions, endpoints: graph.endpoints, parallelIndexes: graph.parallelIndexes },
      tileNames: this.tileTitles.map((title, tile) => (this.labelledTiles.includes(tile) ? "" : title)),
      tileConditions: state && Uint8Array.from(state.tiles, (tile) => tile.condition),
      conditions: state?.conditions ?? new Uint8Array(zeros.length).fill(OverlapCondition.Unknown),
      residuals: state?.residuals ?? zeros,
      messageRates: state?.messageRates ?? zeros,
      links: graph.overview && { endpoints: graph.overview.endpoints, conditions: state?.linkConditions ?? new Uint8Array(graph.overview.overlapCounts.length) },
      readings: this.readings,
      view: this.view,
      pixelRatio: devicePixelRatio,
      ...this.size,
    } satisfies RasterRequest);
  }

  private showBitmap(bitmap: ImageBitmap): void {
    [this.bitmapView, this.pendingView] = [this.pendingView ?? this.view, undefined];
    this.base.style.width = `${bitmap.width / devicePixelRatio}px`;
    [this.base.width, this.base.height] = [bitmap.width, bitmap.height];
    this.base.getContext("bitmaprenderer")!.transferFromImageBitmap(bitmap);
    this.alignBitmap();
    if (this.needsRaster) this.requestRaster();
  }

  private alignBitmap(): void {
    const { view, bitmapView } = this;
    const ratio = view.scale / bitmapView.scale;
    this.base.style.transform = `translate(${view.offsetX - bitmapView.offsetX * ratio}px, ${view.offsetY - bitmapView.offsetY * ratio}px) scale(${ratio})`;
  }

  private requestFrame(): void {
    if (this.isFrameRequested) return;
    this.isFrameRequested = true;
    requestAnimationFrame((timeMs) => {
      this.isFrameRequested = false;
      this.alignBitmap();
      this.drawOverlay(timeMs);
    });
  }

  private drawOverlay(timeMs: number): void {
    const { graph, state, view } = this;
    if (graph === undefined) return;
    const context = this.overlay.getContext("2d")!;
    context.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
    context.clearRect(0, 0, this.size.width, this.size.height);
    if (this.hovered !== undefined) this.drawHighlight(context, graph, this.hovered, this.hovered.kind === "tile" ? [this.hovered.index] : [], 0.3);
    if (this.selection !== undefined) this.drawHighlight(context, graph, this.selection, this.selectedTiles, 0.55);
    this.drawSelectionLabels(context, graph);
    if (state === undefined || this.pulses.length === 0 || this.reducedMotion.matches) return;
    for (const overlap of this.pulses) {
      // Speeds are whole multiples, so that a small change of rate does not make a pulse jump.
      const speed = Math.round(Math.log2(state.messageRates[overlap]) / 2);
      const { x, y } = interpolateCurve(locateOverlap(graph, view, overlap), ((timeMs / 3000) * speed + overlap * Math.SQRT2) % 1);
      const condition = state.conditions[overlap];
      context.fillStyle = condition === OverlapCondition.Agreed ? colours.text : getOverlapColour(condition, state.residuals[overlap]);
      context.beginPath();
      context.arc(x, y, 1.8, 0, 2 * Math.PI);
      context.fill();
    }
    this.requestFrame();
  }

  private drawHighlight(context: CanvasRenderingContext2D, graph: Graph, { kind, index }: Selection, tiles: number[], alpha: number): void {
    Object.assign(context, { strokeStyle: colours.accent, globalAlpha: alpha, lineCap: "round", lineWidth: kind === "overlap" ? 10 : 4 });
    context.beginPath();
    if (kind === "overlap") traceCurve(context, locateOverlap(graph, this.view, index));
    const radius = tiles.length > maxSelectionLabelCount ? 7 : 11;
    for (const tile of kind === "overlap" ? [] : tiles) {
      const { x, y } = locateTile(graph, this.view, tile);
      context.moveTo(x + radius, y);
      context.arc(x, y, radius, 0, 2 * Math.PI);
    }
    context.stroke();
    context.globalAlpha = 1;
  }

  private get labelledTiles(): number[] {
    return this.selectedTiles.length > maxSelectionLabelCount ? [] : this.selectedTiles;
  }

  /** The upper tile is labelled above and the lower one below, so that two labels never collide. */
  private drawSelectionLabels(context: CanvasRenderingContext2D, graph: Graph): void {
    Object.assign(context, { font: "600 13px system-ui, sans-serif", textAlign: "center", lineJoin: "round", lineWidth: 6, strokeStyle: colours.background, fillStyle: colours.text });
    const labels = this.labelledTiles.map((tile) => ({ title: this.tileTitles[tile], ...locateTile(graph, this.view, tile) }));
    for (const [index, { title, x, y }] of labels.sort((left, right) => left.y - right.y).entries()) {
      const baseline = y + (index === 0 ? -18 : 27);
      context.strokeText(title, x, baseline);
      context.fillText(title, x, baseline);
    }
  }

  private findSelection(point: Point, hitRadius = mouseHitRadius): Selection | undefined {
    if (this.graph === undefined) return undefined;
    const tile = findTile(this.graph, this.view, point, hitRadius);
    if (tile !== undefined) return { kind: "tile", index: tile };
    const overlap = findOverlap(this.graph, this.view, point, hitRadius);
    return overlap === undefined ? undefined : { kind: "overlap", index: overlap };
  }

  private setHover(point: Point | undefined): void {
    this.hoverPoint = point;
    this.hovered = point && this.findSelection(point);
    this.tooltip.hidden = this.hovered === undefined;
    this.overlay.classList.toggle("selectable", this.hovered !== undefined);
    if (point !== undefined && this.hovered !== undefined) {
      this.tooltip.textContent = this.describeSelection(this.hovered);
      this.tooltip.style.translate = `${Math.max(0, Math.min(point.x + 14, this.size.width - this.tooltip.offsetWidth))}px ${point.y + 16}px`;
    }
    this.requestFrame();
  }

  private listenToPointer(): void {
    const locateEvent = (event: MouseEvent) => ({ x: event.offsetX, y: event.offsetY });
    const pointers = new Map<number, Point>();
    let dragDistance = 0;
    this.overlay.onpointerdown = (event) => {
      this.overlay.setPointerCapture(event.pointerId);
      pointers.set(event.pointerId, locateEvent(event));
      dragDistance = pointers.size === 1 ? 0 : Infinity;
      this.setHover(undefined);
    };
    this.overlay.onpointermove = (event) => {
      const [point, last] = [locateEvent(event), pointers.get(event.pointerId)];
      if (last === undefined) return this.setHover(point);
      pointers.set(event.pointerId, point);
      const [dx, dy] = [point.x - last.x, point.y - last.y];
      dragDistance += Math.hypot(dx, dy);
      if (dragDistance > clickTolerance) this.panBy(dx / pointers.size, dy / pointers.size);
      const other = [...pointers.values()].find((candidate) => candidate !== point);
      if (other === undefined) return;
      const measureSpan = ({ x, y }: Point) => Math.max(1, Math.hypot(x - other.x, y - other.y));
      this.zoomAt({ x: (point.x + other.x) / 2, y: (point.y + other.y) / 2 }, measureSpan(point) / measureSpan(last));
    };
    this.overlay.onpointerup = (event) => {
      if (!pointers.delete(event.pointerId) || dragDistance > clickTolerance) return;
      this.onSelect(this.findSelection(locateEvent(event), event.pointerType === "touch" ? touchHitRadius : mouseHitRadius));
    };
    this.overlay.onpointercancel = (event) => pointers.delete(event.pointerId);
    this.overlay.onpointerleave = () => this.setHover(undefined);
    this.overlay.onwheel = (event) => {
      event.preventDefault();
      this.setHover(undefined);
      const pixels = event.deltaY * (event.deltaMode === WheelEvent.DOM_DELTA_PIXEL ? 1 : 16);
      // A pinch on a touchpad arrives as small wheel events with ctrlKey.
      this.zoomAt(locateEvent(event), Math.exp(-pixels / (event.ctrlKey ? 100 : 400)));
    };
  }

  private listenToKeyboard(): void {
    const actions: Record<string, () => void> = {
      ArrowLeft: () => this.panBy(keyboardPanPixels, 0),
      ArrowRight: () => this.panBy(-keyboardPanPixels, 0),
      ArrowUp: () => this.panBy(0, keyboardPanPixels),
      ArrowDown: () => this.panBy(0, -keyboardPanPixels),
      "+": () => this.zoomAtCentre(1.6),
      "-": () => this.zoomAtCentre(1 / 1.6),
    };
    this.overlay.onkeydown = (event) => {
      if (!(event.key in actions) || event.ctrlKey || event.metaKey) return;
      event.preventDefault();
      actions[event.key]();
    };
  }
}
