import { type ServerResponse, createServer } from "node:http";
import type { AddressInfo } from "node:net";
import type { TestContext } from "node:test";
import { type DescMessage, type MessageInitShape, create, toBinary } from "@bufbuild/protobuf";

/** Returns the URL of a server that passes each call to respond, until the test ends. */
export async function startNode(t: TestContext, respond: (response: ServerResponse, method: string) => unknown): Promise<string> {
  const server = createServer((request, response) => {
    const method = request.url!.split("/").at(-1)!;
    request.resume();
    respond(response.setHeader("Content-Type", method === "Watch" ? "application/connect+proto" : "application/proto"), method);
  });
  await new Promise<void>((resolve) => server.listen(0, "127.0.0.1", resolve));
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

export function encodeMessage<Schema extends DescMessage>(schema: Schema, message: MessageInitShape<Schema>): Uint8Array {
  return toBinary(schema, create(schema, message));
}
