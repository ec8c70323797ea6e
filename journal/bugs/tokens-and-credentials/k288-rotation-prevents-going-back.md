# A rotation before the finalization prevented going back (K288)

**Found by** an independent model-run test of upgrades and snapshots.

**Symptom.** After `rotate prepare` in an upgraded cluster, 6f7d712 exited with `cluster.key: expected 64 hexadecimal digits`.

**Cause.** The command looked for nodes of the previous release, and not at the cluster version.

**Fix.** `prepare` is a feature of cluster version 6, with or without `--skip-check`. `switch` and `finish` are not gated, since they bring the files back to one key each.
If every node is stopped, nothing tells the version; the three steps then need no wait, and end with files that 6f7d712 reads.

**Test.** `TestRotationIsRefusedUntilThePreviousReleaseCannotReturn`.
