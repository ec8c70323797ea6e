// Without credentials, nothing tells a cluster from a copy of it that has taken a stopped node's address. A new client therefore
// compares its seeds before it sends its first request. They come from the intended cluster's topology, so that lists them all.

import { Code, ConnectError } from "@connectrpc/connect";
import { startTimer } from "./wait.js";

const maxComparedSeedCount = 9;
/** Bounds the wait for silent seeds. */
const comparisonTimeoutMs = 1_000;

export interface ClusterIdentity {
  clusterId?: string | undefined;
  clusterOrigin?: string | undefined;
}

interface SeedAnswer {
  identity: ClusterIdentity;
  /** The client addresses of the seed's topology. */
  addresses: string[];
}

/** Returns undefined if the node at url does not answer. One that has just started waits until a peer has confirmed its origin. */
async function fetchIdentity(url: string, send: typeof fetch, signal: AbortSignal): Promise<SeedAnswer | undefined> {
  try {
    const request = { method: "POST", headers: { "Content-Type": "application/json" }, body: '{"maxTileCount": 1}', signal };
    const response = await send(`${url}/sheaf.v1.SheafService/GetTopology`, request);
    const { ok, headers } = response;
    const topology = (await response.json().catch(() => undefined)) as { nodes?: { clientAddress: string }[] } | undefined;
    const identity = { clusterId: headers.get("Sheaf-Cluster-Id") ?? undefined, clusterOrigin: headers.get("Sheaf-Cluster-Origin") ?? undefined };
    return ok || identity.clusterOrigin ? { identity, addresses: topology?.nodes?.map((node) => node.clientAddress) ?? [] } : undefined;
  } catch {
    return undefined;
  }
}

/**
 * Returns the identity of a majority of the first seeds whose topology lists them all, or else the only one that has answered, or undefined.
 * It throws if that leaves several.
 */
export async function chooseCluster(seeds: string[], send: typeof fetch, responseTimeoutMs: number): Promise<ClusterIdentity | undefined> {
  const [urls, controller] = [[...new Set(seeds)].slice(0, maxComparedSeedCount), new AbortController()];
  const timer = startTimer(() => controller.abort(), Math.min(comparisonTimeoutMs, responseTimeoutMs));
  const urlsByOrigin = new Map<string, string[]>();
  let [latest, chosen]: (ClusterIdentity | undefined)[] = [];
  const completeOrigins = new Set<string>();
  const askSeed = async (url: string) => {
    const { identity, addresses } = (await fetchIdentity(url, send, controller.signal)) ?? {};
    if (!identity?.clusterOrigin) {
      latest ??= identity;
      return;
    }
    const matchingUrls = [...(urlsByOrigin.get(identity.clusterOrigin) ?? []), url];
    urlsByOrigin.set(identity.clusterOrigin, matchingUrls);
    latest = identity;
    if (urls.every((seed) => addresses?.includes(seed.replace(/^\w+:\/\/|\/$/g, "")))) {
      completeOrigins.add(identity.clusterOrigin);
    }
    if (matchingUrls.length > urls.length / 2 && completeOrigins.has(identity.clusterOrigin)) {
      chosen = identity;
      controller.abort();
    }
  };
  // A replaced fetch may ignore the signal.
  await Promise.race([Promise.all(urls.map(askSeed)), new Promise((resolve) => controller.signal.addEventListener("abort", resolve))]);
  clearTimeout(timer);
  if (!chosen && urlsByOrigin.size > 1) {
    const descriptions = Array.from(urlsByOrigin, ([origin, [url]]) => `${url} has the origin "${origin}"`);
    const message = `the seeds belong to different clusters: ${descriptions.join(", ")}; name only addresses of the intended cluster`;
    throw new ConnectError(message, Code.FailedPrecondition, { "Sheaf-Outcome": "refused" });
  }
  return chosen ?? latest;
}
