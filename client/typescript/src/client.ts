import type { MessageInitShape } from "@bufbuild/protobuf";
import { ConnectError } from "@connectrpc/connect";
import { ChangeStream } from "./changes.js";
import { isOverloadRefusal, isSessionRejection, isWireError } from "./errors.js";
import { StreamChangesRequestSchema, type StreamChangesResponse } from "./gen/sheaf/v1/changes_pb.js";
import {
  type FindOverlapsResponse,
  GetDisagreementsRequestSchema,
  type GetDisagreementsResponse,
  type GetTopologyResponse,
  type ReadOverlapRequest,
  ReadOverlapRequestSchema,
  type ReadOverlapResponse,
  type ReadTileRequest,
  ReadTileRequestSchema,
  type ReadTileResponse,
  UnsettledReason,
  type WatchEvent,
  WatchRequestSchema,
  type WriteResult,
} from "./gen/sheaf/v1/sheaf_pb.js";
import { type CallOptions, type ClientOptions, Router, copyRequest } from "./router.js";
import type { Service } from "./transport.js";
import { Watch, defaultReadTimeoutMs } from "./watch.js";
import { TileWriter, type WriteInit } from "./write.js";

/** Ample for a busy one-core node to collect and fit 400,000 overlaps. */
const fitTimeoutMs = 30_000;

/** A client of one cluster. Keep one for the life of the process or page. It needs no closing. */
export class Client {
  readonly #router: Router;
  readonly #writersByTile = new Map<string, TileWriter>();

  constructor(options: ClientOptions) {
    this.#router = new Router(options);
  }

  /**
   * Applies writes to the tile atomically and exactly once, and resolves once they are durable on two machines.
   * It rejects only with a WriteFailure. The requests of one tile take effect in call order.
   */
  write(tile: string, writes: WriteInit[], { signal }: CallOptions = {}): Promise<WriteResult[]> {
    const writer = this.#writersByTile.get(tile) ?? new TileWriter(this.#router, tile);
    this.#writersByTile.set(tile, writer);
    return writer.write(writes, signal);
  }

  /** Reads one overlap. Unsettled is not an error: check status and conflictCount. */
  async readOverlap(init: MessageInitShape<typeof ReadOverlapRequestSchema>, { signal }: CallOptions = {}): Promise<ReadOverlapResponse> {
    return this.#read(copyRequest(ReadOverlapRequestSchema, init), (service) => service.readOverlap, signal);
  }

  /** Yields every page of a tile. Each is a read of its own. A change of owner between two pages fails with Aborted. */
  async *readTilePages(init: MessageInitShape<typeof ReadTileRequestSchema>, { signal }: CallOptions = {}): AsyncGenerator<ReadTileResponse, void> {
    const request = copyRequest(ReadTileRequestSchema, init);
    do {
      const page = await this.#read(request, (service) => service.readTile, signal);
      request.pageToken = page.nextPageToken;
      yield page;
    } while (request.pageToken);
  }

  /**
   * Yields the events of a tile's overlaps, across failures, until the loop ends or signal is aborted. When the node
   * fails or misses two heartbeats, each overlap gets an unsettled event with the reason NODE_UNREACHABLE.
   * With tiles or strips, one stream serves a district; keep a copy of the cells for each formatSubject.
   */
  async *watch(init: MessageInitShape<typeof WatchRequestSchema>, { signal }: CallOptions = {}): AsyncGenerator<WatchEvent, void> {
    yield* new Watch(this.#router, copyRequest(WatchRequestSchema, init), signal).streamEvents();
  }

  /**
   * Yields each committed request of the tiles, once and in each tile's order, across failures, until the loop ends or signal is aborted.
   * Some responses are empty. To resume in another process, store each tile's cursor with the effects of its changes.
   */
  async *streamChanges(init: MessageInitShape<typeof StreamChangesRequestSchema> = {}, { signal }: CallOptions = {}): AsyncGenerator<StreamChangesResponse, void> {
    yield* new ChangeStream(this.#router, copyRequest(StreamChangesRequestSchema, init), signal).streamResponses();
  }

  getTopology({ signal }: CallOptions = {}): Promise<GetTopologyResponse> {
    return this.#router.callWithRetries("", (service, options) => service.getTopology({}, options), { signal });
  }

  /** Returns the overlaps of the tile or strip with that name, or the overlap itself, wherever in the cluster they are. */
  findOverlaps(name: string, { signal }: CallOptions = {}): Promise<FindOverlapsResponse> {
    return this.#router.callWithRetries("", (service, options) => service.findOverlaps({ name }, options), { signal });
  }

  /** Ranks the overlaps by how far their tiles' readings differ, and names the biased tiles. */
  async getDisagreements(init: MessageInitShape<typeof GetDisagreementsRequestSchema> = {}, { signal }: CallOptions = {}): Promise<GetDisagreementsResponse> {
    const request = copyRequest(GetDisagreementsRequestSchema, init);
    const serverTimeoutMs = request.timeoutMs + fitTimeoutMs;
    return this.#router.callWithRetries("", (service, options) => service.getDisagreements(request, options), { signal, serverTimeoutMs });
  }

  /** Returns the URL to which the tile's calls go now. */
  getUrl(tile: string): string {
    return this.#router.chooseUrl(tile);
  }

  /** Returns the session of this client's latest write to the tile, or "". */
  getSession(tile: string): string {
    return this.#writersByTile.get(tile)?.session ?? "";
  }

  async #read<Request extends ReadOverlapRequest | ReadTileRequest, Response extends ReadOverlapResponse | ReadTileResponse>(
    request: Request,
    getMethod: (service: Service) => (request: Request, options: CallOptions) => Promise<Response>,
    signal: AbortSignal | undefined,
  ): Promise<Response> {
    const attempt = async (service: Service, options: CallOptions) => {
      const session = request.session || request.allowStale ? "" : this.getSession(request.tile);
      try {
        return await getMethod(service)(session ? { ...request, session } : request, options);
      } catch (cause) {
        const error = ConnectError.from(cause);
        if (!session || !isWireError(error) || isOverloadRefusal(error)) {
          throw cause;
        }
        // A confirmed read sees every acknowledged write. If it succeeds, a rejected session is of a tile that was created anew or restored.
        const response = await getMethod(service)(request, options);
        const writer = this.#writersByTile.get(request.tile);
        if (writer?.session === session && isSessionRejection(error)) {
          writer.session = "";
        }
        return response;
      }
    };
    const serverTimeoutMs = request.timeoutMs || defaultReadTimeoutMs;
    return this.#router.callWithRetries<Response>(request.tile, attempt, { signal, serverTimeoutMs, isUnconfirmed, isRead: true });
  }
}

/** Reports whether the response shows that no confirmed owner has answered. Such an owner marks every cell of a private strip as settled. */
function isUnconfirmed(response: ReadOverlapResponse | ReadTileResponse): boolean {
  if ("ownerUnconfirmed" in response && response.ownerUnconfirmed) {
    return true;
  }
  const state = "overlaps" in response ? response.overlaps[0] : response;
  return state ? state.reason === UnsettledReason.OWNER_UNCONFIRMED : response.cells[0]?.settled === false;
}
