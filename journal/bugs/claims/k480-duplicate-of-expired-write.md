# K480: the duplicate of an expired write committed as a forwarded claim

**Found by** an independent model-run test as a lead, and by `TestRandomRetriesCommitAtMostOnce` in 3 of 24 seeds.

**Symptom.** A tile with a reused name refused a stamp below its floor, and the client sent the write again under a new ID. Applies then gave the strip another
deciding tile, or made the field exclusive. A duplicate of the first attempt was forwarded, and committed.

**Cause.** The floor refuses only the requests that the tile counts itself. It cannot apply to forwarded claims, whose stamps are in the deciding tile's range.

The bound of [K346](k346-routes-lost-with-their-tile.md) refused some such duplicates, but none after the tile's retry window, with a stamp beyond it, or of a producer that has routes.

**Fix** (`core/tile/logged_refusals.go`). The tile commits the refused sequence under a pseudo-producer of that ID before it answers. It forwards no sequence up to that one, unless it has logged its route.
No ID expires by this and no stamp is advised, so the clients' choice of producers is as before. The record is kept as long as a route, and needs cluster version 7.

| Rejected | Objection |
|---|---|
| The age 0 for each stamp below the floor | Each new client behind a browser or proxy would have an unknown first write at such a tile, for good. |
| Log the refusal as a shared route | One stamp from a wrong clock would expire all producers of that field. |
| Log it among the producer's routes | A producer with routes skips the bound of K346, and every write of the tile would search the routes. |
| A new retry window with each definition of the tile | Its advice is 10 minutes ahead, which makes K346 more likely. |

**Cost.** At a tile with a reused name or a recreated log, each new client's first refusal takes a commit. Beyond 65,536 such IDs in 10 minutes, the refusal has the age 0 instead ([K620](k620-full-refusal-list.md)). An accepted write does no more work.

**Tests.** `TestDuplicateOfAnExpiredWriteIsNotForwardedAsAClaim`, `routed_producer_passes_own_expiry.py`, and seed 1010 of `TestRandomRetriesCommitAtMostOnce`.
