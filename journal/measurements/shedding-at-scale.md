# Does the shedding for waiting requests harm on real machines?

**Question.** Since [K403](../bugs/overload/k403-slow-owner-fails-reads.md), a saturated node with under 0.8 cores may hand tiles over, and since K460 its timeouts follow its queue.
A saturated process on a one-core machine gets 0.3 to 0.5 cores, and an earlier shedding passed its script and then caused 16,485 handovers in a lost site.
Do the rush hour and a lost site now have more handovers or failed writes than at 847c05bd? The simulator has no queue of requests, and one host cannot give 54 nodes a core each beside their generators.

The load on a machine does not depend on the cluster's size, so 54 one-core machines and 9 generators suffice.
