# K253: an old copy beside an empty disk lost writes silently

**Found by** an independent model-run test of the manual's caveats.

**Symptom.** Two replicas acknowledged 20 writes while the third was down. One returned empty and one on an old copy. All 20 were gone, and `status --wait` passed.

**Cause.** The wait after two lost disks compares disk IDs, which a copy kept.

**Fix.** A [copy draws a new ID](k286-restore-revives-tokens.md), so the tile waits for `accept-data-loss`. So does a tile whose three replicas are copies, unless the cluster state was restored too.

**No fix.** An image that neither its marker nor its host's record shows is the disk of a replica that has merely been down.

**During an upgrade.** A candidate on 6f7d712 has no such wait, and two empty nodes granted its fence. A replica whose header does not list its disk now asks the other replicas itself, and grants such a candidate no fence
unless the answers show at most one lost disk (`replication/outdated_candidate.go`). The check begins with the candidate's first query, and is made once, so the repair of one disk takes at most one more election.

**Not fixed.** Both empty nodes run 6f7d712. The third would have to make the check in every election of such a peer, since a query does not show its sender's disk, and that would delay each failover of an ordinary upgrade.
`previous_release_elects_beside_two_wipes.py --swapped` is expected to fail.

**Cost.** Two of a tile's directories that are moved between file systems together, with their markers, need the acceptance.

**Tests.** `TestCopyBesideAnEmptyDiskWaitsForTheOperator`, `TestCopiesOfOneTileInACurrentClusterWaitForTheOperator`, and that script without a flag and with `--one-wipe`.
