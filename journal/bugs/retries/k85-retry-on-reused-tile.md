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

**Without a final report.** A tile that is removed while out of reach gives none, nor did one that was [removed before the upgrade](removals-before-upgrade.md). The controller at first used
its last periodic report, which missed a producer of the last second, or all of them after a change of controller.

Each tile now has a limit for its stamps: 2^43 above the year 33658, or above the limit of its latest predecessor without a report. The limit replaces the missing report. The successor thus refuses
every stamp that its predecessor could have admitted, and its refusal gives clients the stamp to exceed. It forgets idle producers although their stamps are in the future.

No weaker refusal is safe. In one execution the cut-off tile has committed the request of a producer with stamp S. In another it has committed the same
write without a producer, and the request is new. Cells name no producer, so every node in reach has the same state in both, for any S that the tile admits.
To bound S earlier, a new producer would have to wait for the controller (against P8). Or every exchange and broadcast would have to carry the stamps of its cells' origins,
and every receiver log them before the cells. That was not built: each new producer would cost a record on each tile of its strips, and a private strip would stay uncovered.

**Cost.** Stored format 5 and peer protocol 4. While a tile is being removed it refuses new producers with `unavailable`, also on its private strips. Its removal takes one more
revision if it has only private strips, and now waits for it if it has left a strip earlier. A stamp far in the future makes the successor refuse correct clocks' stamps until
then; both clients go above it. A program without stamps cannot write to a reused name for 10 minutes.

After a removal without a final report, that refusal is permanent for the name. A client's first write there takes a second attempt, and ends as unknown if an attempt before the refusal did.
A program that makes stamps from its clock and ignores the one in the refusal cannot write to that tile.

**Tests.** `TestRetryDoesNotCommitAgainOnTileThatIsAddedAgain`, those in `reused_tile_retry_test.go`, `TestNoWatermarkAdmitsAnIssueTimeAboveTheLimit` and
`TestTableWithAWatermarkAboveAllClocksForgetsIdleProducers`.
