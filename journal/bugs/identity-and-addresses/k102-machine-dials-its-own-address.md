# K102: `sheaf machine` started only its first node after a renumbering

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Three machines with two nodes each got new IP addresses while the cluster was stopped. Each started one node and logged nothing more. No controller ran, so the `apply` that would have ended the wait failed.

**Cause.** The supervisor starts its nodes in turn, and waited until it could connect to the stored `client_address` of each. That host no longer existed.
The readiness probe, which withdraws `--bootstrap`, and the reload used the same address. Behind address translation without hairpinning, a machine with one node therefore never restarted it.

**Fix.** The node's notification counts as proof that it listens. The probe and the reload use the notified port on loopback, where the node listens too.

**Not changed.** Two nodes of one machine still reach each other at their addresses in the topology, so behind address translation they need hairpinning.

**Cost.** None.

**Test.** `TestNodeStartsAlthoughItsHostCannotReachItsClientAddress`. With the finder's script, the renumbered cluster starts six of six nodes and settles.
