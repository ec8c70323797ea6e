// The page's clock.

let [elapsedMs, lastWallMs, lastMonotonicMs] = [0, Date.now(), performance.now()];

/** Never runs backwards, unlike Date.now(), and advances while the computer is suspended, unlike performance.now(). */
export function readClockMs(): number {
  const [wallMs, monotonicMs] = [Date.now(), performance.now()];
  // Date.now() has a resolution of 1 ms, so only a larger difference is a suspension.
  const suspendedMs = wallMs - lastWallMs - (monotonicMs - lastMonotonicMs);
  elapsedMs += monotonicMs - lastMonotonicMs + (suspendedMs > 10 ? suspendedMs : 0);
  [lastWallMs, lastMonotonicMs] = [wallMs, monotonicMs];
  return elapsedMs;
}

/** A response describes an unknown instant between these two times. */
export interface Timing {
  requestMs: number;
  responseMs: number;
}
