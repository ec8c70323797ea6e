// Calls to the node that served the page. It forwards reads to the owner of the tile. The page uses the
// TypeScript client's transport and not its Client, because it must show a failure instead of retrying it.

import { Code, ConnectError } from "../../client/typescript/src/index";
import { createService, type Service } from "../../client/typescript/src/transport";

export * from "../../client/typescript/src/gen/sheaf/v1/sheaf_pb";
export type { Service };
export { Code, ConnectError };

export function createNodeService(token: string): Service {
  return createService("/", { token });
}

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
