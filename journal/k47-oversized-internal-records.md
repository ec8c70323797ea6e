# K47: internal records that never committed

**Found by** a tester of agreement.

**Symptom.** A tile that joined a large strip of a tile on its own node never got the cells over a link of 20 Mbit/s or 70 ms, and its other writes failed.

**Cause.** An exchange within a node carried up to 4 MiB, which the receiver logged as one record. Aborted cells of an open wide strip were also logged again as one record.

**Fix.** Such an exchange carries 64 KiB, and aborted cells are logged again 16 KiB at a time. While 256 KiB await their commit, a wide strip commits a neighbour's cells before it shows them.

**Not changed.** One request, or one cell, that the link cannot carry in 1 s still misses the commit timeout. A request is atomic, and must fail within 2 s.

**Failed attempt.** A trial build postponed the abort while a backup acknowledged further bytes. At 8 Mbit/s, all five requests of 2 MB and all five concurrent small ones still failed, now at the call's deadline of 1.9 s.
No design can acknowledge such a call in time, since the transfer alone takes 2 s. A retry could learn of a late commit, but the tile's other writes would wait for the whole transfer.
Sparing them needs a request that is logged in parts between other records, and that a retry resumes. That was not built.

**Cost.** A large join within one node takes a commit for each 64 KiB.

**Tests.** `TestTileJoinsALargeStripOfItsOwnNodeOverASlowLink` and `TestAbortedCellsAreLoggedAgainInSteps`.
