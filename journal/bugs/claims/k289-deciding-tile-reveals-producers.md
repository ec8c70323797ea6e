# K289: `decidingTile` revealed another tile's producers

**Found by** an independent model-run test of limited tokens, on real processes.

**Symptom.** A token for one tile named any other as `decidingTile`, with an unknown strip, and the refusal gave a producer's highest sequence there.

**Cause.** A request with an unknown name searches for its receipt, and did so under the producer's own name. The test that the called tile shares
the strip came after that search, and after the checks of capacity, producers and memory.

**Fix.** A forwarded request with an unknown name is refused without a search, and `checkClaimForm` tests the membership before any state of the tile is read.
What remains is counted under a name that includes the called tile. It costs nothing.

**Test.** `TestDecidingTileRevealsNoProducerOfItsOwn`.
