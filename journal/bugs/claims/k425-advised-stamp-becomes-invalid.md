# K425: a client's claims failed for good after their strip got another deciding tile

**Found by** an independent model-run test of the operator's tools. 0971154d has it too.

**Symptom.** A deciding tile with a reused name advised a stamp in its high range. The strip was then added again, with the called tile as the deciding one. Every claim of that Go client failed with `invalid_argument`.

**Cause.** A stamp above a tile's range is invalid. That became an expiry, which makes a client renew its ID, only for a forwarded claim.

**Fix.** It is an expiry for every write of an exclusive field, with the mark that lets a client lower its stamp. Its age is 0, since the tile cannot know what an earlier deciding tile has committed.

**Cost.** A claim whose stamp is in microseconds gets `out_of_range` with the same message, instead of `invalid_argument`.

**Test.** `TestDecidingTileExpiresAStampOfAnotherRange`. In the finder's script on real processes, 0 of 10 claims failed instead of 10.
