# K103: tiles were moved to a node at its memory limit

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A node was above 80% of its memory limit, and the operator moved its tiles away, as the status advises. The balancer moved two back within 7 s, where they refused every write.
`drain` of another machine did the same, although a backup with memory was available.

**Cause.** Neither the controller nor the other replicas knew of that limit. They knew only the one of 90%, which stops a tile wherever it is owned.

**Fix.** Reports and grants carry the condition. The balancer passes over such a node, and a repair takes it only if there is no other. A handover prefers the other backup.
A drain, a return to the preferred node and a new `move-tile` wait, and the commands name the node. A shutdown, the removal of a node and a move that has begun still use it if they must.

**Rejected.** Counting the node as unhealthy would move the tile that fills it to the next node, and rebuild all its replicas after the repair delay.

**Cost.** Two flags in peer protocol 4. `drain` does not return while both backups of a tile are at their limits. An election after a crash still ignores the condition, as `--can-restart` reports.

**Tests.** Those in `memory_placement_test.go`.
