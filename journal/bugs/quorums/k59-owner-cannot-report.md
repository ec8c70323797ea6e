# K59: no repair while the owner could not reach the controller

**Found by** an independent model-run test of the control plane.

**Symptom.** With the link between a tile's owner and the controller's node cut, a dead replica was never rebuilt.

**Cause.** The controller acts only on the owner's reports, which travel directly.

**Fix.** If a tile has had no report for the repair delay, at least 24 s, and its preferred node does not report either, the controller prefers a replica that does. The owner learns that from its backups and hands over. Relaying reports would have needed a new message.

**Cost.** The repair can take twice the repair delay. A tile that stays without an owner for that long may get another preferred node.

**Tests.** `TestReplicaIsRebuiltWhileItsOwnerCannotReachTheController`.
