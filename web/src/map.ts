// The interactive map: a bitmap from the raster worker, under an overlay with the selection and the
// animation of gossip.

import { findElement } from "./dom";
import { findOverlap, findTile, fitView, interpolateCurve, locateOverlap, locateTile, traceCurve, type Point, type View } from "./geometry";
import { OverlapCondition, type ClusterState, type Graph } from "./model";
import { colours, getOverlapColour } from "./palette";
import type { RasterRequest } from "./raster.worker";

export interface Selection {
  kind: "tile" | "overlap";
  index: number;
}

/** Only the busiest overlaps are animated, which bounds the cost of a frame. */
const maxPulseCount = 250;
/** Each survey exchanges a few messages on an overlap itself; those are not worth animating. */
const minPulseMessageRate = 3;
const hitRadius = 7;
const clickTolerance = 4;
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
  private selection?: Selection;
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

  setData(graph: Graph, state: ClusterState | undefined): void {
    const hasNewGraph = graph !== this.graph;
    [this.graph, this.state] = [graph, state];
    const rates = state?.messageRates ?? new Float32Array();
    this.pulses = [...rates.keys()]
      .filter((overlap) => rates[overlap] >= minPulseMessageRate)
      .sort((left, right) => rates[right] - rates[left])
      .slice(0, maxPulseCount);
    if (hasNewGraph && this.isFitted) this.fitAll();
    else this.setView(this.view, this.isFitted);
    this.setHover(this.hoverPoint);
  }

  /** Removes the picture of a cluster that another has replaced. */
  clear(): void {
    this.isFitted = true;
    this.base.getContext("bitmaprenderer")!.transferFromImageBitmap(null);
  }

  setSelection(selection: Selection | undefined): void {
    this.selection = selection;
    this.requestFrame();
  }

  /** Moves a selection to the centre, zoomed in far enough to tell its tiles from their neighbours. */
  revealSelection(selection: Selection): void {
    if (this.graph === undefined) return;
    const tiles = selection.kind === "tile" ? [selection.index] : [...this.graph.endpoints.subarray(2 * selection.index, 2 * selection.index + 2)];
    const scale = this.fittedScale * Math.sqrt(this.graph.tiles.length / 60);
    if (scale <= this.fittedScale) return this.fitAll();
    const { width, height } = this.size;
    this.view = fitView(this.graph, tiles, width, height, Math.min(width, height) / 4);
    this.zoomAtCentre(Math.min(1, scale / this.view.scale));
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
    this.size = { width: this.container.clientWidth, height: this.container.clientHeight };
    this.overlay.width = this.size.width * devicePixelRatio;
    this.overlay.height = this.size.height * devicePixelRatio;
    if (this.isFitted) this.fitAll();
    else this.setView(this.view);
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
      tileNames: graph.tiles.map((tile) => tile.name),
      tileConditions: state && Uint8Array.from(graph.tiles, (tile) => state.nodes[tile.nodeIndex].condition),
      conditions: state?.conditions ?? new Uint8Array(zeros.length).fill(OverlapCondition.Unknown),
      residuals: state?.residuals ?? zeros,
      messageRates: state?.messageRates ?? zeros,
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
    for (const selection of [this.hovered, this.selection]) {
      if (selection === undefined) continue;
      context.beginPath();
      context.strokeStyle = colours.accent;
      context.globalAlpha = selection === this.selection ? 0.55 : 0.3;
      context.lineCap = "round";
      context.lineWidth = selection.kind === "tile" ? 4 : 10;
      if (selection.kind === "tile") {
        const { x, y } = locateTile(graph, view, selection.index);
        context.arc(x, y, 11, 0, 2 * Math.PI);
      } else {
        traceCurve(context, locateOverlap(graph, view, selection.index));
      }
      context.stroke();
    }
    context.globalAlpha = 1;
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

  private findSelection(point: Point): Selection | undefined {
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
    let drag: { last: Point; distance: number } | undefined;
    this.overlay.onpointerdown = (event) => {
      this.overlay.setPointerCapture(event.pointerId);
      drag = { last: locateEvent(event), distance: 0 };
      this.setHover(undefined);
    };
    this.overlay.onpointermove = (event) => {
      const point = locateEvent(event);
      if (drag === undefined) return this.setHover(point);
      const [dx, dy] = [point.x - drag.last.x, point.y - drag.last.y];
      drag = { last: point, distance: drag.distance + Math.hypot(dx, dy) };
      if (drag.distance > clickTolerance) this.panBy(dx, dy);
    };
    this.overlay.onpointerup = (event) => {
      if (drag !== undefined && drag.distance <= clickTolerance) this.onSelect(this.findSelection(locateEvent(event)));
      drag = undefined;
    };
    this.overlay.onpointercancel = () => (drag = undefined);
    this.overlay.onpointerleave = () => this.setHover(undefined);
    this.overlay.onwheel = (event) => {
      event.preventDefault();
      this.setHover(undefined);
      const pixels = event.deltaY * (event.deltaMode === WheelEvent.DOM_DELTA_PIXEL ? 1 : 16);
      this.zoomAt(locateEvent(event), Math.exp(-pixels / 400));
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
      Escape: () => this.onSelect(undefined),
    };
    this.overlay.onkeydown = (event) => {
      if (!(event.key in actions) || event.ctrlKey || event.metaKey) return;
      event.preventDefault();
      actions[event.key]();
    };
  }
}
