# K253: an old copy beside an empty disk lost writes silently

**Found by** an independent model-run test of the manual's caveats.

**Symptom.** Two replicas acknowledged 20 writes while the third was down. One returned empty and one on an old copy. All 20 were gone, and `status --wait` passed.

**Cause.** The wait after two lost disks compares disk IDs, which a copy kept.

**Fix.** A [copy draws a new ID](k286-restore-revives-tokens.md), so the tile waits for `accept-data-loss`. So does a tile whose three replicas are copies, unless the cluster state was restored too.

**No fix.** An image that neither its marker nor its host's record shows is the disk of a replica that has merely been down.

**During an upgrade.** A candidate on 6f7d712 has no such wait, and two empty nodes granted its fence. A replica whose header does not list its disk now asks the other replicas itself, and grants such a candidate no fence
unless the answers show at most one lost disk (`replication/outdated_candidate.go`). The check begins with the candidate's first query, and is made once, so the repair of one disk takes at most one more election.

If both empty nodes run 6f7d712, only the third can refuse. It makes the same check before each fence of a candidate whose process its header does not list, so an ordinary failover has no further query.
It also reports the loss itself, since that candidate's attempts can keep it from an election of its own. With all three on 6f7d712, no code of this release takes part.

**Failed on the way.** Refusing every wiped candidate of that release stopped a tile after one wipe. The preferred node ranks first, and its attempts blocked both others for ever.
An independent test of the check found that an acceptance switched it off for good, if an outdated candidate won that election. It now ends with the next header.

**Cost.** Two of a tile's directories that are moved between file systems together, with their markers, need the acceptance. A restarted candidate of 6f7d712 repeats its request for a fence once.

**Tests.** `TestCopyBesideAnEmptyDiskWaitsForTheOperator`, `TestCopiesOfOneTileInACurrentClusterWaitForTheOperator`, and `previous_release_elects_beside_two_wipes.py` with and without `--swapped` and `--one-wipe`, and `acceptance_covers_second_loss.py`.
