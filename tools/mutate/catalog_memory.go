package main

// memoryMutations break the counting and the reservation of memory.
var memoryMutations = []mutation{
	{
		"full-backup-gets-records", "An owner sends records to a backup that has no memory for them", replicationDirectory + "memory_limit.go",
		"b.isSuspended = b.shouldSuspend(end)", "b.isSuspended = false",
		"TestBackupWithoutMemoryIsSuspendedUntilItsLogFits",
	},
	{
		"last-backup-copies-any-log", "A tile's last backup copies a log beyond its limit", replicationDirectory + "memory_limit.go",
		"if b.memory.CannotHoldLog {", "if false {",
		"TestBackupCopiesNoLogBeyondItsWholeLimit",
	},
	{
		"footprint-is-ignored", "A backup does not know the size of its tile's cells", replicationDirectory + "footprint.go",
		"l.memory.footprint = footprint", "l.memory.footprint.Tile = footprint.Tile",
		"TestTileGoesToTheBackupWhereItsCellsFit",
	},
	{
		"election-ignores-memory", "A failover prefers a backup that cannot hold the tile", replicationDirectory + "memory_limit.go",
		"v.CanOwn = v.CanOwn && (!hasAlternative || !v.Memory.LacksContentMemory)", "v.CanOwn = v.CanOwn || hasAlternative && false",
		"TestTileGoesToTheBackupWhereItsCellsFit",
	},
	{
		"reload-loads-second-copy", "A changed tile is preloaded without memory for it", replicationDirectory + "memory_limit.go",
		"case !l.needsPreload() || l.hasMemoryToLoad():", "case true:",
		"TestDefinitionIsInstalledWithinTheMemoryLimit",
	},
	{
		"unlogged-cells-without-bound", "A tile shows any amount of a neighbour's cells before it logs them", "internal/core/tile/settings.go",
		" defaultMaxUnloggedBytes,", " 1 << 30,",
		"TestPlannedChangeRefusesNoWriteWhileTheNeighbourOutrunsTheLogging",
	},
	{
		"message-exceeds-limit", "A tile learns a message that exceeds its node's whole limit", "internal/core/tile/learning_limit.go",
		"if ledger.HasLimit() && !ledger.CanHold(", "if false && !ledger.CanHold(",
		"TestTileLearnsNoMessageBeyondItsWholeLimit",
	},
	{
		"trimmed-bytes-are-paced", "A catch-up paces a rest that a trim has made smaller than one append", replicationDirectory + "pacing.go",
		"b.catchUpEnd > max(b.received, log.start)+pacedAppendBytes", "b.catchUpEnd > b.received+pacedAppendBytes",
		"TestCatchUpEndsAfterATrimLeavesLessThanOneAppend",
	},
	{
		"write-misses-hidden-part", "A write does not supersede a part that a replica can show", "internal/core/tile/bulk_learning.go",
		"t.hidden.addPart(m, changes)", "t.hidden.addPart(m, nil)",
		"TestWriteSupersedesTheCommittedPartOfAMessage",
	},
	{
		"bulk-message-in-one-record", "A large message that must commit first is one record", "internal/core/tile/bulk_learning.go",
		" && !t.needsParts(updates) {", " {",
		"TestBacklogThatCommitsFirstAbortsNoWriteOnASlowLink",
	},
	{
		"repair-ignores-memory", "A repair chooses a node on which the log does not fit", "internal/core/controller/memory.go",
		"return byteCount == 0 || byteCount <= n.spareBytes", "return true",
		"TestBackupWithoutMemoryIsRepairedOnANodeWhereItsLogFits",
	},
}
