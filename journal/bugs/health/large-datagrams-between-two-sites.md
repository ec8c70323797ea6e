# K79 remained if the owners on both sides of a path wrote

**Found by** an independent model-run test of the fix of [K79](k79-large-datagram-checks.md), on real processes.

**Symptom.** The path between two sites dropped large datagrams. No batch committed on any tile whose backups were both in the other site, and there was no verdict.

**Cause.** A verdict needs partners that lose much less, and each side measured the same path. Verdicts on both sides would have moved nothing either, since an unhealthy node gets no tile.

**Fix.** A padded check also records each path that has answered only the small queries. An owner whose paths to both backups are such hands that tile over, with or without a verdict on either node.
It chooses a backup that has all committed records, which therefore fetches nothing over that path. No other handover crosses such a path.

**A bug of the first fix.** The former owner was current between infrequent batches, or caught up in small datagrams, got the tile back, and failed again. It now repeats the check each second, and reports itself as unhealthy to the nodes behind such a path.

**Not covered.** Only the latest pair of backups is checked again. A tile with other backups may return once a minute, and then stops for about 2 s.

**A second bug.** [If every path dropped large datagrams](large-datagrams-on-every-path.md), the handovers never ended.

**Cost.** A former owner sends a padded check each second while such a path remains.

**Test.** `TestTilesOfTwoSitesLeaveThePathThatDropsLargeDatagrams`.
