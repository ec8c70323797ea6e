# Each log of a tile's name has its own range of producer IDs

**Problem.** A retry committed again on a tile's successor ([K107](../bugs/retries/k107-tile-removed-without-a-record.md)) and on its recreated log
([K168](../bugs/retries/k168-retry-on-recreated-tile.md)) if the client's clock was ahead. Both bounded the earlier producers by a clock: that of the first `apply`
after an upgrade, and that of the recreating node. The third bound, a report at the removal, made the tile refuse new producers until a controller ran
([K162](../bugs/retries/k162-interrupted-removal.md)). A fourth already existed for a tile that was removed while out of reach: a range of stamps above all clocks.

**Decision.** Only the fourth remains. It needs no knowledge of the earlier producers, so it covers every case.

| Log | Its floor comes from |
|---|---|
| The first tile of a name | 0: it admits the stamps of clocks |
| A successor | the lineage: [a range that no tile has had](../bugs/claims/k429-added-tile-admits-forwarded-stamp.md) |
| Any tile that is added after a generation of stored format 2 or 3 | the lineage: range 1 |
| A recreated log | its placement, which the controller raises by one range on request, before the log exists |

The refusal carries the stamp to use, and the age of what may have been forgotten, in two fields. Its message is unchanged, because the clients of
6f7d712 parse it, and the new clients still do so for a node of 6f7d712.

The first three rows need no new encoding, and 6f7d712 reads them alike, so they apply before the finalization. A controller of 6f7d712 still asks a removed tile
for its highest stamp, and gets the limit of its range. A recreation waits for the finalization: no field of 6f7d712 can hold its range.

**Options that lost.**

- A random range for each log needs no controller. Only 900 ranges fit below 2^53, so two of them collide too often, and the clients of 6f7d712 never lower their stamp.
- A random token in the ID has no collisions, but the clients of 6f7d712 could then never write to a recreated tile.
- The recreation's range could follow from `MaxOwnerEpoch`, as its epochs do. The controller raises that only after the log has accepted writes, so a second loss would repeat the range.
- One counter for the whole cluster would use a range for each tile of a mass recreation, and so pass 2^53.
- Deleting the 10-minute window would refuse IDs without a stamp for good. They are safe after it by the manual's rule for retries, so it stays.

**Cost.** A program that stamps IDs from its clock and ignores the refusal can no longer write to a reused name; before, that held only after a removal
without a report. Each client's first write there takes two attempts. A removal no longer waits for the tile, and saves a revision if that has only private strips.

**Limit.** The cluster state holds the floors. If it is restored from an old copy, or recreated from a node that had missed a recreation, a range can be issued twice.
A tile that 6f7d712 has added or recreated keeps the bound that it got then, because its running programs rely on the stamps of their clocks.

**Found on the way.** The script of K168 still failed in one of four runs. It loses the log within half a second of the cluster's creation, while the tile
counts as new, so the log was created without a recreation's records. `--recreate-lost-logs` on a wiped disk now covers such a tile too.

**A wrong guess.** `TestControllerRefusesALaterTopologyThanItsLog` failed once the removal took one revision less. The cause was a race in its set-up: it needs
every replica of the cluster state to install the later topology before the election, and now arranges that.

**Tests.** `TestEachLogOfANameRefusesTheProducersOfAllEarlierOnes`, `TestAddedTileRefusesProducersFromBeforeTheUpgrade`,
`TestTileAdmitsNewProducersWhileItIsRemovedAndItsSuccessorRefusesThem` and `TestSuccessorIssuesTheStampOfANewProducerThroughEveryNode`.
