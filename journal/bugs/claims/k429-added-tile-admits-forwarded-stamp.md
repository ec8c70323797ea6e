# K429: a tile that was added again commits a claim that its predecessor had forwarded

**Found by** an independent model-run test on real processes. 0971154d has it too. It is open: its fix was undone.

**Symptom.** The deciding tile had a reused name, so a claim had a stamp of the second range. The called tile and the strip were added again, with that tile deciding, and the retry committed again.
The same happens if the field has become ordinary.

**Cause.** The tile's floor refuses only what its earlier log has admitted itself. The bound of [K346](k346-routes-lost-with-their-tile.md) applies only to claims that the tile forwards.

**The fix that failed.** That bound was also applied to the requests that the tile counts itself. Each independent test of it found a lost write:
[K485](k485-expiry-splits-ordinary-writes.md), and after a restriction to exclusive fields [K487](k487-claim-passes-own-expiry.md) and [K488](k488-former-claim-field-splits-producer.md).
Each needs one reused tile name, where K429 needs two and a reused strip, so the mechanism was deleted.

**Rejected.** A floor above the ranges of all other tiles needs no clock, but the whole cluster would share the 900 ranges that a JavaScript number holds.

**Test.** Expected to fail: `readded_tile_admits_stamp_of_former_decider.py` in both forms, one case of `TestRetryCommitsOnceAcrossAChangeOfTheDecidingTile`,
and seed 4 of `TestRandomRetriesCommitAtMostOnce`. The two Go tests require exactly one such commit, and check everything else.
Of its seeds 1000 to 1059, two meet this bug (1005 and 1021) and one meets K480 (1010).
