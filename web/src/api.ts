// Calls to the node that served the page. It forwards reads to the owner of the tile.

import { Code, ConnectError, createClient } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import { SheafService } from "./gen/sheaf/v1/sheaf_pb";

export function createHeaders(token: string): Record<string, string> {
  return token === "" ? {} : { Authorization: `Bearer ${token}` };
}

export const client = createClient(SheafService, createConnectTransport({ baseUrl: "/", useBinaryFormat: true }));

/** A failed call, in a form that can cross a worker boundary. */
export interface Failure {
  message: string;
  needsToken: boolean;
}

export function describeFailure(cause: unknown): Failure {
  const error = ConnectError.from(cause);
  return {
    message: error.code === Code.DeadlineExceeded ? "no response before the timeout" : error.rawMessage,
    needsToken: error.code === Code.Unauthenticated || error.code === Code.PermissionDenied,
  };
}
