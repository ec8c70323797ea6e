import { type ServerResponse, createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import type { TestContext } from "node:test";
import { type DescMessage, type MessageInitShape, create, toBinary } from "@bufbuild/protobuf";

/** Returns the URL of a server that passes each call to respond, until the test ends. */
export async function startNode(t: TestContext, respond: (response: ServerResponse, method: string, body: Promise<Uint8Array>) => unknown): Promise<string> {
  const server = createServer((request, response) => {
    const method = request.url!.split("/").at(-1)!;
    // The body of a request that is aborted stays pending.
    const body = new Promise<Uint8Array>((resolve) => buffer(request).then(resolve, () => {}));
    respond(response.setHeader("Content-Type", method === "Watch" ? "application/connect+proto" : "application/proto"), method, body);
  });
  await new Promise<void>((resolve) => server.listen(0, "127.0.0.1", resolve));
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** Answers a probe, or any other call, like a node that reaches no owner. */
export function refuseAsUnavailable(response: ServerResponse): void {
  response.writeHead(503, { "Content-Type": "application/json" }).end(JSON.stringify({ code: "unavailable", message: "the tile has no owner in reach" }));
}

export function encodeMessage<Schema extends DescMessage>(schema: Schema, message: MessageInitShape<Schema>): Uint8Array {
  return toBinary(schema, create(schema, message));
}
