// Decides when to probe the nodes and when to survey the overlaps. A hidden page does neither.

import { createNodeService, describeFailure, type Failure } from "./api";
import { readClockMs, type Timing } from "./clock";
import { computeMaxSurveyAgeMs, computeSurveyIntervalMs, maxProbeAgeMs } from "./evidence";
import type { Probe, SurveyRequest, SurveyResult } from "./model";
import { createProbe } from "./probe";
import { getToken } from "./token";

const probeIntervalMs = 1000;
/** A change brings the next survey forward, which multiplies the cost of surveys by at most this factor. */
const maxSurveySpeedup = 4;
/** A survey starts all of a node's rounds at once. With thousands of them, the last would miss a fixed timeout and show as unsettled. */
const roundTimeoutMsPerOverlap = 0.3;
const minRoundTimeoutMs = 200;
const maxRoundTimeoutMs = 2000;

export interface PollListener {
  onProbe(probe: Probe, timing: Timing): void;
  onSurvey(result: SurveyResult, timing: Timing): void;
  /** token is the one that the failed request had. */
  onFailure(failure: Failure, token: string): void;
}

export class Poller {
  intervalMs = probeIntervalMs;
  private readonly worker = new Worker("status.worker.js", { type: "module" });
  private probe?: Probe;
  private surveyRequestMs = -Infinity;
  private isSurveyInFlight = false;
  private hasChanged = false;
  private needsToken = false;
  private surveyTimer = 0;
  private surveyToken = "";

  constructor(private readonly listener: PollListener) {
    this.worker.onmessage = ({ data: result }: MessageEvent<SurveyResult | Failure>) => {
      this.isSurveyInFlight = false;
      if ("survey" in result) {
        listener.onSurvey(result, { requestMs: this.surveyRequestMs, responseMs: readClockMs() });
      } else {
        this.hasChanged = true;
        this.handleFailure(result, this.surveyToken);
      }
      this.scheduleSurvey();
    };
    // Probes overlap, so that one that is lost does not delay the next.
    setInterval(() => this.probeNodes(), probeIntervalMs);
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
    this.hasChanged ||= this.probe !== undefined && probe.signature !== this.probe.signature;
    [this.probe, this.intervalMs] = [probe, computeSurveyIntervalMs(probe)];
    this.listener.onProbe(probe, { requestMs, responseMs: readClockMs() });
    this.scheduleSurvey();
  }

  private handleFailure(failure: Failure, token: string): void {
    if (token !== getToken()) return;
    this.needsToken = failure.needsToken;
    this.listener.onFailure(failure, token);
  }

  private scheduleSurvey(): void {
    const { probe } = this;
    clearTimeout(this.surveyTimer);
    if (probe === undefined || this.isSurveyInFlight || document.hidden || this.needsToken) return;
    const intervalMs = this.hasChanged ? Math.max(probeIntervalMs, this.intervalMs / maxSurveySpeedup) : this.intervalMs;
    this.surveyTimer = window.setTimeout(
      () => {
        [this.surveyRequestMs, this.isSurveyInFlight, this.hasChanged, this.surveyToken] = [readClockMs(), true, false, getToken()];
        const roundTimeoutMs = Math.ceil(Math.min(maxRoundTimeoutMs, minRoundTimeoutMs + (roundTimeoutMsPerOverlap * probe.overlapCount) / probe.nodeCount));
        this.worker.postMessage({ token: this.surveyToken, roundTimeoutMs, timeoutMs: Math.ceil(computeMaxSurveyAgeMs(probe)) } satisfies SurveyRequest);
      },
      Math.max(0, this.surveyRequestMs + intervalMs - readClockMs()),
    );
  }
}
