// Surveys the cluster once for each message. Decoding 40,000 overlaps takes many frames, so it runs here.

import { createNodeService, describeFailure, type Service } from "./api";
import type { SurveyRequest, SurveyResult } from "./model";
import { Surveyor } from "./surveyor";
import { parseTopologyFile } from "./topology_file";

/** A survey waits this long for the topology file. One that takes longer is part of a later survey's result. */
const maxFileWaitMs = 500;
const fileTimeoutMs = 120_000;

let surveyor: Surveyor | undefined;
let isFileInFlight = false;

/** After a failure, such as before the cluster state exists, the next survey calls this again. */
async function loadFile(service: Service, target: Surveyor): Promise<void> {
  isFileInFlight = true;
  try {
    target.addFile(parseTopologyFile(await service.getTopologyFile({}, { timeoutMs: fileTimeoutMs }), target.topology));
  } catch (cause) {
    console.warn(`load the topology file: ${describeFailure(cause).message}`);
  } finally {
    isFileInFlight = false;
  }
}

async function surveyCluster({ token, timeoutMs, roundTimeoutMs }: SurveyRequest): Promise<SurveyResult> {
  const [service, options] = [createNodeService(token), { timeoutMs }];
  const includeStrips = surveyor?.needsStrips ?? true;
  const status = await service.getClusterStatus({ passive: true, includeOverlaps: true, includeNodes: true, includeStrips, timeoutMs: roundTimeoutMs }, options);
  const timeMs = performance.now();
  if (!surveyor?.isSameCluster(status)) surveyor = undefined;
  if (surveyor === undefined || surveyor.revision !== status.revision) {
    const topology = await service.getTopology({}, options);
    if (topology.topologyDigest !== status.topologyDigest) throw new Error("the topology changed during the survey");
    if (surveyor === undefined) surveyor = new Surveyor(topology, status.tokenScope && new Set(status.tokenScope.tiles));
    else surveyor.updatePlacements(topology);
  }
  if (surveyor.needsFile && !isFileInFlight) await Promise.race([loadFile(service, surveyor), new Promise((resolve) => setTimeout(resolve, maxFileWaitMs))]);
  return surveyor.addStatus(status, timeMs);
}

onmessage = async ({ data: request }: MessageEvent<SurveyRequest>) => postMessage(await surveyCluster(request).catch(describeFailure));
