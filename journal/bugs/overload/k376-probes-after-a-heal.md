# K376: an idle cluster exceeds the simulator's packet limit after network faults

**Found by** two randomized runs with fresh seeds, 17995788520597 and 17995797040746. Only the simulator has shown it.

**Symptom.** The runs allow an idle cluster 60 packets a second for each node, as a part of their check of P6. About 4 s after the last fault, these sent 618 instead of at most 600, and 387 instead of 360.
Both had sites, and paths had gone through relays during the faults. About three quarters of the first run's packets, and two thirds of the second's, were path probes and their replies, direct or relayed.
The first run's probes were declining. Neither run reported an exceeded gossip or agreement budget.

**Cause.** Not established. In the first run, paths still changed to a relay 3.4 s after the faults, during which packets had been delayed by up to 4 s.

**Not fixed.** No fix has been tried, and the limit is unchanged. Steady cuts of one link did not reproduce it.

**Test.** `idle_after_lossy_network` in `test/knownbugs` is expected to fail: nine nodes send 889 packets instead of at most 540. Without the faults they send about 100.
