# K168: a retry committed again after `--recreate-lost-logs`

**Found by** an independent model-run test of the recreation of logs, on real processes.

**Symptom.** A producer wrote to a border, and the neighbour overwrote the value. The producer's tile lost all replicas and was recreated. A retry then replaced the neighbour's write.

**Cause.** The new log began without producers, so every sequence looked new, as on a [tile that is added again](k85-retry-on-reused-tile.md).

**Fix.** The log begins with a producer watermark at the recreating node's clock, and with a `RecordProducersLost`. That record makes the tile refuse unknown IDs without a stamp
until one owner has run for 10 minutes. It also makes the stamp in a refusal [follow the clock](k110-advised-stamp-repeats.md).

**Still open.** A retry commits again if its stamp is still ahead of that node's clock at the recreation. Nothing that survives bounds the lost stamps, so by the argument of K85 only a permanent
refusal of all clocks' stamps is safe. That was not tried. It needs a count of recreations in the cluster state, which may be lost too, and a program that stamps IDs from its clock could never write to the tile again.

**Cost.** One record type in stored format 5. A running client's first write takes a second attempt. A program without stamps cannot write to the tile for 10 minutes, which a change of owner begins again.

**Tests.** `TestRetryDoesNotCommitAgainOnRecreatedTile`. `control/future_stamp_commits_on_recreated_tile.py` in `test/knownbugs` is expected to fail.
