# The first reproductions, and the earlier releases, against this release

Model-run tests wrote 156 cases for 95 bugs between K1 and K194, when those bugs were found. They run real processes, and are kept outside the repository. The host had 32 cores and a load average of 25 to 270.

| Commit | Pass | Fail | Stop in their set-up |
|---|---|---|---|
| a43ff3ac | 135 | 4 | 17 |
| cfcdad19 | 141 | 2 | 13 |
| 609033b0 | 141 | 2 | 13 |

## What the first run found

- K52 had [returned](../bugs/memory/k52-state-above-memory-limit.md) at 2.5 to 2.9 times, against a limit of 2.5. It is fixed.
- Three cases of K13, and a measurement of two topology sizes, could not create their second cluster. [That is fixed](../decisions/one-time-creation.md#scratch-clusters), at the cost of K242.
- K70 took 530 ms against a limit of 500 at a load of 250. Three further runs took 271 to 350 ms, and 6f7d712 took 183 to 285 ms beside them. K76 had no network for its build.

## Cases that do not pass

A script in the last column is in `test/knownbugs/journal`, and passes. Apart from those of K13, each was seen to fail at 94a9312.

| Bug | Why | Checked by |
|---|---|---|
| K64 fails | It is a known issue. | Its expected failure |
| K66 fails | It allows 128 calls in flight, and [merged requests](../decisions/merged-requests.md) held 1,058 to 3,108. None started after the cancellation in the test. | `TestCancelledBacklogCommitsOnlyTheRequestsInFlight` |
| K5, one case | `apply` waits before it reuses the name. | `readded_strip_keeps_write.py` |
| K6, both | Nothing is purged while a tile is cut off (K158). | `departure_keeps_delete.py`, `replacement_keeps_delete.py` |
| K7 and K39, two each | A node no longer converts stored format 1. | `test/snapshot_convert_test.go` |
| K12 | `--abandon-writes` needs `declare-lost`. | `TestForcedRemovalNeedsADeclarationAndKeepsLaterWrites` |
| K12, reused name | `apply` waits for the nodes that may serve the tile. | `reused_tile_keeps_write.py` |
| K13, all three | A second cluster at the same addresses needs its own `XDG_STATE_HOME` (K242). With that, all three pass. | `empty_node_keeps_its_cluster.py`, `foreign_directories_serve_nothing.py` |
| K43, both | The file [has no base](../decisions/missing-base.md), and reverts a removal. | `readded_node_keeps_running.py` |
| K73 | The cut must hit a window of 1 s, and mostly misses it, as at 6f7d712. | The script passed in both runs that hit it. |
| K179 | The tile waits for `accept-data-loss`. | `rolling_copy_stops_tile.py` |

K66 was left as it is. Its limit would hold only if a client began to merge after some round trips, which would delay every burst.

Of 22 further variants of these scripts, five with such a step adapted, 21 passed. One of K10 needs the conversion of stored format 1 in place. The seven memory scripts of `fixed_cases.txt` passed twice.
From 2,000 to 20,000 tiles, a node's CPU time for a restart grew from 0.21 to 0.51 s. A new replica took 62 and 53 ms, and an apply that changes its tiles 125 and 105 ms. That is one run.

## Stored data

Each release wrote 2,744 to 4,097 cells with credentials, deletes, 42 conflicts and a killed machine. All but dc5f4d6 also had a failover, two moves and a removed tile.
After the manual's steps, and again after a kill of all machines, every cell had its value, version and conflicts, and a retry got its receipt. That held for dc5f4d6, c8d0076, 94a9312 and 6f7d712, each with and without one lost disk.

`snapshot convert` had lost [a refusal](../decisions/snapshot-convert.md) of 6f7d712, which is back with its tests.

## Programs of 6f7d712

Its end-to-end tests ran with its own Go client, TypeScript client and command line against nodes of a43ff3ac. In a finalized cluster 80 of 100 passed, and in an upgraded one before the finalization 85.
Its `verify` and `bench` found no violation in either.

| Cause of the failures | Status |
|---|---|
| A change of the cluster without `admin.token`, a file without a base, or `--abandon-writes` without `declare-lost` | In the changelog. The 12 tests of the first two kinds pass with an accepted token and `--revert`. |
| Stored format 1, or `--bootstrap` on emptied directories | In the changelog. |
| New ports while the old ones are taken, before the finalization | K237. A node that may be a copy starts no handshake until then, and the host's record cannot show that it is none. |
