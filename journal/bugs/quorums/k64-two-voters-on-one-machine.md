# K64: two voters on one machine

**Found by** the simulator (seed 6408631845), and confirmed on real processes by a tester.

**Symptom.** A tile moved from A to D, on the same machine, while C was excluded. B then failed and C returned. The tile stayed stopped although two of its three voters ran, and status said to start A, which ran.

**Cause.** The owner added any placed replica to two voters. The voters A, D and B are on two machines, so every commit needs B.

**Fix.** A node whose machine has a voter only ever replaces that voter, which takes three voters. The move therefore waits until C is included again. If C is to be repaired instead, the controller first
places A again, and the move begins anew afterwards. The simulator rejects every header with two voters on one machine. Status names only B, and advises to start it or to declare it lost. Either releases the tile,
also if an earlier release has stored such a header.

**A bug of that fix,** found by an independent model-run test on real processes. Placing A again needed a copy slot. With 96 moves in each direction, each node's slots were held by moves that had to be reverted to the other, and nothing was repaired.
A ready voter now needs no slot (`TestSwapWithinAMachineDoesNotBlockRepairs`).

**What no fix can change.** Until then the tile waits for B, with or without the move. That is the [exception](../../../docs/reference/promises.md#when-two-replicas-are-not-enough) for a second failure before an excluded replica is included again.
C is excluded so that A's machine can restart, and go on with B alone (P8). Suppose that this machine could also go on with C alone, and acknowledged a write. It then returns with an old disk, which the promises cover, while C is out of reach and B is back.
A and B see exactly what they see after an ordinary restart, so they go on without that write. A tie-break between the two voters fails in the same way, and a witness would make every such restart depend on it.

The script confirms this: the tile still waits after 95 s both with the move and with `--no-move`. If B returns with an empty disk (`--replace`), it is writable after 5 s.
That A and D both hold the log does not help, because one disk fault can roll back both.

**Rejected.** Replacing A with D between two voters needs a further quorum rule, and still lists both nodes in one header, of which a declaration waives only one.

**Cost.** A move within a machine that meets a failed replica ends only after that has returned or has been repaired, like one that begins after the failure.

**Tests.** `TestMoveWithinAMachineCompletesAfterTheThirdReplicaIsRestored`, `TestDeclarationReleasesAMoveWithinAMachineAfterASecondFailure`, and `TestTwoVotersOfOneMachineNameOnlyTheThirdAndAcceptItsDeclaration` for an old header.

## Related seeds

| Seed | Diagnosis |
|---|---|
| 6408631845 | This case. |
| 6408512202 | Health queries that the network had delayed by seconds started checks in an idle cluster. A query that a later one has overtaken no longer does (`TestOvertakenQueryStartsNoCheck`). |
| 9100055069 | [A removed machine was needed as a witness](undeclarable-witness.md). |
| 8120561687 | `HasVerifiedMajority` has no header for a restarted node until that stores one. It took a replaced replica's old header, and required service of a tile that had lost two verified voters. |
