# K87: a new owner accepted writes to a strip that its tile had left

**Found by** an independent model-run test of topology changes under load.

**Symptom.** A large tile changed its owner while it left a strip. The new owner acknowledged writes to that strip, which no other tile received.

**Cause.** An owner refused those writes only if it had seen the departure. The successor's preload was older than the departure, and the generation had
already ended it. An owner that was cut off during a change with `--abandon-writes` had the same gap after the heal.

**Fix.** When a node installs a generation, it compares the strips of its outdated definitions with that generation's lineage. It refuses writes to those
that have ended, and to removed fields, whatever the owner has seen. An owner with an outdated definition also opens no strip, since it may have missed the seal.

**Rejected.** Discarding old preloads leaves the gap between the start of the load and the first commit.

**Cost.** A write to a removed private strip or field is refused from the generation's arrival, instead of being acknowledged and dropped.

**Tests.** `TestPreloadedOwnerRefusesWritesToStripThatItHasLeft` and `TestOwnerThatMissedAbandonedDepartureRefusesWrites`.
