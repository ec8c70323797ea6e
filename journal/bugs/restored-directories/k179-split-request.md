# K179: directories from different times restored a part of a request

**Symptom.** One request wrote a private and a shared cell between the copy of its tile's machines and that of the neighbour's. After the restore the
tile took the shared cell back from the neighbour and reported it as agreed, without the private one.

**Evidence.** A tile commits a request before any other learns of it, and a cutoff before any floor reaches that. No power cut, failover or single old
disk lets a neighbour offer a write of the tile that its log lacks, or a floor above its cutoff. Only a deposed owner and a rejoining tile see that too.

**Fix** (`tile/lost_writes.go`). The tile drops such a message, confirms that it is the owner, and stops: it refuses writes, reads without `allowStale` and
snapshots, and suspends all of its overlaps. Both copies stay as they are, so every later owner stops again without a record. That needs no new format, and
holds before the finalization. `sheaf cluster accept-data-loss` ends the stop, and a record keeps that for the writes up to its time.

| Option | Why not |
|---|---|
| Undo the part at the neighbour, or in `snapshot convert` | The neighbour may have trimmed the value that the write superseded, and may have shown the write. The rest of the request is in no copy. |
| Unsettle only the overlap that offers the write | The private cell would read as absent while other tiles of a wide strip agree on the shared one. A stopped tile is instead like one that is down. |
| Refuse every set of copies from different times | Each tile's epochs are its own, so nothing orders two tiles' copies except their cells. A set without a write in between is whole. |

**A wrong first rule.** A floor that ended a live value also counted, since the tile may raise its cutoff before it hears from the neighbour. Nine tests failed:
stored formats 2 and 3 can hold a purge of a delete that some tile lacks. A tile now raises its cutoff only after it has a view of its neighbours in the
strip's tree, before which no watermark could use it.

**What cannot be detected.** Let p write to its private strip and to a strip of p, q and r. Since the restart, p has heard from neither.

| Execution | Required |
|---|---|
| 1. All machines lost power before the request. q and r stay down. | p serves its private strip (P8). |
| 2. All machines lost power after it. p stays down. | q and r agree, with the write (P8). |
| 3. p has the disks of 1, and q and r those of 2. | Not both. |

In 3, each tile has the same disks and messages as in 1 or 2. If p overwrites every shared key of the request in that time, no evidence is left, but no part either.
`test/knownbugs/control/rolling_copy_splits_request.py` runs execution 3.

**Cost.** One scan of a changed register for each learned cell. A restore of such copies, which 6f7d712 served, now waits for the operator.

**Tests.** `TestTileStopsIfANeighbourHoldsAWriteThatItsLogLacks`, `TestTileNoticesAPurgedDeleteWhenItsNeighbourStartsLate` and
`TestAcceptanceOfLostWritesOutlastsARestart`. The randomized simulator restores no such copies, but a needless stop would fail its check of P8.
