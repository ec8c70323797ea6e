# K159: one cut link of a strip's spanning tree stops its purges

**Found by** a model that followed a lead from a test of the core, on real processes.

**Symptom.** Three tiles share a strip, with an overlap for each pair. The nodes of two tiles that are adjacent in the spanning tree cannot reach each other. Every tile receives a delete by the third,
but the key is still listed six purge delays later. With the cut on the overlap outside the tree, it is purged. No data is lost, and no value is wrong.

**Cause.** Watermarks travel only along the spanning tree, which the topology fixes.

**Not fixed.** The small changes of the protocol fail by reasoning:

- A bound covers the tiles on its sender's side of a tree edge. An overlap outside the tree has no sides, so a bound from it could cover writes that the receiver lacks, and would then reject as dead.
- A neighbour's whole watermark is valid on any overlap, but behind such a cut no tile has a new one.

A fix needs a new protocol: either a tree that the tiles agree to change, or a cutoff for each tile in every bound.

**Failed attempt.** The [relays](../../decisions/relays.md) were enabled without sites, with each machine in the place of a site. The script then passed, but 20 of the simulator's scenario tests failed.
Most rely on a cut that is then bypassed. Two run on slow links without a cut: one lost its owner during a write, and the other is the test of a watch near its timeout.
It would change failure detection in every cluster without sites, for the sake of a delayed purge, and was not kept.

**Test.** `cut_tree_link_stops_purges.py` is expected to fail.
