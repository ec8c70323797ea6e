# K350: an unmarked backup did not start if one host had no record

**Found by** an independent model-run test of [the marker](k286-restore-revives-tokens.md), which had caused it.

**Symptom.** A backup of 0971154d was restored, with one replaced host. Every tile waited for `accept-data-loss`. After that, a tile that the command had not listed granted a claim without `reset-claims`.

**Cause.** Two hosts' records showed their copies. The third directory passed for an original, which refutes a restore. A tile with one copy and that directory was merely repaired, and so recorded no loss.

**Fix.**

- A directory with neither marker nor record is unknown. It counts as a copy once peers in two other failure domains run on copies, or the cluster state records a restore, provided that the process has not voted yet.
- If the cluster state has been restored or has lost its log since the start, an election among restarted voters of which one is a copy blocks claims. That also covers images, whose markers are valid.

**Rejected.** Taking every unknown directory for a copy: each upgrade of a container without a record, and each move, would be a restore.

**What stays.** Images beside two detected copies still wait for the acceptance, as an original must. A tile whose replicas are all undetected still [shows no restore](k286-restore-revives-tokens.md).

**Cost.** A moved directory beside two copies joins their restore, where it waited before.

**Tests.** `TestUnmarkedBackupIsRestoredOnAHostWithoutARecord`, `TestUnmarkedCopiesJoinARestore` and `TestOneCopyBesideImagesBlocksClaimsAfterALossOfTheClusterState`.
