# K33: ready without an owner

**Found by** an independent model-run test of the control plane.

**Symptom.** `/readyz` turned 200 at a node whose tile had no owner, once a generation touched that tile. The dashboard counted a node with a full or slow disk as ready.

**Cause.** `Node.State` excused every tile whose placement was newer than the process, without a time limit. A node's status did not carry its health verdict.

**Fix.** A tile is excused only for 1 s after it has come to prefer the node. The status has `unhealthy_reason`, and the dashboard lists such a node as failing.

**Cost.** A node is not ready while a tile that was added to it takes over 1 s to get an owner.

**Tests.** `TestNodeStaysUnreadyWhenAGenerationChangesItsOwnerlessTile`, and "an unhealthy node is not ready" in `web/test/control.ts`.
