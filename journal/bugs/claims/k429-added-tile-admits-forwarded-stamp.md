# K429: a tile that was added again committed a claim that its predecessor had forwarded

**Found by** an independent model-run test on real processes. 0971154d has it too.

**Symptom.** The deciding tile had a reused name, so a claim had a stamp of the second range. The called tile and the strip were added again, with that tile deciding, and the retry committed again.
The same happened if the field had become ordinary.

**Cause.** The tile's floor refuses only what its earlier log has admitted itself. The bound of [K346](k346-routes-lost-with-their-tile.md) applied only to claims that the tile forwards.

**Fix.** That bound also applies to the requests that the tile counts itself, if their field is exclusive. The advice is in the tile's own range, so one renewal suffices.

**What stays open.** The bound first applied to ordinary fields that were added later too. That lost ordinary writes ([K485](k485-expiry-splits-ordinary-writes.md)), and was undone.
`readded_tile_admits_stamp_of_former_decider.py --ordinary` is expected to fail.

**Rejected.** A floor above the ranges of all other tiles needs no clock, but the whole cluster would share the 900 ranges that a JavaScript number holds.

**Cost.** For 10 minutes such a tile advises stamps that are up to 10 minutes ahead. An ID that it has advised for another field is refused with the age 0, unless it has committed a request.

**Test.** `TestRetryCommitsOnceAcrossAChangeOfTheDecidingTile`.
