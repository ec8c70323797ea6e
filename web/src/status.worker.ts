// Surveys the cluster once for each message. Decoding 40,000 overlaps takes many frames, so it runs here.

import { Code, ConnectError, createNodeService, describeFailure, type GetTileLinksResponse, type Service } from "./api";
import type { SurveyRequest, SurveyResult, TotalsRequest, TotalsResult } from "./model";
import { maxWholeOverlapCount } from "./overview";
import { Surveyor } from "./surveyor";
import { parseTopologyFile } from "./topology_file";

/** A survey waits this long for the topology file. One that takes longer is part of a later survey's result. */
const maxFileWaitMs = 500;
const maxLookupWaitMs = 500;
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

/** Returns undefined for a cluster that cannot list its links, such as one in an upgrade. */
async function loadLinks(service: Service, timeoutMs: number): Promise<GetTileLinksResponse | undefined> {
  try {
    return await service.getTileLinks({}, { timeoutMs });
  } catch (cause) {
    if ([Code.FailedPrecondition, Code.Unimplemented].includes(ConnectError.from(cause).code)) return undefined;
    throw cause;
  }
}

/** After a failure, the next survey looks the name up again. */
async function lookUpName(service: Service, target: Surveyor, name: string): Promise<void> {
  try {
    const response = await service.findOverlaps({ name }, { timeoutMs: maxLookupWaitMs });
    if (response.topologyDigest === target.topology.topologyDigest) target.addLookup(name, response);
  } catch (cause) {
    console.warn(`look up a name: ${describeFailure(cause).message}`);
  }
}

async function surveyCluster(request: SurveyRequest): Promise<SurveyResult> {
  const { token, timeoutMs, roundTimeoutMs, focus } = request;
  const [service, options] = [createNodeService(token), { timeoutMs }];
  const isLarge = surveyor?.isLarge ?? focus !== undefined;
  const selectedTiles = isLarge ? (focus?.tileNames ?? []) : [];
  const nodesOnly = isLarge && selectedTiles.length === 0;
  const includeStrips = surveyor?.needsStrips ?? true;
  const status = await service.getClusterStatus(
    { passive: true, includeOverlaps: true, includeNodes: true, includeStrips, selectedTiles, nodesOnly, timeoutMs: roundTimeoutMs },
    options,
  );
  const timeMs = performance.now();
  if (!surveyor?.isSameCluster(status) || surveyor.isFull) surveyor = undefined;
  if (surveyor === undefined || surveyor.revision !== status.revision) {
    const needsLinks = surveyor === undefined && status.overlapCount > maxWholeOverlapCount;
    const [topology, links] = await Promise.all([service.getTopology({}, options), needsLinks ? loadLinks(service, timeoutMs) : undefined]);
    if ([topology, links ?? topology].some(({ topologyDigest }) => topologyDigest !== status.topologyDigest)) throw new Error("the topology changed during the survey");
    if (surveyor === undefined) surveyor = new Surveyor(topology, status.tokenScope && new Set(status.tokenScope.tiles), links?.links);
    else surveyor.updatePlacements(topology);
  }
  const target = surveyor;
  if (isLarge && !target.isLarge) return surveyCluster(request);
  if (target.needsFile && !isFileInFlight) await Promise.race([loadFile(service, target), new Promise((resolve) => setTimeout(resolve, maxFileWaitMs))]);
  const soughtNames = target.isLarge ? new Set(focus?.soughtNames) : [];
  await Promise.all([...soughtNames].filter((name) => !target.hasResolved(name)).map((name) => lookUpName(service, target, name)));
  return target.addStatus(status, timeMs, selectedTiles);
}

async function surveyTotals({ token, timeoutMs, roundTimeoutMs }: TotalsRequest): Promise<TotalsResult> {
  const status = await createNodeService(token)
    .getClusterStatus({ passive: true, includeLinks: true, timeoutMs: roundTimeoutMs }, { timeoutMs })
    .catch((cause) => void console.warn(`survey the totals: ${describeFailure(cause).message}`));
  return { totals: surveyor?.addTotals(status) };
}

onmessage = async ({ data: request }: MessageEvent<SurveyRequest | TotalsRequest>) =>
  postMessage(await ("isTotals" in request ? surveyTotals(request) : surveyCluster(request).catch(describeFailure)));
