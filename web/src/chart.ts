// A small time-series chart.

import { createElement } from "./dom";
import { formatAge } from "./format";

export interface Series {
  label: string;
  colour: string;
}

/** The chart spans this many polling intervals. */
const windowIntervalCount = 120;
/** Samples that are more intervals apart than this are not joined: nothing is known in between. */
const maxGapIntervalCount = 6;

export class Chart {
  private readonly canvas = createElement("canvas", "");
  private readonly scaleLabel = createElement("span", "chart-scale");
  private readonly valueLabels: HTMLElement[];
  private samples: { timeMs: number; values: number[] }[] = [];

  /** minTop is the lowest upper end of the vertical axis, which keeps noise from filling the chart. */
  constructor(
    parent: HTMLElement,
    title: string,
    private readonly series: Series[],
    private readonly formatValue: (value: number) => string,
    private readonly minTop: number,
  ) {
    this.valueLabels = series.map(({ colour }) => {
      const label = createElement("b", "", "–");
      label.style.color = colour;
      return label;
    });
    const values = series.map(({ label }, index) => createElement("span", "", this.valueLabels[index], ` ${label}`));
    const plot = createElement("div", "chart-plot", this.canvas, this.scaleLabel);
    parent.append(createElement("figure", "chart", createElement("figcaption", "", title), createElement("div", "chart-values", ...values), plot));
  }

  clear(): void {
    this.samples = [];
  }

  /** values is parallel to the series; NaN is unknown. With isLowerBound, the known values are labelled "at least". */
  addSample(values: number[], intervalMs: number, isLowerBound: boolean): void {
    const timeMs = Date.now();
    const windowMs = windowIntervalCount * intervalMs;
    this.samples = [...this.samples.filter((sample) => timeMs - sample.timeMs <= windowMs), { timeMs, values }];
    this.valueLabels.forEach((label, index) => (label.textContent = `${isLowerBound && !Number.isNaN(values[index]) ? "at least " : ""}${this.formatValue(values[index])}`));
    this.drawSamples(timeMs, Math.max(windowMs / 4, timeMs - this.samples[0].timeMs), intervalMs);
  }

  private drawSamples(nowMs: number, spanMs: number, intervalMs: number): void {
    const { clientWidth: width, clientHeight: height } = this.canvas;
    [this.canvas.width, this.canvas.height] = [width * devicePixelRatio, height * devicePixelRatio];
    const context = this.canvas.getContext("2d")!;
    context.scale(devicePixelRatio, devicePixelRatio);
    const top = Math.max(this.minTop, ...this.samples.flatMap((sample) => sample.values.filter(Number.isFinite)));
    this.scaleLabel.textContent = `0 to ${this.formatValue(top)} · last ${formatAge(spanMs)}`;
    context.lineWidth = 1.5;
    context.lineJoin = context.lineCap = "round";
    this.series.forEach(({ colour }, index) => {
      const runs: [number, number][][] = [];
      let previousMs = NaN;
      for (const { timeMs, values } of this.samples) {
        const isKnown = Number.isFinite(values[index]);
        if (isKnown && !(timeMs - previousMs <= maxGapIntervalCount * intervalMs)) runs.push([]);
        if (isKnown) runs.at(-1)!.push([(width - 2) * (1 - (nowMs - timeMs) / spanMs), height - 1 - ((height - 3) * values[index]) / top]);
        previousMs = isKnown ? timeMs : NaN;
      }
      context.strokeStyle = colour;
      context.fillStyle = `${colour}22`;
      for (const run of runs) {
        context.beginPath();
        context.moveTo(run[0][0] - 0.5, run[0][1]);
        for (const [x, y] of run) context.lineTo(x, y);
        context.stroke();
        context.lineTo(run.at(-1)![0], height);
        context.lineTo(run[0][0], height);
        context.fill();
      }
    });
  }
}
