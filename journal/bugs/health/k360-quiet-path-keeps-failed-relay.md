# K360: a path with little traffic kept a relay that had failed

**Found by** the randomized simulator, in one fresh seed. 0971154d has the same code.

**Symptom.** A link between two sites healed, and the third site failed 2 s later. A tile had its new owner after 0.4 s, but one of its overlaps was agreed only after 1.4 s.

**Cause.** The relays stay in use for the hold time. Each path found its relay's failure by itself, after three unanswered sends. The two nodes had shared
no overlap before the failover, so those sends were the first attempts of the exchange, with their growing timeouts.

**Fix.** A path that leaves its relay has the others with that relay checked. If it returns to the direct link, all paths with a relay are checked; see `relay.Router.suspectRelays`.
In the same history, the overlap is then agreed after 0.6 s. A node whose relayed paths are all quiet still waits for its own sends.

**Cost.** One round of probes for each such path.

**Test.** `TestQuietPathLeavesTheRelayOfAFailedSite`. Without the fix, 5 of 9 paths keep their relay.

**A second cause.** The test still failed with 8 of 100 seeds, and a change of the timing made seed 1 one of them. Only a node that had left a relay by its own check tested its other paths. One that was told to
leave it by the other end did not, so a quiet path between two such nodes kept its relay. Such a node now tests them too. No seed of 200 fails, and the test runs 40.
