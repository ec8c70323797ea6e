# K339: a large district or stream could not resume

**Found by** an independent model-run test of the clients.

**Symptom.** A district of 10,500 overlaps with long names ended with `invalid_argument` at its first reconnection. The cursors of a large cluster exceeded the same limit of 4 MiB.

**Cause.** Both clients sent a resume point for every subject.

**Fix.** They send those that fit, the strips first, and the other subjects get snapshots. A cursor cannot be left out, so `StreamChanges` accepts 20 MiB, which holds the largest topology's names and cursors.

A node that forwards a watch had the same fault: with 21,000 long names, the watch ended with `resource_exhausted` when its owner changed. It now leaves out the digests that do not fit too.

**Cost.** Snapshots for the overlaps beyond the limit. A read token can send a request of 20 MiB, which counts against `receiving_bytes`.

**Tests.** `forwarded_watch_cannot_resume.py`, `TestResumedWatchFitsInOneRequest`, `TestChangesAcceptACursorForEachTileOfTheLargestTopology`, and one in `client/typescript/test/watch.ts`.
