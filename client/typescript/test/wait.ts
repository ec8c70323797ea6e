import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";

/** Only a hang reaches this timeout, even on a busy machine. */
export const hangTimeoutMs = 60_000;

export async function waitUntil(isDone: () => boolean | Promise<boolean>): Promise<void> {
  for (const deadline = performance.now() + hangTimeoutMs; !(await isDone()); await sleep(10)) {
    assert(performance.now() < deadline, `timeout while waiting for ${isDone}`);
  }
}
