// Decides when to probe the nodes and when to survey the overlaps. A hidden page does neither.

import { createNodeService, describeFailure, type Failure } from "./api";
import { readClockMs, type Timing } from "./clock";
import { computeMaxSurveyAgeMs, computeMaxTotalsAgeMs, computeSurveyIntervalMs, computeTotalsIntervalMs, maxProbeAgeMs } from "./evidence";
import type { Focus, Probe, SurveyRequest, SurveyResult, Totals, TotalsRequest, TotalsResult } from "./model";
import { maxWholeOverlapCount } from "./overview";
import { createProbe } from "./probe";
import { getToken } from "./token";

const probeIntervalMs = 1000;
/** A change brings the next survey forward, which multiplies the cost of surveys by at most this factor. */
const maxSurveySpeedup = 4;
/** A survey starts all of a node's rounds at once. With thousands of them, the last would miss a fixed timeout and show as unsettled. */
const roundTimeoutMsPerOverlap = 0.3;
const minRoundTimeoutMs = 200;
const maxRoundTimeoutMs = 2000;
/** With the interval, this keeps the overlaps in view of a large cluster within 2 s. */
const maxFocusRoundTimeoutMs = 600;

const computeRoundTimeoutMs = ({ overlapCount, nodeCount }: Probe, maxTimeoutMs: number) =>
  Math.ceil(Math.min(maxTimeoutMs, minRoundTimeoutMs + (roundTimeoutMsPerOverlap * overlapCount) / nodeCount));

export interface PollListener {
  onProbe(probe: Probe, timing: Timing): void;
  onSurvey(result: SurveyResult, timing: Timing): void;
  onTotals(totals: Totals, timing: Timing): void;
  getFocus(): Focus;
  /** token is the one that the failed request had. */
  onFailure(failure: Failure, token: string): void;
}

export class Poller {
  intervalMs = probeIntervalMs;
  private readonly worker = new Worker("status.worker.js", { type: "module" });
  private probe?: Probe;
  private surveyRequestMs = -Infinity;
  /** The request of the last survey that has succeeded. */
  private answeredRequestMs = -Infinity;
  private isSurveyInFlight = false;
  private hasChanged = false;
  private needsToken = false;
  private surveyTimer = 0;
  private surveyToken = "";
  /** The last graph has an overview. */
  private isLarge = false;
  private totalsRequestMs = -Infinity;
  private isTotalsInFlight = false;
  private areTotalsOutdated = false;

  constructor(private readonly listener: PollListener) {
    this.worker.onmessage = ({ data: result }: MessageEvent<SurveyResult | TotalsResult | Failure>) => {
      if ("totals" in result) return this.handleTotals(result);
      this.isSurveyInFlight = false;
      if ("survey" in result) {
        if (result.graph !== undefined) this.isLarge = result.graph.overview !== undefined;
        if (result.isNewCluster && !this.isTotalsInFlight) this.totalsRequestMs = -Infinity;
        this.areTotalsOutdated ||= result.isNewCluster && this.isTotalsInFlight;
        if (this.isLarge) this.recordProbe(result.survey.probe);
        this.answeredRequestMs = this.surveyRequestMs;
        listener.onSurvey(result, { requestMs: this.surveyRequestMs, responseMs: readClockMs() });
      } else {
        this.hasChanged = true;
        this.handleFailure(result, this.surveyToken);
      }
      this.scheduleSurvey();
    };
    // Probes overlap, so that one that is lost does not delay the next.
    // The surveys of a large cluster are as frequent, and take their place while they answer in time.
    setInterval(() => this.hasRecentFocus() || this.probeNodes(), probeIntervalMs);
    document.addEventListener("visibilitychange", () => this.pollSoon());
  }

  pollSoon(): void {
    [this.hasChanged, this.needsToken] = [true, false];
    void this.probeNodes();
  }

  private async probeNodes(): Promise<void> {
    if (document.hidden || this.needsToken) return;
    const [requestMs, token] = [readClockMs(), getToken()];
    let probe: Probe;
    try {
      probe = createProbe(await createNodeService(token).getClusterStatus({ passive: true, nodesOnly: true }, { timeoutMs: maxProbeAgeMs }));
    } catch (cause) {
      this.hasChanged = true;
      this.handleFailure(describeFailure(cause), token);
      return;
    }
    this.recordProbe(probe);
    this.listener.onProbe(probe, { requestMs, responseMs: readClockMs() });
    this.scheduleSurvey();
  }

  private hasRecentFocus(): boolean {
    return this.isLarge && readClockMs() - this.answeredRequestMs < probeIntervalMs + maxFocusRoundTimeoutMs / 2;
  }

  private recordProbe(probe: Probe): void {
    if (this.probe !== undefined && probe.signature !== this.probe.signature) this.hasChanged = this.areTotalsOutdated = true;
    this.probe = probe;
  }

  private handleFailure(failure: Failure, token: string): void {
    if (token !== getToken()) return;
    this.needsToken = failure.needsToken;
    this.listener.onFailure(failure, token);
  }

  private handleTotals({ totals }: TotalsResult): void {
    this.isTotalsInFlight = false;
    if (totals === undefined) this.areTotalsOutdated = true;
    else this.listener.onTotals(totals, { requestMs: this.totalsRequestMs, responseMs: readClockMs() });
  }

  private requestTotalsIfDue(probe: Probe): void {
    const intervalMs = computeTotalsIntervalMs(probe) / (this.areTotalsOutdated ? maxSurveySpeedup : 1);
    if (!this.isLarge || this.isTotalsInFlight || readClockMs() < this.totalsRequestMs + intervalMs) return;
    [this.totalsRequestMs, this.isTotalsInFlight, this.areTotalsOutdated] = [readClockMs(), true, false];
    const [roundTimeoutMs, timeoutMs] = [computeRoundTimeoutMs(probe, maxRoundTimeoutMs), Math.ceil(computeMaxTotalsAgeMs(probe))];
    this.worker.postMessage({ isTotals: true, token: getToken(), roundTimeoutMs, timeoutMs } satisfies TotalsRequest);
  }

  private scheduleSurvey(): void {
    const { probe, isLarge } = this;
    clearTimeout(this.surveyTimer);
    if (probe !== undefined) this.intervalMs = computeSurveyIntervalMs(probe, isLarge);
    if (probe === undefined || this.isSurveyInFlight || document.hidden || this.needsToken) return;
    this.requestTotalsIfDue(probe);
    const intervalMs = this.hasChanged ? Math.max(probeIntervalMs, this.intervalMs / maxSurveySpeedup) : this.intervalMs;
    this.surveyTimer = window.setTimeout(
      () => {
        [this.surveyRequestMs, this.isSurveyInFlight, this.hasChanged, this.surveyToken] = [readClockMs(), true, false, getToken()];
        const roundTimeoutMs = computeRoundTimeoutMs(probe, isLarge ? maxFocusRoundTimeoutMs : maxRoundTimeoutMs);
        const timeoutMs = Math.ceil(computeMaxSurveyAgeMs(probe, isLarge));
        const focus = probe.overlapCount > maxWholeOverlapCount ? this.listener.getFocus() : undefined;
        this.worker.postMessage({ token: this.surveyToken, roundTimeoutMs, timeoutMs, focus } satisfies SurveyRequest);
      },
      Math.max(0, this.surveyRequestMs + intervalMs - readClockMs()),
    );
  }
}
