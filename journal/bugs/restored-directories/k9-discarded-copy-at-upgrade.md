# K9: a discarded copy won at the upgrade from 94a9312

**Found by** an independent model-run test of backup, restore and upgrade.

**Symptom.** A cluster was restored under 94a9312, took 30 writes, and was upgraded with one node on a copy from the discarded history. All 30 were lost, and `sheaf status --wait` passed.

**Cause.** Stored formats 2 and 3 have [no branches](fork-without-branches.md), so that copy's header was that of a descendant.

**Fix.** Within one history, the greatest log holds every record that another replica knows to be committed, and those formats store that offset. Until a log has a branch or an owner,
each answer in an election carries it, with a digest of the last 96 KiB that both logs have committed. The election waits, and reports `another history`, if a voter's digest differs from the greatest log's,
or if that log inherits fewer bytes of the voter's epoch than it has committed. A second voter with the greatest log's records overrules it.
The check for [copies from one stop](k9-later-directory-at-restore.md) needs no common bytes, and so also covers trimmed logs.

The earlier attempt took two holders for proof of a commit, which a deposed owner and an old disk can imitate. A stored commit offset is such a proof.

**No fix.** The copy c still wins if it has excluded a, and shares no committed byte with b that differs, as after a trim. Take the same cluster without a restore, in which a has been down
since b's epoch, b and c went on, and b returns with an old copy. The headers, offsets and digests are the same, and P1 requires c to win. `test/knownbugs/control/discarded_copy_wins_at_upgrade.py` shows it.
A replica stores the commit offset with its next record, so the last write before the stop is not compared either.

**Failed attempt.** [Counting the excluded replica as a second old copy](k9-later-directory-at-restore.md) made that script pass. It stalls a tile after one disk fault, and does nothing if a starts last.

**Model check.** The [model of forks](k9-later-copy-after-restore.md) includes this comparison, on whole prefixes, so its results without a restore cover it. It has neither trims nor restores without a branch, and so does not show what the comparison detects.

**Cost.** While a restarted replica has neither a branch nor an owner, its queries and their answers in peer protocol 4 are up to about 15 bytes longer, and each answer costs digests of up to 96 KiB.

**Test.** `TestDiscardedCopyDoesNotWinTheUpgrade`.
