# Six planted bugs no longer failed their scenarios

**Found by** `go run ./tools/mutate -checks scenarios`, and the last one by a review of commit 2edba8b.

**Symptom.** Each scenario below passed with its planted bug, so it no longer tested the rule.

**Cause and fix.** The product is unchanged. Either a scenario did not reach the rule, or a second guard masked the bug.

| Planted bug | Cause | Fix |
|---|---|---|
| `reuse-owner-epoch` | The neighbour's periodic locate message arrived before the new log's first election, which then began above the lost owner epoch. | Two added cases drop those messages, and require that the log begins at owner epoch 1. |
| `open-towards-all` | An open wide strip probes its neighbour (121bbad). One fast reply ends `Link.IsSlow`, after which every cell waits for its commit. | The scenario sets `SlowRoundTrip` to 0, so only the marker can make the cell wait. |
| `admit-other-cluster` | Restarts of the other cluster's controller add revision gaps, and `mayShareHistory` (0145baf) then drops its messages. | An added case restarts only the tile's owner, so only the origin differs. |
| `notify-only-new-tree` | A node reports again once its state is confirmed (0145baf). The answer to that report showed the removed node the revision. | An added case applies the generation between reports. |
| `abort-not-durable` | The owner found its disk slow and resigned before it aborted the write. | An added case stalls the disk 700 ms after the write, shortly before the abort. |
| `late-ack-hides-dead-replica` | A backup now stays silent after an acknowledgement that is later than `reachTimeout`. Commit 2edba8b moved `late-ack-hides-silence` to that guard, which left no planted bug for `TestLateAcknowledgementDoesNotHideASilentReplica`. | The former bug is back under this name, and removes both guards through `secondGuards`. |

**Failed attempt.** An acknowledgement within `reachTimeout` does not expose the guard in `Owner.Describe` alone: the owner
probes the node again, and marks the backup as silent.

**Cost.** None in the product.

**Test.** `go run ./tools/mutate -checks scenarios`, which CI runs.
