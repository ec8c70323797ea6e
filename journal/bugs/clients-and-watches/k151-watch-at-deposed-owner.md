# K151: a watch stayed at a deposed owner that was cut off

**Found by** an independent model-run test of the clients.

**Symptom.** The owner lost its peers and still answered clients. For the whole cut, a watch kept the old value, unsettled with
`NEIGHBOUR_UNREACHABLE`, although the tile had a new owner. Both clients and a forwarding node were affected.

**Cause.** All three look for another owner on `OWNER_UNCONFIRMED`. The owner renewed its lease only when it sent to a neighbour, and it sends
nothing to an unreachable one. It thus never noticed the loss of its backups, and `findReason` named the neighbour first in any case.

**Fix.** A watch whose round times out renews an expired lease. Once a renewal has failed, which takes 0.9 s, the reason is `OWNER_UNCONFIRMED`
until a backup grants a lease again.

**Cost.** A watched tile probes a backup about once in each check while its neighbour is unreachable, as it does otherwise.
A watcher at an owner that has lost both its backups and its neighbour gets `OWNER_UNCONFIRMED`, like a reader there.

**Regression.** An independent model-run test of the fix put a TypeScript client on the owner's side of the cut. After 1 s of the new reason, its watch
penalised the owner's URL, although no other seed answered. All calls then waited 3 s for each silent seed, repeatedly, which breaks R2 and P8.
The watch now opens a second stream at another seed, and leaves only once that reaches a confirmed owner. The same holds for `NODE_UNREACHABLE`.
This costs each such watch up to one more stream a second, for at most 3 s each. Probes and the move happen at events, so the move takes at least one more heartbeat.

**Test.** internal/testing/sim/scenario/unconfirmed_watch_test.go, and client/typescript/test/watch.ts for the regression.
