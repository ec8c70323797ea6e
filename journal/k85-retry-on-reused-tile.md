# K85: a retry committed again on a tile that was added again

**Found by** an independent model-run test of topology changes.

**Symptom.** A tile was removed and added again. The retry of a request that the removed tile had committed then replaced a neighbour's later write.

**Cause.** The strip kept the removed tile's writes, but its successor began without producers, so every sequence looked new.

**First fix.** The successor refused the IDs stamped before the reuse by the controller's clock, and those without a stamp until its own clock
showed 10 minutes more. It missed a producer whose clock was ahead, and any unstamped ID if the successor's clock was. A later test showed that a wrong clock also
prolonged the refusal of unstamped IDs by its error.

**Fix.** Stamps are again compared only with each other.

- A tile that is being removed takes part in the departure. It admits no higher stamp than it has seen, commits a record that binds its later
  owners, and reports that stamp. The removal stores it, and it becomes the successor's watermark. The time of the reuse stays as a lower bound.
- The successor counts the 10 minutes in the monotonic time since its node learned of it, and then logs that they are over.

**Rejected.** Passing on the producers themselves puts up to 65,536 IDs of each kind in the cluster state. Waiting for every removed tile would
make `--abandon-writes` necessary for one whose writes are all deleted anyway; such a tile is awaited for 4 s.

**What remains.** A tile that is removed while out of reach, which takes `--abandon-writes` if any of its writes survives, gives no final report.
The controller uses its last one, which follows a new stamp within about 1 s, and otherwise the clock. The same holds for a tile that was
[removed before the upgrade](removals-before-upgrade.md).

The successor cannot close that gap. In one execution the cut-off tile has committed the request of a producer with stamp S. In another it has committed the same
write without a producer, and the request is new. Cells name no producer, so every node in reach has the same state in both. To refuse the first for every S,
the successor would have to refuse every clock's stamps for good. To bound S beforehand, a new producer would have to wait for the controller (against P8), or every
exchange and broadcast of cells would have to carry and log the stamps of their origins. The latter was not built, and would not cover a private strip.

**Cost.** Stored format 5 and peer protocol 4. While a tile is being removed it refuses new producers with `unavailable`, also on its private strips. Its removal takes one more
revision if it has only private strips, and now waits for it if it has left a strip earlier. A stamp far in the future makes the successor refuse correct clocks' stamps until
then; both clients go above it. A node reports up to once a second while it gains producers. A program without stamps cannot write to a reused name for 10 minutes.

**Tests.** `TestRetryDoesNotCommitAgainOnTileThatIsAddedAgain`, and those in `reused_tile_retry_test.go`.
