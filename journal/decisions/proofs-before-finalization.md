# The proofs of earlier writes precede the cluster version (K206)

**Problem.** Writes from before the finalization have no sequence, so a tile needs one mark from each of their writers. If a writer was out of reach at the
finalization, the other overlaps of its wide strips were unsettled until it returned. Of 17 failing random seeds that ended with an open gap, 15 had a finalization
and a tile that then lacked its quorum, and the other two were K207. Four of the 15 were traced to such a mark, and the rest have the same symptoms. About one seed in 2,400 failed P8.

No rule at the tile can help. It has the same disk and messages whether it holds all of the absent writer's requests or a part, and may have reported either as agreed.

| Option | Result |
|---|---|
| Wait only while the controller knows that a tile is stopped | The first version. Reports are seconds old, and a cut link between two tiles shows in none. |
| Prove by the watermark, which the previous release logs | It covers only writes that are 30 s old, on strips with deletes. |
| Let a tile prove a neighbour's writes from their last equal digests | Unsafe. Writes without a sequence share one number, so the proof would also cover a third tile that holds a part of a later request. |
| Enforce P3(d) some time after the cluster version | The version would no longer say whether the promise holds. |
| **Send marks from the latch on, and commit the version once all tiles report their proofs** | Chosen. It needs no new state and no change of a checker: the latch already ends the way back and permits new encodings. |

**Cost.** The command takes about 2 s longer, the time in which marks are logged and reported. It waits for a cut link of a wide strip, during which the cluster serves as the
previous release did, but cannot go back.

**A tile that never returns.** Removing or recreating it needs the cluster version. The command therefore goes on once a tile has been stopped for 10 s although each replica answers or
is declared lost. Its strips then wait for that removal.

**A restore** gives every member the same cells, and a snapshot holds a prefix of each writer. The restorer therefore logs the marks itself, at about 12 bytes for each writer of a wide strip.
