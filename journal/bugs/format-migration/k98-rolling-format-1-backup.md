# K98: a rolling backup of format 1 is refused as divergent

**Found by** an independent model-run test of upgrades, on real processes.

**Symptom.** A backup that dc5f4d6 had written one machine at a time was restored with this release. One tile waited, and reported that its logs diverge. 94a9312 serves it.

**Cause.** The [check for a clone](cloned-format-1-directory.md) refused a log that a later process of the owner had changed, if both other replicas lacked that process. The last copy of a rolling
backup holds such a log of the node that was copied second.

**Failed attempt.** 526a78f adopted the later log once the backups of its holder had confirmed that node's own log, since a clone restarts every node and a rolling backup copies each before its restart.
The script passed. An independent model-run test then lost acknowledged values to one clone's directory in three ways, so it was reverted:

1. The real cluster had written more to the holder's log, so the clone's was a mere prefix, and was confirmed.
2. The clone had also trimmed the later log, which hid the real cluster's later writes from the comparison.
3. The clone ran only one log's three nodes, so the holder began no epoch of its own.

**No fix.** A stricter confirmation would cover the first two. In the third, the three replicas of the later log and those of the holder's own are the same as in a rolling backup that copied the
other backup, the owner and the holder in that order. That backup must be served and the clone refused. Refusing loses nothing, and the release that wrote the backup restores it.
`test/knownbugs/upgrade/rolling_format_1_backup_diverges.py` shows the wait.

**Cost.** None.

**Tests.** `TestDirectoryOfAFormat1CloneIsNotAdopted` has the first two cases, and `TestLaterProcessOnOneBackupDiverges` the replicas of the third.
