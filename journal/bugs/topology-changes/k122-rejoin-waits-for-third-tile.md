# K122: a tile that joins a strip again waits for all of the strip's tiles

**Found by** a model-run review of the fix for [K109](k109-rejoined-strip.md), which causes it. It is open.

**Symptom.** While any tile of the strip is out of reach, or an overlap of its spanning tree is cut, the joining tile refuses reads and writes that include the strip (P8). Its overlaps on that strip stay unsettled. It recovers when the fault ends.

**Cause.** The tile does not know which member holds its earlier cells, so it collects those of all.

**Failed attempt.** Waiting for one neighbour keeps P8 and [breaks P4](k121-rejoin-through-lagging-neighbour.md). If the only holder is out of reach, the tile must refuse, because it has discarded its own copy.

**Not tried.** The lineage could record which members committed the departed tile's cells, and a rejoin could wait for one of those only. `FormerMember.Anchor` will not do: in a loop it need not be a neighbour in the spanning tree.

**Test.** `test/knownbugs/journal/rejoin_waits_for_third_tile.py` is expected to fail.
