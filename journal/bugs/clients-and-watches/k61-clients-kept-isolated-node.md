# K61: clients stayed at a node that was cut off

**Found by** an independent model-run test of the clients.

**Symptom.** With two seeds, Go writes and TypeScript watches kept failing at the one that was cut off from the cluster.
`sheaf put` and `sheaf get` always failed if packets to the owner were dropped.

**Cause.** Only a broken connection made a client change its path. A cut-off node answers: with `unavailable`, with unsettled events, and with the topology, which
made the Go client choose it again. Dropped packets break no connection until `ResponseTimeout`, when the commands had given up.

**Fix.** After 1 s of such errors or events, both clients prefer other addresses. The Go client also turns to a gateway after 1 s of silence from an owner to which it
has no connection. A strip's refusal does not count, since it comes from the owner.

A second test showed a read with `AllowStale` failing on dropped packets, because it left the owner after 0.5 s for backups that were as unreachable. The silence now
counts on during that wait, which ends when the route turns to a gateway.

**Cost.** While a tile has no owner at all, a client changes its gateway about once a second.

**Test.** client/gateway_test.go, and "a watch leaves a node that keeps reporting" in TypeScript.
