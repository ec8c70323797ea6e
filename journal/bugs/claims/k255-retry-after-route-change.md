# K255: a retry committed again after its claim route had changed

**Found by** an independent model-run test of retries on real processes.

**Symptom.** A field or strip was removed and added again, with another `exclusive` or another deciding tile. The retry of a committed request
then committed a second time, over a later claim. With the field merely removed, a committed claim could be answered as `aborted`.

**Cause.** The present topology chose the tile that searches for the receipt, and the receipt was at the tile that an earlier one had chosen.

| Option | Verdict |
|---|---|
| Refuse producers older than the new field, as after a takeover | Needs a new lineage and correct client clocks. A tile cannot expire a producer for one field only. |
| Refuse the apply for 10 minutes | Needs a list of removed names, and blocks the only way to change `exclusive`. |
| The called tile counts the sequence under the producer's own name | The ID would have to be in the ranges of issue times of two tiles, which may be disjoint. |
| The called tile logs where each sequence goes (chosen) | No clock and no new encoding: the route is a receipt of a pseudo-producer. |

**Fix** (`core/tile/claim_routes.go`). The called tile answers from its own receipts first. It commits the route before it forwards a claim,
and refuses with `out_of_range` an attempt whose route differs. That includes a takeover; see [K426](k426-retry-passes-a-takeover.md).

Routes need [cluster version 7](../../decisions/cluster-version-7.md), since 0971154d would count them among its producers without a timestamp.

**Costs.** A forwarded claim with a sequence waits for one more commit, so its called tile needs a backup. A tile holds the routes of 65,536
producers without a timestamp, and refuses further ones until some have been idle for 10 minutes. See also [K346](k346-routes-lost-with-their-tile.md) and [K347](k347-routes-fill-their-table.md).

**Not covered.** Routes are forgotten like IDs without a timestamp, so the guarantee lasts 10 idle minutes, and 24 hours below 1,024 of them.

**Below version 7** an attempt has no route, so [`apply` refuses](../../decisions/applies-before-finalization.md) the changes that would give it another, until 10 minutes after the finalization. That record says what is left.
No later release can stop an apply by a controller of 0971154d.

**Tests.** `TestRetryDoesNotCommitAgainAfterItsRouteHasChanged`, `TestUnsafeApplyIsRefusedUntilTheFinalization`, `route_changes_after_finalization.py`. `retry_after_field_change` in `test/knownbugs` is expected to fail.
