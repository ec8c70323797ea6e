// Decides when to probe the nodes and when to survey the overlaps. A hidden page does neither.

import { createHeaders, createSheafClient, describeFailure, type Failure } from "./api";
import { readClockMs, type Timing } from "./clock";
import { computeMaxSurveyAgeMs, computeSurveyIntervalMs, maxProbeAgeMs } from "./evidence";
import type { Probe, SurveyRequest, SurveyResult } from "./model";
import { createProbe } from "./probe";

const probeIntervalMs = 1000;
/** A change brings the next survey forward, which multiplies the cost of surveys by at most this factor. */
const maxSurveySpeedup = 4;

export interface PollListener {
  onProbe(probe: Probe, timing: Timing): void;
  onSurvey(result: SurveyResult, timing: Timing): void;
  onFailure(failure: Failure): void;
}

export class Poller {
  intervalMs = probeIntervalMs;
  private readonly client = createSheafClient();
  private readonly worker = new Worker("status.worker.js", { type: "module" });
  private probe?: Probe;
  private surveyRequestMs = -Infinity;
  private isSurveyInFlight = false;
  private hasChanged = false;
  private needsToken = false;
  private surveyTimer = 0;

  constructor(
    private readonly getToken: () => string,
    private readonly listener: PollListener,
  ) {
    this.worker.onmessage = ({ data: result }: MessageEvent<SurveyResult | Failure>) => {
      this.isSurveyInFlight = false;
      if ("survey" in result) {
        listener.onSurvey(result, { requestMs: this.surveyRequestMs, responseMs: readClockMs() });
      } else {
        this.hasChanged = true;
        this.handleFailure(result);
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
    const [requestMs, token] = [readClockMs(), this.getToken()];
    let probe: Probe;
    try {
      probe = createProbe(await this.client.getClusterStatus({ passive: true, nodesOnly: true }, { headers: createHeaders(token), timeoutMs: maxProbeAgeMs }));
    } catch (cause) {
      this.hasChanged = true;
      if (token === this.getToken()) this.handleFailure(describeFailure(cause));
      return;
    }
    this.hasChanged ||= this.probe !== undefined && probe.signature !== this.probe.signature;
    [this.probe, this.intervalMs] = [probe, computeSurveyIntervalMs(probe)];
    this.listener.onProbe(probe, { requestMs, responseMs: readClockMs() });
    this.scheduleSurvey();
  }

  private handleFailure(failure: Failure): void {
    this.needsToken = failure.needsToken;
    this.listener.onFailure(failure);
  }

  private scheduleSurvey(): void {
    const { probe } = this;
    clearTimeout(this.surveyTimer);
    if (probe === undefined || this.isSurveyInFlight || document.hidden || this.needsToken) return;
    const intervalMs = this.hasChanged ? Math.max(probeIntervalMs, this.intervalMs / maxSurveySpeedup) : this.intervalMs;
    this.surveyTimer = window.setTimeout(
      () => {
        [this.surveyRequestMs, this.isSurveyInFlight, this.hasChanged] = [readClockMs(), true, false];
        this.worker.postMessage({ token: this.getToken(), timeoutMs: Math.ceil(computeMaxSurveyAgeMs(probe)) } satisfies SurveyRequest);
      },
      Math.max(0, this.surveyRequestMs + intervalMs - readClockMs()),
    );
  }
}
