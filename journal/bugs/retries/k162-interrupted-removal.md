# K162: an interrupted removal refuses new producers

**Found by** a model that compared the manual with the promises of 94a9312.

**Symptom.** The controller fails while it removes a tile. With all three replicas running, the tile refuses a new producer's writes, also to its private strips (P8).

**Cause.** Since [K85](k85-retry-on-reused-tile.md), such a tile admits no higher issue time than it has reported. Only a controller can cancel the removal.

**Not fixed.** This is a cost of the fix for K85. Nothing has been tried beyond the attempts in that entry.

**Test.** `interrupted_removal` in `test/knownbugs` is expected to fail, in the simulator.
