// Without credentials, nothing tells a cluster from a copy of it that has taken a stopped node's address. A new client therefore
// compares its seeds before it sends its first request.

import { Code, ConnectError } from "@connectrpc/connect";
import { startTimer } from "./wait.js";

const maxComparedSeedCount = 9;
/** Bounds the wait for silent seeds while those that have answered are no majority. */
const comparisonTimeoutMs = 1_000;

export interface ClusterIdentity {
  clusterId?: string | undefined;
  clusterOrigin?: string | undefined;
}

/** Returns undefined if the node at url does not answer. One that has just started waits until a peer has confirmed its origin. */
async function fetchIdentity(url: string, send: typeof fetch, signal: AbortSignal): Promise<ClusterIdentity | undefined> {
  try {
    const request = { method: "POST", headers: { "Content-Type": "application/json" }, body: '{"maxTileCount": 1}', signal };
    const { ok, headers, body } = await send(`${url}/sheaf.v1.SheafService/GetTopology`, request);
    await body?.cancel();
    const identity = { clusterId: headers.get("Sheaf-Cluster-Id") ?? undefined, clusterOrigin: headers.get("Sheaf-Cluster-Origin") ?? undefined };
    return ok || identity.clusterOrigin ? identity : undefined;
  } catch {
    return undefined;
  }
}

/** Returns the identity of a majority of the first seeds, or else the only one that has answered, or undefined. It throws if there are several. */
export async function chooseCluster(seeds: string[], send: typeof fetch, responseTimeoutMs: number): Promise<ClusterIdentity | undefined> {
  const [urls, controller] = [[...new Set(seeds)].slice(0, maxComparedSeedCount), new AbortController()];
  const timer = startTimer(() => controller.abort(), Math.min(comparisonTimeoutMs, responseTimeoutMs));
  const urlsByOrigin = new Map<string, string[]>();
  let [latest, majority]: (ClusterIdentity | undefined)[] = [];
  const askSeed = async (url: string) => {
    const identity = await fetchIdentity(url, send, controller.signal);
    if (!identity?.clusterOrigin) {
      latest ??= identity;
      return;
    }
    const matchingUrls = [...(urlsByOrigin.get(identity.clusterOrigin) ?? []), url];
    urlsByOrigin.set(identity.clusterOrigin, matchingUrls);
    latest = identity;
    if (matchingUrls.length > urls.length / 2) {
      majority = identity;
      controller.abort();
    }
  };
  // A replaced fetch may ignore the signal.
  await Promise.race([Promise.all(urls.map(askSeed)), new Promise((resolve) => controller.signal.addEventListener("abort", resolve))]);
  clearTimeout(timer);
  if (!majority && urlsByOrigin.size > 1) {
    const descriptions = Array.from(urlsByOrigin, ([origin, [url]]) => `${url} has the origin "${origin}"`);
    const message = `the seeds belong to different clusters: ${descriptions.join(", ")}; name only addresses of the intended cluster`;
    throw new ConnectError(message, Code.FailedPrecondition, { "Sheaf-Outcome": "refused" });
  }
  return majority ?? latest;
}
