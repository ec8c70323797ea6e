# K260: the example dispatcher printed PROCEED without proof

**Found by** an independent model-run test that followed the manual on real processes.

**Symptom.** It gave a block that one tile had never reported, that a cut-off third tile had reported as occupied, or that became occupied
while the claim was delayed. The tutorial's release was unconditional, and so could delete the next train's claim.

**Cause.** It accepted any one reading, took an agreed overlap for the whole strip, and read only before its claim.

**Fix.** It looks up the strip's tiles with `FindOverlaps`, requires exactly two and a reading from each, and reads again after the claim, which must
still be its own. It also requires the field properties on which this rests. The tutorial releases with `--if-version`.

A check of the readings inside the claim was rejected: it covers one tile's copy, and only at the deciding tile (K261). So was a release after a
failed second read, because the train may hold an earlier PROCEED.

**Cost.** Four more calls for each decision. A block on a wide strip always gets HOLD, and a HOLD can leave the block claimed.

**Test.** `TestDispatcherExampleProceedsOnlyOnAgreedBorderWithoutConflicts`.
