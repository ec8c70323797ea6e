# K448: the simulator's checker lacked the headers of a restarted process

**Found by** random seeds: 8120561687, and 31000983 at 4bdd5067.

**Symptom.** The run required service of a tile that was in an exception of P8.

**Cause.** `HasVerifiedMajority` knew only the headers that a running process had stored. A node had stored a new epoch alone and restarted, so the checker judged the previous epoch.

**Fix.** It also takes the last header that a running process has replayed, until that stores another. The rule itself and the checks of fences are unchanged.

**Test.** Seed 31000983 at 4bdd5067 fails without the change, and passes with it.
