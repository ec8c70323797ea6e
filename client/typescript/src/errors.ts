// Classifies the errors of attempts.

import { Code, ConnectError } from "@connectrpc/connect";

/** Reports whether a node or proxy sent the error. No other error has response headers. */
export function isWireError(error: ConnectError): boolean {
  return !error.metadata.keys().next().done;
}

export function isTransient(error: ConnectError): boolean {
  return error.code === Code.Unavailable || error.code === Code.DeadlineExceeded || error.code === Code.ResourceExhausted;
}

/** Reports whether a read's session may have caused the error. After a restore, a node may report it as unavailable. */
export function isSessionRejection(error: ConnectError): boolean {
  return error.code === Code.InvalidArgument || error.rawMessage.includes("is from a later tile");
}

/** Node.js says only "fetch failed", and nests the reason in the error's cause. */
function findRootCause(error: Error): Error & { code?: unknown } {
  return error.cause instanceof Error ? findRootCause(error.cause) : error;
}

/** Reports whether Node.js rejected the node's certificate, and so sent no request. A browser does not reveal that. */
export function isCertificateError(error: ConnectError): boolean {
  return /^(CERT_|UNABLE_TO_|SELF_SIGNED_CERT|DEPTH_ZERO_SELF_SIGNED_CERT|ERR_TLS_CERT_ALTNAME)/.test(String(findRootCause(error).code));
}

/** Returns the error of an attempt at url. Connect gives a broken connection one of several codes, depending on the moment. */
export function normalizeError(url: string, cause: unknown): ConnectError {
  const error = ConnectError.from(cause);
  if (isWireError(error)) {
    return error;
  }
  const rootCause = findRootCause(error);
  const reason = ConnectError.from(rootCause).rawMessage || String(rootCause.code);
  const advice = isCertificateError(error) ? "; expected a certificate for that host from a trusted authority, such as the ca.crt in NODE_EXTRA_CA_CERTS" : "";
  return new ConnectError(`node at ${url}: ${reason}${advice}`, Code.Unavailable, undefined, undefined, cause);
}

/** Detects that a call's retries are futile, because it has tried every URL and none with a valid certificate answers. */
export class CertificateFailures {
  readonly #urls = new Set<string>();

  /** Takes the error of each attempt, and reports whether url has failed verification twice with no answer in between. */
  recordFailure(url: string, error: ConnectError): boolean {
    if (isWireError(error)) {
      this.#urls.clear();
    }
    if (!isCertificateError(error)) {
      return false;
    }
    const isRepeated = this.#urls.has(url);
    this.#urls.add(url);
    return isRepeated;
  }
}

/** Reports that the node runs, and that another attempt would add to its load. */
export function isOverloadRefusal(error: ConnectError): boolean {
  return isWireError(error) && error.code === Code.ResourceExhausted;
}
