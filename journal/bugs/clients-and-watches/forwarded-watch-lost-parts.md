# K20: a forwarded Go watch lost the first parts of a large event

**Found by** an independent model-run test of the clients.

**Symptom.** At 30 Mbit/s the watch was `AGREED` for good with 925 of 4,000 cells.

**Cause.** A part took longer than two heartbeats, so the forwarding node reported the owner as unreachable between two parts.
`joinEvents` assumed that a snapshot would follow and dropped the earlier parts, but the same stream continued.

**Fix.** The parts stay until the event is complete or a snapshot replaces them. It costs nothing. The TypeScript client passes each part on, and was right.

**Test.** `TestWatchKeepsThePartsAroundAReportOfSilence`.
