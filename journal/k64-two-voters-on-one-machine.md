# K64: two voters on one machine

**Found by** the simulator (seed 6408631845), and confirmed on real processes by a tester.

**Symptom.** A tile moved from A to D, on the same machine, while C was excluded. B then failed and C returned. The tile stayed stopped, and status said to start A, which ran.

**Cause.** The voters A, D and B are on two machines, so every commit needs B. This is the [exception](../docs/reference/promises.md#when-two-replicas-are-not-enough) for a second failure before an excluded replica is included again. The same failures stop the tile without the move.

**Fix.** Status names only B, and advises to start it or to declare it lost. Either releases the tile.

**Why C is not added by itself.** A and D could complete that change, and D and C would then commit. If their machine returned with an old disk while C was out of reach, A, D and B would be all voters of B's header, and would elect a log without those commits.
That takes one disk fault, which the promises cover. Requiring C in such an election would instead stop the tile after each restart of that machine while C is down.

**Test.** `TestTwoVotersOfOneMachineNameOnlyTheThirdAndAcceptItsDeclaration`.

## Related seeds

| Seed | Diagnosis |
|---|---|
| 6408631845 | This case. `HasVerifiedMajority` counts nodes instead of machines, and so requires service. |
| 6408512202 | Health queries that the network had delayed by seconds started checks in an idle cluster. A query that a later one has overtaken no longer does. |
| 9100055069 | Three machines shrank to two. Only one stored that generation, and then lost its disk. The other still counts three machines, and waits for the removed one to confirm that the cluster state has not moved. Not fixed. |
| 8120561687 | `HasVerifiedMajority` has no header for a restarted node until that stores one. It took a replaced replica's old header, and required service of a tile that had lost two verified voters. |
