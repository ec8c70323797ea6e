# K145: two handovers at once delay their overlap's agreement

**Found by** the randomized simulator, with seed 9900075066, the one failure in 100,000.

**Symptom.** Both tiles of an overlap change their owners while a node shuts down. The overlap has not agreed 40 ms later, which is the simulator's bound. No answer is wrong.

**Cause.** The second tile's owner excluded the leaving node, and then handed the tile over. That node exited, but was still a placed replica and not yet silent.
The successor had its quorum, and gave the node one query timeout of 19 ms to answer.

**Fix.** An election with a quorum does not wait for a node that has announced its shutdown and is no member of the latest epoch. The quorum rules are unchanged. The handover takes 4 ms instead of 25.

**Test.** `TestSuccessorDoesNotWaitForAnExcludedNodeThatHasShutDown` replays the seed.
