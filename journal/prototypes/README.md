# Prototypes of a cheaper write path

Both diffs apply to commit c8d0076, and switch each change on with an environment variable. They are correct only in a healthy cluster.
Each figure is the p99 write-to-agreed of one run on one-core machines.

| Variant | 500 machines, ms | A tenth of the city on 50, as a multiple of the floor | The whole city on 50, ms |
|---|---|---|---|
| dc5f4d6 | 33 | 1.29, 1.52, 1.48 | 126, 103, 129 |
| c8d0076 | 31 | 1.17 to 1.55 | 258, 295, 184, 220 |
| cheaper watches ([write-path.diff](write-path.diff)) | 30 | | 150 |
| cheaper replication ([replication-cost.diff](replication-cost.diff)) | | | 133, 162 |
| both | | 1.34, 1.19, 1.47 | 79, 98 |
| both, and no wait for the previous batch | | 1.29, 1.03, 0.80 | |
| cheaper watches, and a three-hop write with the neighbour as backup | 28 | 1.32 | 758 |
| the same with rare collections | | 1.18, 1.27 | |
| the same with no wait for the previous batch | | 1.13, 1.10 | 1,303 |

The three-hop write was rejected. [watch-cost.md](../decisions/watch-cost.md) and [replication-cost.md](../decisions/replication-cost.md) describe what was built.

[bundles.diff](bundles.diff) is a later and complete one, which applies to commit adbbaebf. [peer-traffic.md](../decisions/peer-traffic.md#tried-and-not-kept) has its gain.
