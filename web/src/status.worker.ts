// Surveys the cluster once for each message. Decoding 40,000 overlaps takes many frames, so it runs here.

import { createNodeService, describeFailure } from "./api";
import type { SurveyRequest, SurveyResult } from "./model";
import { Surveyor } from "./surveyor";

let surveyor: Surveyor | undefined;

async function surveyCluster({ token, timeoutMs, roundTimeoutMs }: SurveyRequest): Promise<SurveyResult> {
  const [service, options] = [createNodeService(token), { timeoutMs }];
  const includeStrips = surveyor?.needsStrips ?? true;
  const status = await service.getClusterStatus({ passive: true, includeOverlaps: true, includeNodes: true, includeStrips, timeoutMs: roundTimeoutMs }, options);
  const timeMs = performance.now();
  if (!surveyor?.isSameCluster(status)) surveyor = undefined;
  if (surveyor === undefined || surveyor.revision !== status.revision) {
    const topology = await service.getTopology({}, options);
    if (topology.topologyDigest !== status.topologyDigest) throw new Error("the topology changed during the survey");
    if (surveyor === undefined) surveyor = new Surveyor(topology);
    else surveyor.updatePlacements(topology);
  }
  return surveyor.addStatus(status, timeMs);
}

onmessage = async ({ data: request }: MessageEvent<SurveyRequest>) => postMessage(await surveyCluster(request).catch(describeFailure));
