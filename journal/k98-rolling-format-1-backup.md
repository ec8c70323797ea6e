# K98: a rolling backup of format 1 was refused as divergent

**Found by** an independent model-run test of upgrades, on real processes.

**Symptom.** A backup that dc5f4d6 had written one machine at a time was restored with this release. One tile waited, and reported that its logs diverge. 94a9312 serves it.

**Cause.** The [check for a clone](cloned-format-1-directory.md) refused a log that a later process of the owner had changed, if both other replicas lacked that process. The last copy of a rolling
backup holds such a log of the node that was copied second.

**Fix.** The three replicas of that log are the same in both cases, but the holder's own log differs. A clone has restarted every node, so no real backup knows the process that last wrote it.
A rolling backup copies a node before its restart. A node now says in each reply whether its backups have confirmed its own log, and the owner adopts the later log once they have.

**Rejected.** Accepting any log of which both others are prefixes. A trial that was started from the copies of a stopped cluster would overwrite that cluster's values.

**No fix.** A node that restarted between the copies of its backups and its own has the same bytes as in a clone of the earlier copies. Its tiles wait, and the release that wrote the backup restores it.

**Cost.** One byte in a reply of peer protocol 4. Such a tile waits 2 s longer.

**Tests.** `TestRollingBackupOfAnEarlierReleaseIsRestored`, `TestCloneOfAStoppedFormat1ClusterIsNotAdopted`, `TestLaterCopyIsAdoptedOnceItsOwnLogIsConfirmed` and `TestCloneWithAnUnchangedOwnLogIsNotConfirmed`.
