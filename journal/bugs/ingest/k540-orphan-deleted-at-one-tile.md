# K540: `ingest` sought a removed tile's reading at one tile only

**Found by** an independent model-run test of the fix of [K415](k415-reading-of-removed-tile.md), as a lead. A test with altered reads showed deletes at a tile that lacks the reading; that it then stays follows from the code.

**Symptom.** A train's reading outlasted its station's tile. If the random tile that `ingest` then asked did not have that reading yet, it stayed for good. If that tile was unavailable or outside a
limited token's scope, the round failed, after up to 10 s for each such train.

**Cause.** Any committed write with a precondition counted as having superseded the reading, also one whose precondition did not name it.

**Fix.** A reading is forgotten only once a committed precondition has named it, or no tile of the line has it. A delete asks all tiles of the line at once, and goes to the first that holds the reading.
After one failure, a round leaves the line's other orphaned readings to the next.

**Cost.** One read of each tile of the line for each such train.

**Test.** `TestIngestDeletesOrphanedReadingsAtATileThatHoldsThem`.
