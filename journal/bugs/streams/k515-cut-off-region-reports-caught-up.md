# K515: a stream at a cut-off region reported that it had caught up

**Found by** an independent model-run test on real processes. It is a remainder of [K256](k256-stream-omits-first-changes.md).

**Symptom.** All tiles of a label token were in a region that was cut off, and an apply added another outside it. `sheaf changes --until-now` printed 0 of its 20 changes, and exited with status 0.

**Cause.** A call learned of a later topology only from its feeds, which were all as outdated as its node.

**Fix** (`changefeed/confirmation.go`). A call without named tiles counts one tile as behind until a majority of the cluster state's replicas has confirmed its node's topology.
After 3 s it counts one as unreachable too, so the commands warn and the clients try another node.

**Rejected.** Ending the call with `unavailable` would stop every consumer of all tiles while no controller runs. A consumer with cursors loses nothing, since it gets the added tile from its beginning.

**Cost.** One small call to each replica of the cluster state at the start, beside the first changes. Without a majority of them, `--until-now` waits unless it names its tiles. A frozen one delays it by 1 s.

**Test.** `TestStreamOfATokenDoesNotCatchUpAtANodeThatMissesATopology`. The finder's script prints 20 of 20.
