# KT12: six failed seeds had not been traced

**Found by** an independent model-run review of the tests.

A seed replays only at its commit. Each was replayed there, and its trace read.

| Seed | Commit | The trace shows | Bug |
|---|---|---|---|
| 6100000031433 | d12a101d | Both sides of the overlap hold one digest, with a gap that a partial message opened. Then a machine is wiped, and another tile waits for it. | K207 |
| 7400000016018, 7800000010190 | ba2368b2 | The same, with a partial message 2 s before the wipe and 16 ms after it. | K207 |
| 6600022358 | b470e956 | The same, in the first exchange of two new owners. | K207 |
| 6100000099087 | d12a101d | About 70% of the idle second's packets are path probes and their replies, direct and relayed. | K376 |
| 6600012053 | b470e956 | Three machines are added, and a site with one of them and a replica of the cluster state is wiped. Another replica is unverified. The cluster state's owner asks the added machines for ever, and does not count their answers. | As K161, with a wiped machine for the absent one |

None lost a write or answered wrongly. The last column is a judgment from the messages; no fix was tried at those commits.
