// Waits that a timeout or an AbortSignal can end.

import { Code, ConnectError } from "@connectrpc/connect";

const minBackoffMs = 10;
const maxBackoffMs = 500;

/** Throws if signal is aborted. */
export function checkSignal(signal: AbortSignal | undefined): void {
  if (signal?.aborted) {
    const code = signal.reason?.name === "TimeoutError" ? Code.DeadlineExceeded : Code.Canceled;
    throw new ConnectError("the call's signal was aborted", code, undefined, undefined, signal.reason);
  }
}

const listenersBySignal = new WeakMap<AbortSignal, Set<() => void>>();

/** Calls listener when signal is aborted, until the result is called. All share one event listener, since Node.js warns of more than ten. */
export function listenForAbort(signal: AbortSignal | undefined, listener: () => void): () => void {
  if (!signal) {
    return () => {};
  }
  const listeners = listenersBySignal.get(signal) ?? new Set();
  if (!listenersBySignal.has(signal)) {
    listenersBySignal.set(signal, listeners);
    signal.addEventListener("abort", () => listeners.forEach((notify) => notify()), { once: true });
  }
  listeners.add(listener);
  return () => listeners.delete(listener);
}

/** Like setTimeout, which however treats a delayMs of 2^31 or more, such as Infinity, as 1 ms. */
export function startTimer(callback: () => void, delayMs: number): ReturnType<typeof setTimeout> {
  return setTimeout(callback, Math.min(delayMs, 2 ** 31 - 1));
}

/** Like startTimer, but in Node.js the timer does not keep the program running. */
export function startBackgroundTimer(callback: () => void, delayMs: number): ReturnType<typeof setTimeout> {
  const timer = startTimer(callback, delayMs);
  (timer as { unref?(): void }).unref?.();
  return timer;
}

/** Returns the result of promise, or undefined once timeoutMs has passed. It throws as soon as signal is aborted. */
export async function waitWithTimeout<Result>(promise: Promise<Result>, timeoutMs: number, signal?: AbortSignal): Promise<Result | undefined> {
  let endWait = () => {};
  const timeout = new Promise<undefined>((resolve) => (endWait = () => resolve(undefined)));
  const timer = startTimer(endWait, signal?.aborted ? 0 : timeoutMs);
  const stopListening = listenForAbort(signal, endWait);
  try {
    const result = await Promise.race([promise, timeout]);
    checkSignal(signal);
    return result;
  } finally {
    clearTimeout(timer);
    stopListening();
  }
}

export async function waitForRetry(failureCount: number, signal: AbortSignal | undefined): Promise<void> {
  const backoffMs = Math.min(minBackoffMs * 2 ** failureCount, maxBackoffMs);
  await waitWithTimeout(new Promise(() => {}), backoffMs * (0.5 + Math.random() / 2), signal);
}

/** This is the peak rate of a node's reads. */
const refusedReadIntervalMs = 5;

/** Spaces the retries of all reads that a node has refused for its load, which would otherwise grow with their number. */
export class RetryPacer {
  readonly #nextTimesByUrl = new Map<string, number>();

  /** Resolves to false at once if the turn would come after deadline. */
  async waitForTurn(url: string, deadline: number, signal: AbortSignal | undefined): Promise<boolean> {
    const now = performance.now();
    const turnTime = Math.max(this.#nextTimesByUrl.get(url) ?? now, now);
    if (turnTime > deadline) {
      return false;
    }
    this.#nextTimesByUrl.set(url, turnTime + refusedReadIntervalMs);
    await waitWithTimeout(new Promise(() => {}), turnTime - now, signal);
    return true;
  }
}
