// The page's clock, which advances while the computer is suspended.

export { readClockMs } from "../../client/typescript/src/clock";

/** A response describes an unknown instant between these two times. */
export interface Timing {
  requestMs: number;
  responseMs: number;
}
