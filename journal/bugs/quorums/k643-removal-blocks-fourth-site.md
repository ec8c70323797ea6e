# K643: a generation that adds a fourth site and removes a temporary replica's node waits

**Found by** an independent model-run test of [K246's fix](k246-moved-voter-is-excluded-first.md), on real processes. That fix has caused it. Open.

**Symptom.** A site was down. One generation added a fourth site, and removed a running node with a temporary replica. The apply timed out, and advised waiting for the third site. Two generations completed, and no write was lost.

**Cause.** A running temporary replica stays until the failed site's replica is back or replaced. The generation takes effect only after the removal, so the repair cannot use the fourth site.

**Not attempted.** K246's fix stays, since without it one failure during the removal halts the tile.

**Test.** `removal_with_fourth_site` in `test/knownbugs` is expected to fail.
