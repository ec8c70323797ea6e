# K376: an idle cluster exceeds the simulator's packet limit after network faults

**Found by** two randomized runs with fresh seeds, 17995788520597 and 17995797040746. Only the simulator has shown it.

**Symptom.** The runs allow an idle cluster 60 packets a second for each node, as a part of their check of P6. About 4 s after the last fault, these sent 618 instead of at most 600, and 387 instead of 360.
Both had sites, and paths had gone through relays during the faults. About three quarters of the first run's packets, and two thirds of the second's, were path probes and their replies, direct or relayed.
The first run's probes were declining. Neither run reported an exceeded gossip or agreement budget.

**Cause.** Two later changes removed these probes. Paths are probed only after requests, and through a partner (5d10a0bc). One end of a path no longer keeps a relay that the other has left, and tests it all the time ([K399](../health/k399-one-end-keeps-its-relay.md)).

| Nine nodes in the fifth second, seeds 1 to 40 | Above 540 packets | Most |
|---|---|---|
| 939eebd2, which added the test | 4 | 889 |
| The present code without the fix of K399 | 1 | 574 |
| The present code | 0 | 382 |

**Cost.** None beyond those changes. The limit is unchanged.

**Test.** `TestIdleClusterIsQuietAfterALossyNetwork` in `test/knownbugs`. Its seed 27 fails without the fix of K399.
