# K151: a watch stayed at a deposed owner that was cut off

**Found by** an independent model-run test of the clients.

**Symptom.** The owner lost its peers and still answered clients. For the whole cut, a watch kept the old value, unsettled with
`NEIGHBOUR_UNREACHABLE`, although the tile had a new owner. Both clients and a forwarding node were affected.

**Cause.** All three look for another owner on `OWNER_UNCONFIRMED`. The owner renewed its lease only when it sent to a neighbour, and it sends
nothing to an unreachable one. It thus never noticed the loss of its backups, and `findReason` named the neighbour first in any case.

**Fix.** A watch whose round times out renews an expired lease. Once a renewal has failed, which takes 0.9 s, the reason is `OWNER_UNCONFIRMED`
until a backup grants a lease again. The clients are unchanged.

**Cost.** A watched tile probes a backup about once in each check while its neighbour is unreachable, as it does otherwise.
A watcher at an owner that has lost both its backups and its neighbour gets `OWNER_UNCONFIRMED`, like a reader there.

**Test.** internal/testing/sim/scenario/unconfirmed_watch_test.go.
