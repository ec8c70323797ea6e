// A scripted cluster that serves the dashboard, and a page on a fake clock.

import { create, fromBinary, toBinary, type DescMessage, type MessageInitShape } from "@bufbuild/protobuf";
import { readFile } from "node:fs/promises";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import type { TestContext } from "node:test";
import * as api from "../src/api";
import { createPage, waitUntil } from "./page";

type CallKind = "probe" | "survey" | "read" | "file" | "totals";
const contentTypes: Record<string, string> = { html: "text/html", js: "text/javascript", css: "text/css", svg: "image/svg+xml" };

/** Tile i is PREFIXi on node n(i mod nodeCount). Overlap oi joins tile i mod tileCount to a later one, and carries strip si. */
export class MockCluster {
  prefix = "t";
  topologyDigest = 1n;
  generation = 1n;
  revision = 1n;
  /** By tile, the preferred nodes that differ from the default. */
  placements: Record<string, string> = {};
  /** Further fields of every cluster status. */
  status: Pick<MessageInitShape<typeof api.GetClusterStatusResponseSchema>, "controller" | "lowestRevision" | "lowestGeneration" | "vacantNodes" | "redundancyRestored" | "nodes" | "machineCount" | "energy" | "sites" | "cutLinks"> = {};
  token = "";
  /** The response to every fault, or undefined for a page without fault controls. */
  faultMessage?: string;
  /** The label "name" of the first tiles. */
  labels: string[] = [];
  /** The cells of both sides of every overlap. */
  cells: MessageInitShape<typeof api.CellSchema>[] = [];
  unreachableNodes: string[] = [];
  ownerlessTiles: string[] = [];
  movedTiles: { tile: string; node: string }[] = [];
  failoverCount = 0n;
  /** The overlaps that surveys and reads report as unsettled. */
  cutOverlaps = new Set<string>();
  /** The overlaps that no survey lists, as if neither tile had an owner. */
  unreportedOverlaps = new Set<string>();
  /** The private strips of the first tile. */
  privateStrips: string[] = [];
  /** By tile, fields that replace those of every ReadOverlap response. */
  sides: Record<string, Pick<MessageInitShape<typeof api.ReadOverlapResponseSchema>, "cells" | "status" | "reason" | "version">> = {};
  /** The responses to calls of these kinds are queued in heldResponses. */
  heldKinds: CallKind[] = [];
  heldResponses: (() => void)[] = [];
  /** The stored topology has no index, as during an upgrade. */
  lacksIndex = false;
  /** The tiles of the token's limit. */
  permittedTiles?: string[];
  /** The number of GetTopologyFile calls, and the most overlaps that a cluster status has listed. */
  costs = { fileCount: 0, maxListedOverlapCount: 0 };

  constructor(
    public tileCount = 2,
    public overlapCount = 1,
    public nodeCount = 2,
  ) {}

  releaseResponses(): void {
    this.heldKinds = [];
    for (const send of this.heldResponses.splice(0)) send();
  }

  async handleRequest(request: IncomingMessage, response: ServerResponse): Promise<void> {
    const name = request.url!.split("/").at(-1) || "index.html";
    if (name === "faults") return void response.writeHead(this.faultMessage === undefined ? 404 : 200).end(request.method === "GET" ? "{}" : this.faultMessage);
    if (request.method === "GET") return void response.setHeader("Content-Type", contentTypes[name.split(".").at(-1)!]).end(await readFile(`static/${name}`));
    const respond = <Schema extends DescMessage>(schema: Schema, message: MessageInitShape<Schema>, kind?: CallKind) => {
      const send = () => void response.setHeader("Content-Type", "application/proto").end(toBinary(schema, create(schema, message)));
      if (kind !== undefined && this.heldKinds.includes(kind)) this.heldResponses.push(send);
      else send();
    };
    if (this.token !== "" && request.headers.authorization !== `Bearer ${this.token}`) return void response.writeHead(401).end();
    const body = await buffer(request);
    if (name === "GetTopology") return respond(api.GetTopologyResponseSchema, this.describeTopology());
    if (name === "ReadOverlap") {
      const { tile, overlap, atVersion } = fromBinary(api.ReadOverlapRequestSchema, body);
      if (atVersion !== 0n) return void response.writeHead(404).end();
      return respond(api.ReadOverlapResponseSchema, { cells: this.cells, ...this.describeOverlap(overlap), ...this.sides[tile] }, "read");
    }
    const { topologyDigest, revision, overlapCount, nodeCount, unreachableNodes, ownerlessTiles, movedTiles, failoverCount } = this;
    if (name === "GetTopologyFile") {
      this.costs.fileCount++;
      return respond(api.GetTopologyFileResponseSchema, { generation: this.generation, file: Buffer.from(this.formatTopologyFile()) }, "file");
    }
    if (name === "GetTileLinks" && this.lacksIndex) return void response.writeHead(400, { "Content-Type": "application/json" }).end('{"code":"failed_precondition"}');
    if (name === "GetTileLinks") return respond(api.GetTileLinksResponseSchema, { topologyDigest, links: this.listLinks(() => true) });
    if (name === "FindOverlaps") return respond(api.FindOverlapsResponseSchema, { topologyDigest, ...this.findOverlaps(fromBinary(api.FindOverlapsRequestSchema, body).name) });
    const { nodesOnly, includeOverlaps, includeStrips, includeLinks, selectedTiles } = fromBinary(api.GetClusterStatusRequestSchema, body);
    const selected = new Set(selectedTiles);
    const overlaps = [...Array(nodesOnly || !includeOverlaps ? 0 : overlapCount).keys()]
      .filter((index) => !this.unreportedOverlaps.has(`o${index}`) && (selected.size === 0 || this.listOverlapTiles(index).every((tile) => selected.has(tile))))
      .map((index) => ({ overlap: `o${index}`, tiles: this.listOverlapTiles(index), strips: includeStrips ? [`s${index}`] : [], ...this.describeOverlap(`o${index}`) }));
    this.costs.maxListedOverlapCount = Math.max(this.costs.maxListedOverlapCount, overlaps.length);
    const status = { ...this.status, topologyDigest, revision, overlapCount, nodeCount, unreachableNodes, ownerlessTiles, movedTiles, failoverCount, overlaps };
    const tokenScope = this.permittedTiles && { tiles: includeOverlaps ? this.permittedTiles : [] };
    const totals = includeLinks ? this.describeTotals() : {};
    respond(api.GetClusterStatusResponseSchema, { ...status, ...totals, tokenScope }, includeLinks ? "totals" : includeOverlaps ? "survey" : "probe");
  }

  private describeTotals() {
    const worstOverlaps = [...this.cutOverlaps].slice(0, 20).map((overlap) => ({ overlap, tiles: this.listOverlapTiles(Number(overlap.slice(1))) }));
    return { worstOverlaps, agreedLinks: this.listLinks((overlap) => !this.cutOverlaps.has(overlap) && !this.unreportedOverlaps.has(overlap)) };
  }

  /** Each overlap is a link of its own. */
  private listLinks(isCounted: (overlap: string) => boolean) {
    const overlaps = [...Array(this.overlapCount).keys()].filter((index) => isCounted(`o${index}`));
    const [coordinators, followers] = [0, 1].map((side) => overlaps.map((index) => this.listOverlapTileIndexes(index)[side]));
    return { coordinators, followers, overlapCounts: overlaps.map(() => 1) };
  }

  private findOverlaps(name: string) {
    const overlaps = [...Array(this.overlapCount).keys()].filter((index) => [`o${index}`, `s${index}`, ...this.listOverlapTiles(index)].includes(name));
    return {
      overlaps: overlaps.map((index) => ({ name: `o${index}`, tiles: this.listOverlapTiles(index), strips: [`s${index}`] })),
      privateStripTile: this.privateStrips.includes(name) ? `${this.prefix}0` : "",
    };
  }

  private listOverlapTileIndexes(index: number): number[] {
    return [index, index + 1 + Math.floor(index / this.tileCount)].map((tile) => tile % this.tileCount);
  }

  private listOverlapTiles(index: number): string[] {
    return this.listOverlapTileIndexes(index).map((tile) => `${this.prefix}${tile}`);
  }

  private formatTopologyFile(): string {
    return JSON.stringify({
      cluster_id: "mock",
      tiles: this.describeTopology().tiles!.map(({ name }, index) => ({ name, private_strips: index === 0 ? this.privateStrips : undefined })),
      overlaps: Array.from({ length: this.overlapCount }, (_, index) => ({ name: `o${index}`, tiles: this.listOverlapTiles(index), strips: [{ name: `s${index}` }] })),
    });
  }

  private describeTopology(): MessageInitShape<typeof api.GetTopologyResponseSchema> {
    const columnCount = Math.ceil(Math.sqrt(this.tileCount));
    return {
      clusterId: "mock",
      generation: this.generation,
      revision: this.revision,
      topologyDigest: this.topologyDigest,
      nodes: Array.from({ length: this.nodeCount }, (_, index) => ({ name: `n${index}`, machine: `m${index}` })),
      tiles: Array.from({ length: this.tileCount }, (_, index) => ({
        name: `${this.prefix}${index}`,
        node: this.placements[`${this.prefix}${index}`] ?? `n${index % this.nodeCount}`,
        labels: { name: this.labels[index] ?? "" },
        location: [(index % columnCount) / 100, Math.floor(index / columnCount) / 100],
      })),
    };
  }

  private describeOverlap(name: string) {
    if (this.cutOverlaps.has(name)) return { status: api.OverlapStatus.UNSETTLED, reason: api.UnsettledReason.NEIGHBOUR_UNREACHABLE };
    return { status: api.OverlapStatus.AGREED, version: 1n, residual: 0 };
  }
}

/** Opens the dashboard of cluster. Its clock advances only in page.clock.runFor, and by 1 ms in each check of waitForText. */
export async function openDashboard(context: TestContext, cluster: MockCluster, options?: Parameters<typeof createPage>[0]) {
  const server = createServer((request, response) => void cluster.handleRequest(request, response).catch(() => response.destroy()));
  await new Promise<void>((resolve) => server.listen(0, "127.0.0.1", resolve));
  const page = await createPage(options);
  context.after(async () => {
    await page.close();
    server.close().closeAllConnections();
  });
  await page.addInitScript(() => {
    const { postMessage } = Worker.prototype;
    Worker.prototype.postMessage = function (message) {
      if ("view" in message) Object.assign(window, { lastRasterRequest: message });
      // The fake clock does not reach workers, so a held survey would otherwise expire in real time.
      postMessage.call(this, "timeoutMs" in message ? { ...message, timeoutMs: 600_000 } : message);
    };
  });
  await page.clock.install({ time: 0 });
  await page.clock.pauseAt(3_600_000);
  await page.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}/`);
  const waitForText = (selector: string, text: string | RegExp) =>
    waitUntil(`${selector} contains ${text}`, async () => {
      await page.clock.runFor(1);
      return page.locator(selector, { hasText: text }).first().isVisible();
    });
  return { page, waitForText };
}
