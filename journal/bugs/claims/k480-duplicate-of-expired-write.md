# K480: the duplicate of an expired write commits as a forwarded claim

**Found by** an independent model-run test as a lead, and by `TestRandomRetriesCommitAtMostOnce` in 3 of 24 seeds. It is open.

**Symptom.** A tile with a reused name refused a stamp below its floor, and the client sent the write again under a new ID. Applies then gave the strip another
deciding tile, or made the field exclusive. A duplicate of the first attempt was forwarded, and committed.

**Cause.** The floor refuses only the requests that the tile counts itself. It cannot apply to forwarded claims, whose stamps are in the deciding tile's range.

**Narrowed.** Within the tile's retry window, the bound of [K346](k346-routes-lost-with-their-tile.md) refuses the duplicate.
What is left is a duplicate that arrives after the window, or one with a stamp beyond the bound. The age 0 for such a stamp was deleted with the fix of [K429](k429-added-tile-admits-forwarded-stamp.md).
An independent model-run test found a third trigger: `refuseExpiredClaim` skips the bound for a producer that has routes, so its duplicate commits
within seconds even if the stamp is within the bound. No fix of that was tried.
With that age 0, the random test met this in about one seed of 150, such as 22.

| Option, none built | Objection |
|---|---|
| The age 0 for each stamp below the floor | Each new client behind a browser or proxy would have an unknown first write at such a tile, for good. |
| Log the refusal as a shared route | It costs a commit, and one stamp from a wrong clock would expire all producers of that field. |
| A new retry window with each definition of the tile | Its advice is 10 minutes ahead, which makes K346 more likely. It is the one left to try. |

**Test.** `duplicate_of_expired_write` and `routed_producer_passes_own_expiry.py` in `test/knownbugs` are expected to fail.
