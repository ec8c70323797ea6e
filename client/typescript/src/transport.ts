// Sends the requests of one attempt, and exposes each wait for the node's next bytes.

import { type Client, Code, ConnectError, type Transport, createClient } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import { SheafService } from "./gen/sheaf/v1/sheaf_pb.js";
import { type ClusterIdentity, chooseCluster } from "./seed_identity.js";
import { createTokenInterceptor } from "./token.js";
import { waitWithTimeout } from "./wait.js";

export type Service = Client<typeof SheafService>;

export interface TransportOptions {
  /**
   * The token of a cluster with credentials, or a function that returns the present one. The function runs before each request, so it
   * should cache. A call or a watch whose token is refused goes on if the function then returns another.
   * An attempt fails, and is repeated, if the function takes more than responseTimeoutMs.
   */
  token?: string | (() => string | Promise<string>) | undefined;
  /** Replaces the global fetch, for example to trust another certificate authority. */
  fetch?: typeof fetch;
}

/** What the services of one client share. */
export interface TransportState extends TransportOptions {
  responseTimeoutMs?: number;
  /** The seeds whose clusters are compared before the next request, and that comparison while it runs. */
  uncomparedSeeds?: string[] | undefined;
  comparison?: Promise<void> | undefined;
  /** The Sheaf-Cluster-Id of the first response that had one. Nodes of other clusters refuse the later requests. */
  clusterId?: string | undefined;
  /** The same for Sheaf-Cluster-Origin, which tells apart two clusters with one cluster_id. */
  clusterOrigin?: string | undefined;
}

export const defaultResponseTimeoutMs = 3_000;

const identityHeaders = [["clusterId", "Sheaf-Cluster-Id"], ["clusterOrigin", "Sheaf-Cluster-Origin"]] as const;

export interface ResponseMonitor {
  /** Awaits the response's headers or its next chunk, or throws. The request may need uploadMs to reach the node. */
  waitForNode<Result extends object>(pending: Promise<Result>, uploadMs: number, signal: AbortSignal): Promise<Result>;
  /** Takes the headers of a response with the status 200. */
  onHeaders?(headers: Headers): void;
}

/** fetch does not report the progress of an upload, so it is assumed to reach 1.2 Mbit/s, which a node requires of the largest one. */
const minUploadBytesPerMs = 150;

export function createService(url: string, state: TransportState, monitor: ResponseMonitor = { waitForNode: (pending) => pending }): Service {
  return createClient(SheafService, createTransport(url, state, monitor));
}

/** All requests share one comparison. It is repeated until a seed has answered. */
function compareSeeds(state: TransportState, seeds: string[]): Promise<void> {
  const adoptIdentity = (identity: ClusterIdentity | undefined) => {
    if (identity) {
      Object.assign(state, identity, { uncomparedSeeds: undefined });
    }
  };
  state.comparison ??= chooseCluster(seeds, state.fetch ?? fetch, state.responseTimeoutMs ?? defaultResponseTimeoutMs)
    .then(adoptIdentity)
    .finally(() => (state.comparison = undefined));
  return state.comparison;
}

export function createTransport(url: string, state: TransportState, monitor: ResponseMonitor): Transport {
  const { token, fetch: send = fetch } = state;
  const fetchResponse: typeof fetch = async (input, init) => {
    const [headers, signal, byteCount] = [new Headers(init!.headers), init!.signal!, (init!.body as Uint8Array).length];
    if (state.uncomparedSeeds && !state.clusterOrigin) {
      await waitWithTimeout(compareSeeds(state, state.uncomparedSeeds), Infinity, signal);
    }
    for (const [property, header] of identityHeaders) {
      if (state[property]) {
        headers.set(header, state[property]);
      }
    }
    const response = await monitor.waitForNode(send(input, { ...init, headers }), byteCount / minUploadBytesPerMs, signal);
    const body = response.body && monitorBody(response.body, signal, monitor);
    for (const [property, header] of identityHeaders) {
      const actual = response.headers.get(header);
      if (actual && actual !== (state[property] ??= actual)) {
        await body?.cancel();
        throw new Error(`it belongs to another cluster: ${header} is "${actual}", expected "${state[property]}"`);
      }
    }
    if (response.status === 413) {
      throw new ConnectError(`HTTP 413: the request of ${byteCount} bytes exceeds the size limit of ${url}`, Code.InvalidArgument, { "Sheaf-Outcome": "refused" });
    }
    if (response.ok) {
      monitor.onHeaders?.(response.headers);
    }
    return new Response(body, response);
  };
  const interceptors = token ? [createTokenInterceptor(token, state.responseTimeoutMs ?? defaultResponseTimeoutMs)] : [];
  return createConnectTransport({ baseUrl: url, useBinaryFormat: true, fetch: fetchResponse, interceptors });
}

function monitorBody(body: ReadableStream<Uint8Array>, signal: AbortSignal, monitor: ResponseMonitor): ReadableStream<Uint8Array> {
  const reader = body.getReader();
  // The fetch of Node.js 20 links signal to the request weakly, so after a garbage collection only this closes the connection.
  const cancel = () => reader.cancel().catch(() => {});
  signal.addEventListener("abort", cancel);
  const pull = async (controller: ReadableStreamDefaultController<Uint8Array>) => {
    const { done, value } = await monitor.waitForNode(reader.read(), 0, signal);
    // A cancelled reader reports a normal end, which would make a truncated message look complete.
    signal.throwIfAborted();
    return done ? controller.close() : controller.enqueue(value);
  };
  return new ReadableStream({ pull, cancel }, { highWaterMark: 0 });
}
