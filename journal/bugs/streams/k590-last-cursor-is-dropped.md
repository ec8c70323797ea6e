# K590: a consumer of all tiles lost its last cursor, and then skipped changes

**Found by** an independent model-run test of the connectors, by reading. It was shown against nodes in one process.

**Symptom.** The only tile of a stream was replaced, and the consumer stopped between the removal and the new tile's first cursor. Its cursor file was empty, so `--from-now` applied again, and omitted the new tile's changes without a gap.

**Cause.** A call got the cursor under the empty name only while it had no tile. Here it had a tile without a cursor.

**Fix.** A removal that leaves no tile with a cursor comes with that cursor too. Below cluster version 7 there is none, so `sheaf changes` also keeps its last cursor until another arrives.

**Cost.** Below version 7, a run that ends in between makes the next one report the gap again.

**Tests.** `TestRemovalOfTheLastTileWithACursorComesWithAnother` and `TestLastCursorOutlastsItsTileUntilAnotherArrives`.
