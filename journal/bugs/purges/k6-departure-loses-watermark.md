# K6: a purged value returned after tiles left its strip

**Found by** two independent model-run tests, of agreement and of the operator's commands.

**Symptom.** Two tiles purged a delete while a third, which held the value, was cut off. A new tile joined, and the two left. After the heal the remaining tiles agreed on the deleted value.

**Cause.** Only a tile's watermark records a purged delete. A leaving tile passed on its cells, but nothing made a remaining tile reach its watermark.

**Fix.** A leaving tile's last bound carries its watermark. A receiver that holds the sender's view adopts it. It accepts the bound only after it has committed
that watermark and the digests have matched again, since a dead write may have arrived meanwhile. It then holds no dead write and rejects each that arrives.

**Rejected.** Waiting for the strip's tree to raise the receiver's watermark also passed the tests, but could stop a departure while an unrelated tile was unreachable.

**Cost.** One more commit and exchange if the remaining tile's watermark is lower. The bound's timestamp has a new meaning in the peer protocol.
`--abandon-writes` for an unreachable tile can still lose the purged deletes that only it records.

**Tests.** `TestRemainingTileRejectsValueThatDepartedTilesHavePurged` and `TestDepartureWaitsUntilRemainingTileHoldsNoPurgedValue`.
`TestDepartureIgnoresFinalBoundThatEchoesViewFromBeforeAdoption` shows why the digests must match again.
