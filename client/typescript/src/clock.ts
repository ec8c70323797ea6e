let [elapsedMs, lastWallMs, lastMonotonicMs] = [0, Date.now(), performance.now()];

/**
 * Returns a time that never runs backwards, unlike Date.now(), and advances while the computer is suspended, unlike
 * performance.now(). A forward step of the wall clock counts as a suspension, which can only overstate an age.
 */
export function readClockMs(): number {
  const [wallMs, monotonicMs] = [Date.now(), performance.now()];
  // Date.now() has a resolution of 1 ms, so only a larger difference is a suspension.
  const suspendedMs = wallMs - lastWallMs - (monotonicMs - lastMonotonicMs);
  elapsedMs += monotonicMs - lastMonotonicMs + (suspendedMs > 10 ? suspendedMs : 0);
  [lastWallMs, lastMonotonicMs] = [wallMs, monotonicMs];
  return elapsedMs;
}
