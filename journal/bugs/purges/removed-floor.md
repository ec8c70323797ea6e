# A floor that only some tiles had removed converged late

**Found by** the simulator: seed 7694507347 at 358993c failed P2's time limit.

**Symptom.** After a write to a purged key of a wide strip, two of four tiles had the write with a floor, and two had it without. Their values were equal, but their digests differed until the next read or idle exchange, 4.6 s later.

**Cause.** The writer had already removed the purged cell, so its broadcast had no floor. Tiles that still held the floor joined the two. They assumed that their neighbours had derived the same register from the broadcast, and sent nothing.

**Fix.** A tile whose register has a higher floor than the broadcast that changed it sends the cell over its overlaps at once (`agreement.Tile.join`). The checker was right.

**Cost.** One exchange on each overlap for such a write.

**Test.** `TestFloorThatOnlySomeTilesHaveRemovedConvergesAfterAWrite`.
