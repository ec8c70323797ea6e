# K249: `--abandon-writes` lost the writes of a running tile

**Found by** an independent model-run test of snapshots and removals.

**Symptom.** One generation removed a lost tile, and took a running tile from another strip of the same neighbour, while the link between those two was down. After 10 s it was applied, and the running tile's 20 acknowledged writes were only in `abandoned-*` files.

**Cause.** A tile reports one completion for all its strips. The controller excused the whole tile if one of them had a lost member.

**Fix.** It excuses strips. After 10 s it commits the departure again without the sealing of the strips that have a lost member, and waits for that one to complete; see `internal/core/controller/excused_departure.go`.
A running tile that leaves such a strip itself must have stopped its writes, and hold no value there ([K106](../purges/k106-abandoned-delete.md)). No message or stored format changes.

**Rejected.** A report for each strip needs a cluster version. Refusing every such file would refuse it in a healthy network too, since the neighbour never reports.

**Cost.** One more revision, and a wait for as long as the link is down.

**Test.** `TestLostTileExcusesOnlyTheDepartureOfItsOwnStrips`.
