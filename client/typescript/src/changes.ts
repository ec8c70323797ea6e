// Continues a call of StreamChanges across failures.

import { Code, ConnectError } from "@connectrpc/connect";
import { CertificateFailures, isTransient } from "./errors.js";
import { Gap, type StreamChangesRequest, type StreamChangesResponse } from "./gen/sheaf/v1/changes_pb.js";
import type { Router } from "./router.js";
import { checkSignal, listenForAbort, waitForRetry } from "./wait.js";

/** The longest time between two responses of a running node. */
const heartbeatIntervalMs = 1_000;
/** A node that reaches no owner of some tile is left after a delay that outlasts a failover. Others may do no better, so it doubles. */
const minMoveDelayMs = 3_000;
const maxMoveDelayMs = 30_000;

export class ChangeStream {
  /** By tile, the cursor after the responses so far. */
  readonly #cursors: Map<string, Uint8Array>;
  /** The named tiles whose last part was a TILE_REMOVED. */
  readonly #removedTiles = new Set<string>();
  #moveDelayMs = minMoveDelayMs;
  #hasResponse = false;
  #failureCount = 0;

  /** request must be a copy, which the stream changes. */
  constructor(
    private readonly router: Router,
    private readonly request: StreamChangesRequest,
    private readonly signal: AbortSignal | undefined,
  ) {
    this.#cursors = new Map(Object.entries(request.cursors));
    request.tiles = [...new Set(request.tiles)];
  }

  async *streamResponses(): AsyncGenerator<StreamChangesResponse, never> {
    const openDeadline = performance.now() + this.router.retryTimeoutMs;
    const certificateFailures = new CertificateFailures();
    const failedUrls = new Set<string>();
    for (;;) {
      checkSignal(this.signal);
      const url = this.router.chooseUrl("", failedUrls);
      try {
        yield* this.#receiveResponses(url);
      } catch (cause) {
        checkSignal(this.signal);
        const error = this.router.recordFailure("", url, cause);
        const isFutile = !this.#hasResponse && (certificateFailures.recordFailure(url, error) || performance.now() >= openDeadline);
        if (!isTransient(error) || isFutile) {
          throw error;
        }
        await waitForRetry(this.#failureCount++, this.signal);
      }
      failedUrls.add(url);
    }
  }

  /** Runs one call until it fails. It returns if another node should serve the stream. */
  async *#receiveResponses(url: string): AsyncGenerator<StreamChangesResponse, void> {
    const controller = new AbortController();
    // The caller may abort signal without ever resuming this generator.
    const stopListening = listenForAbort(this.signal, () => controller.abort());
    try {
      const service = this.router.createChangeAttempt(url, heartbeatIntervalMs);
      const request = { ...this.request, cursors: Object.fromEntries(this.#cursors) };
      let reachedAllTime = performance.now();
      for await (const response of service.streamChanges(request, { signal: controller.signal })) {
        const hasUnreachableTiles = response.unreachableTileCount > 0;
        this.#advanceRequest(response);
        yield response;
        if (!hasUnreachableTiles) {
          reachedAllTime = performance.now();
        } else if (performance.now() - reachedAllTime > this.#moveDelayMs) {
          this.#moveDelayMs = Math.min(2 * this.#moveDelayMs, maxMoveDelayMs);
          return;
        }
      }
      throw new ConnectError("the stream ended", Code.Unavailable);
    } finally {
      stopListening();
      controller.abort();
    }
  }

  /** Makes the next call continue after response. It takes out a removal that an earlier call has reported. */
  #advanceRequest(response: StreamChangesResponse): void {
    const { request } = this;
    this.#hasResponse = true;
    this.#failureCount = 0;
    response.tiles = response.tiles.filter(({ tile, cursor, gap }) => {
      if (gap !== Gap.TILE_REMOVED) {
        // The cursor is a view of the whole response.
        this.#cursors.set(tile, cursor.slice());
        this.#removedTiles.delete(tile);
      } else if (request.tiles.length === 0) {
        this.#cursors.delete(tile);
      } else if (this.#removedTiles.has(tile)) {
        return false;
      } else {
        // The name and its cursor stay, so that the next call covers a tile that is added under that name.
        this.#removedTiles.add(tile);
      }
      return true;
    });
    // A later "now" would leave out what has been written since this response.
    request.fromNow = false;
  }
}
