package main

const (
	changesDirectory   = "internal/core/changes/"
	retentionDirectory = "internal/core/retention/"
)

// changeMutations break P15, or the bounds of the retained logs.
var changeMutations = []mutation{
	{
		"change-lease-not-restated", "A log rewrite omits the lease of a stream", tileDirectory + "log_rewrite.go",
		"t.restateChangeLease()", "",
		"TestStreamResumesAfterTenMinutesOfFailoversPowerCutsAndWrongClocks",
	},
	{
		"added-tile-retains-nothing", "An added tile trims its changes until a stream has read it", tileDirectory + "changes.go",
		"t.changes.lease.BeginBeforeFirstTrim()", "t.changes.lease.Restate()",
		"TestAddedTileRetainsItsChangesWithoutAReader",
	},
	{
		"wait-outlasts-retention", "A stream waits for a dead backup for ever", retentionDirectory + "store.go",
		"s.updateAbsences(l)", "",
		"TestStreamWaitsForADeadBackupOnlyUntilItsChangesHaveExpired",
	},
	{
		"checkpoint-omits-retained-log", "A checkpoint omits the retained logs", nodeDirectory + "checkpoint.go",
		", n.host.Retained.Capture()", "",
		"TestStreamResumesAfterTenMinutesOfFailoversPowerCutsAndWrongClocks",
	},
	{
		"only-owner-retains", "The backups retain nothing", replicationDirectory + "backup.go",
		"l.setRetention(request.RetainsTrimmed)", "",
		"TestNewOwnerRetainsTheLogWithoutAReader",
	},
	{
		"starting-owner-retains-nothing", "A new owner's first appends end the retention", replicationDirectory + "owner.go",
		"l.setRetention(isRetaining(e.machine))", "l.setRetention(false)",
		"TestNewOwnerRetainsTheLogWithoutAReader",
	},
	{
		"redundant-without-retained-log", "A replica that lacks the retained log reports redundancy", replicationDirectory + "status.go",
		"!l.lacksRetainedLog()", "true",
		"TestRetainedLogSurvivesTheLossOfEachDiskInTurn",
	},
	{
		"move-outruns-retained-log", "A voter is replaced before its replacement has the retained log", replicationDirectory + "backup.go",
		"ack.Memory.LacksRetainedLog = l.lacksRetainedLog()", "",
		"TestRemovedBackupStaysUntilItsReplacementHasTheRetainedLog",
	},
	{
		"replacement-drops-retained-log", "A replica that copies the log again drops its segments", retentionDirectory + "store.go",
		"kept := stored.Span{End: keptEnd}", "keptEnd = 0\nkept := stored.Span{}",
		"TestReturningReplicaCopiesOnlyWhatItHasMissed",
	},
	{
		"uncommitted-epoch-drops-retained-log", "A replica whose last epoch never committed drops its segments",
		replicationDirectory + "retained_log.go",
		"length = max(length, getCommonLength(header, &other, min(ancestor.Length, end)))", "",
		"TestReplicaOfAnUncommittedEpochKeepsItsRetainedLog",
	},
	{
		"root-branch-drops-retained-log", "A replica that is older than the root branch drops its segments",
		replicationDirectory + "retained_log.go",
		"header = &stored.Header{Epoch: header.Epoch, Ancestors: header.Ancestors}", "",
		"TestReplicaOfAnEpochBeforeTheRootBranchKeepsItsRetainedLog",
	},
	{
		"eviction-is-final", "A replica never copies again what a lack of disk space has made it drop", retentionDirectory + "store.go",
		"s.recoverEvictedSegments()", "",
		"TestReplicaCopiesWhatItHasEvictedOnceItHasSpace",
	},
	{
		"silent-replica-lacks-segment", "A segment is given up while its holder is silent", retentionDirectory + "copy.go",
		"case !f.hasSilentNode:", "case true:",
		"TestStreamWaitsForTheOnlyReplicaThatRetainsItsCursor",
	},
	{
		"release-drops-only-segments", "A replaced replica is released although no other has its retained log", replicationDirectory + "min_epoch.go",
		"if l.needsFormerReplicas() {", "if false {",
		"TestReplacedReplicaHandsOverTheOnlyCopyOfTheRetainedLog",
	},
	{
		"segment-awaited-for-ever", "A segment whose holder never returns is never given up", retentionDirectory + "copy.go",
		"s.Clock.Now-l.blockedAt >= s.Duration", "false",
		"TestReplacedReplicaThatNeverReturnsIsReleased",
	},
	{
		"trimmed-cursor-skips", "A trimmed cursor continues at the oldest change", changesDirectory + "reader.go",
		"r.offset = r.Cursor.ResetOffset",
		"r.offset, err = owner.FindOldestOffset(&r.search)\nr.offset = max(r.offset, r.Cursor.ResetOffset)",
		"TestRetentionEndsWithoutAReader",
	},
	{
		"resume-repeats-changes", "A resumed stream repeats the changes since the reset point", changesDirectory + "decoder.go",
		"d.skipEnd = d.Cursor.Offset", "",
		"TestStreamResumesAfterTenMinutesOfFailoversPowerCutsAndWrongClocks",
	},
	{
		"cursor-checksum-ignored", "A cursor continues in another history", changesDirectory + "decoder.go",
		"next != d.Cursor {", "next.Offset != d.Cursor.Offset && false {",
		"TestRestoreOfDirectoriesRefusesOnlyTheCursorsAfterItsCopies",
	},
	{
		"deposed-owner-judges-cursor", "An unconfirmed owner reads the changes", changesDirectory + "reader.go",
		"!r.isConfirmed || !lease.renew()", "!lease.renew()",
		"TestDeposedOwnerNeitherJudgesACursorNorKeepsAReader",
	},
	{
		"reader-stays-at-deposed-owner", "A reader's owner is confirmed only once", changesDirectory + "reader.go",
		"r.isConfirmed && owner.IsConfirmedSince(", "r.isConfirmed || owner.IsConfirmedSince(0) && false && owner.IsConfirmedSince(",
		"TestDeposedOwnerNeitherJudgesACursorNorKeepsAReader",
	},
	{
		"change-lease-never-ends", "A tile retains its log for ever after one stream", changesDirectory + "lease.go",
		"if isUnused && l.committed.IsActive", "if isUnused && false && l.committed.IsActive",
		"TestRetentionEndsWithoutAReader",
	},
	{
		"segments-never-expire", "Only the byte limit drops segments", retentionDirectory + "store.go",
		"s.dropExpiredSegments()", "",
		"TestReaderDoesNotKeepOldSegments",
	},
	{
		"retention-ignores-free-memory", "The retained logs take memory that the tiles need", retentionDirectory + "limits.go",
		"freeBytes < limitBytes {", "freeBytes < 0 {",
		"TestRetainedLogYieldsToMemoryAndDisk",
	},
	{
		"failover-loses-expiry", "A new owner omits the notices that its predecessor has not logged", changesDirectory + "notices.go",
		"n.loaded[expiry] = n.loadedCount", "",
		"TestNewOwnerReportsTheExpiriesThatItsPredecessorHasNot",
	},
	{
		"failover-repeats-expiries", "A new owner reports the expiries in its log again", changesDirectory + "notices.go",
		"delete(n.loaded, expiry)", "",
		"TestNewOwnerReportsTheExpiriesThatItsPredecessorHasNot",
	},
}
