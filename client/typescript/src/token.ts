// Authenticates each request, and follows a token that is replaced.

import { Code, ConnectError, type Interceptor } from "@connectrpc/connect";
import { waitWithTimeout } from "./wait.js";

type TokenSource = string | (() => string | Promise<string>);

async function readToken(source: TokenSource, timeoutMs: number, signal: AbortSignal): Promise<string> {
  try {
    const result = typeof source === "string" ? source : source();
    const token = typeof result === "string" ? result : await waitWithTimeout(result, timeoutMs, signal);
    if (token === undefined) {
      throw new Error(`it has returned no token within responseTimeoutMs (${timeoutMs})`);
    }
    return token.trim();
  } catch (cause) {
    const message = `the token function has failed: ${ConnectError.from(cause).rawMessage}`;
    throw new ConnectError(message, Code.Unavailable, { "Sheaf-Outcome": "refused" }, undefined, cause);
  }
}

/** The refusal of a token that has been replaced meanwhile becomes transient, so the call is repeated like any other. */
export function createTokenInterceptor(source: TokenSource, timeoutMs: number): Interceptor {
  return (next) => async (request) => {
    const token = await readToken(source, timeoutMs, request.signal);
    request.header.set("Authorization", `Bearer ${token}`);
    const convertError = async (cause: unknown): Promise<never> => {
      const isRefusal = cause instanceof ConnectError && cause.code === Code.Unauthenticated;
      if (isRefusal && (await readToken(source, timeoutMs, request.signal).catch(() => token)) !== token) {
        throw new ConnectError(`the call's token has been replaced: ${cause.rawMessage}`, Code.Unavailable, cause.metadata);
      }
      throw cause;
    };
    const response = await next(request).catch(convertError);
    if (!response.stream) {
      return response;
    }
    const messages = response.message[Symbol.asyncIterator]();
    const iterator = { next: () => messages.next().catch(convertError) };
    return { ...response, message: { [Symbol.asyncIterator]: () => iterator } };
  };
}
