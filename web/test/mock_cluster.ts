// A scripted cluster that serves the dashboard, and a page on a fake clock.

import { create, fromBinary, toBinary, type DescMessage, type MessageInitShape } from "@bufbuild/protobuf";
import { readFile } from "node:fs/promises";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import type { TestContext } from "node:test";
import * as api from "../src/gen/sheaf/v1/sheaf_pb";
import { createPage, waitUntil } from "./page";

type CallKind = "probe" | "survey" | "read";
const contentTypes: Record<string, string> = { html: "text/html", js: "text/javascript", css: "text/css", svg: "image/svg+xml" };

/** Tile i is PREFIXi on node n(i mod nodeCount). Overlap oi joins tile i mod tileCount to a later one. */
export class MockCluster {
  prefix = "t";
  topologyDigest = 1n;
  unreachableNodes: string[] = [];
  /** The overlaps that surveys and reads report as unsettled. */
  cutOverlaps = new Set<string>();
  /** The responses to calls of these kinds are queued in heldResponses. */
  heldKinds: CallKind[] = [];
  heldResponses: (() => void)[] = [];

  constructor(
    readonly tileCount = 2,
    readonly overlapCount = 1,
    readonly nodeCount = 2,
  ) {}

  async handleRequest(request: IncomingMessage, response: ServerResponse): Promise<void> {
    const name = request.url!.split("/").at(-1) || "index.html";
    if (request.method === "GET") return void response.setHeader("Content-Type", contentTypes[name.split(".").at(-1)!]).end(await readFile(`static/${name}`));
    const respond = <Schema extends DescMessage>(schema: Schema, message: MessageInitShape<Schema>, kind?: CallKind) => {
      const send = () => void response.setHeader("Content-Type", "application/proto").end(toBinary(schema, create(schema, message)));
      if (kind !== undefined && this.heldKinds.includes(kind)) this.heldResponses.push(send);
      else send();
    };
    const body = await buffer(request);
    if (name === "GetTopology") return respond(api.GetTopologyResponseSchema, this.describeTopology());
    if (name === "ReadOverlap") return respond(api.ReadOverlapResponseSchema, this.describeOverlap(fromBinary(api.ReadOverlapRequestSchema, body).overlap), "read");
    const { nodesOnly } = fromBinary(api.GetClusterStatusRequestSchema, body);
    const { topologyDigest, overlapCount, nodeCount, unreachableNodes } = this;
    const overlaps = Array.from({ length: nodesOnly ? 0 : overlapCount }, (_, index) => {
      const tiles = [index, index + 1 + Math.floor(index / this.tileCount)].map((tile) => `${this.prefix}${tile % this.tileCount}`);
      return { overlap: `o${index}`, tiles, ...this.describeOverlap(`o${index}`) };
    });
    respond(api.GetClusterStatusResponseSchema, { topologyDigest, overlapCount, nodeCount, unreachableNodes, overlaps }, nodesOnly ? "probe" : "survey");
  }

  private describeTopology(): MessageInitShape<typeof api.GetTopologyResponseSchema> {
    const columnCount = Math.ceil(Math.sqrt(this.tileCount));
    return {
      clusterId: "mock",
      generation: 1n,
      topologyDigest: this.topologyDigest,
      nodes: Array.from({ length: this.nodeCount }, (_, index) => ({ name: `n${index}`, machine: `m${index}` })),
      tiles: Array.from({ length: this.tileCount }, (_, index) => ({
        name: `${this.prefix}${index}`,
        node: `n${index % this.nodeCount}`,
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
export async function openDashboard(context: TestContext, cluster: MockCluster) {
  const server = createServer((request, response) => void cluster.handleRequest(request, response).catch(() => response.destroy()));
  await new Promise<void>((resolve) => server.listen(0, "127.0.0.1", resolve));
  const page = await createPage();
  context.after(async () => {
    await page.close();
    server.close().closeAllConnections();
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
