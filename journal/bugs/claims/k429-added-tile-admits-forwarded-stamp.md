# K429: a tile that was added again commits a claim that its predecessor had forwarded

**Found by** an independent model-run test on real processes. 0971154d has it too. It is fixed for an added tile, and open for a recreated log.

**Symptom.** The deciding tile had a reused name, so a claim had a stamp of the second range. The called tile and the strip were added again, with that tile deciding, and the retry committed again.
The same happens if the field has become ordinary.

**Cause.** The tile's floor refuses only what its earlier log has admitted itself. The bound of [K346](k346-routes-lost-with-their-tile.md) applies only to claims that the tile forwards.

**The fix that failed.** That bound was also applied to the requests that the tile counts itself. Each independent test of it found a lost write:
[K485](k485-expiry-splits-ordinary-writes.md), and after a restriction to exclusive fields [K487](k487-claim-passes-own-expiry.md) and [K488](k488-former-claim-field-splits-producer.md).
Each needs one reused tile name, where K429 needs two and a reused strip, so the mechanism was deleted.

**Fix.** A tile that is added under a used name gets a range of stamps that no log of any tile has had (`topology/issue_time.go`). Its floor then refuses whatever its predecessor has forwarded,
with the ordinary expiry of a whole ID. That needs no clock, no new refusal and no cluster version, since every release reads such a floor.

**Cost.** All names now share the 900 ranges below 2^53, for which this option had been rejected. One is used up only when a name is reused after another reuse, so it takes 900 such applies in a row.
Both clients use 64-bit stamps. Two tiles that are added again in different applies now differ in their ranges, so a claim between them more often has the [expiry with the age 0](k425-advised-stamp-becomes-invalid.md).

**What is left.** A recreated log still takes the next range of its own name. The controller grants it in its event loop, which has no decoded lineage, and a mass recreation would use a range for each pass.
A controller of 0971154d also adds a tile as before ([K255](k255-retry-after-route-change.md)).

**Tests.** `readded_tile_admits_stamp_of_former_decider.py` in both forms, `TestRetryCommitsOnceAcrossAChangeOfTheDecidingTile`, `TestAddedTileGetsARangeAboveThoseOfAllOtherLogs`,
and seeds 4, 1005 and 1021 of `TestRandomRetriesCommitAtMostOnce`. `retry_at_recreated_tile` is expected to fail.
