package main

const (
	cutDirectory     = "internal/core/cut/"
	logCopyDirectory = "internal/core/logcopy/"
)

// saveMutations break the rules by which a snapshot is saved.
var saveMutations = []mutation{
	{
		"snapshot-without-tails", "A snapshot lacks the tiles' own writes after their prefixes", cutDirectory + "reduce.go",
		"replay.Load(log.Tail, changes.observeRecord)", "replay.Load(nil, changes.observeRecord)",
		"TestSnapshotHoldsTheRestOfARequestThatANeighbourShows",
	},
	{
		"snapshot-tail-ends-early", "A reply to a request from before the last prefix ends a tail", logCopyDirectory + "attempt.go",
		"if sentRound == a.round && t.tailRound", "if sentRound <= a.round && t.tailRound",
		"TestSnapshotTailIsRequestedAfterTheLastPrefix",
	},
	{
		"snapshot-keeps-learned-tail", "A snapshot holds the cells that a tile has learned in its tail", cutDirectory + "tail.go",
		"return cell.Join(changed.prefix, changed.own)", "return c.Register()",
		"TestSnapshotOmitsWhatATailHasLearned",
	},
	{
		"snapshot-without-floors", "A snapshot joins registers without their tiles' watermarks", cutDirectory + "merge.go",
		"&cellCursor{watermark: watermark,", "&cellCursor{watermark: watermark * 0,",
		"TestSnapshotRevivesNoValueWhoseDeleteIsPurged",
	},
	{
		"snapshot-takes-tail-watermark", "A snapshot applies a tail's watermark to the prefix", cutDirectory + "reduce.go",
		"Watermark: watermarks[index]}", "Watermark: max(watermarks[index], strip.Watermark)}",
		"TestSnapshotIgnoresTheWatermarkOfATail",
	},
	{
		"snapshot-breaks-supersession", "A write in a tail supersedes only what its record names", cutDirectory + "tail.go",
		"joined.Summarize().LiveCount == 1 {", "false {",
		"TestSnapshotRevivesNothingBehindAWriteInATail",
	},
	{
		"snapshot-from-deposed-owner", "An owner serves its log without a confirmation", tileDirectory + "log_reading.go",
		"case isConfirmed && t.isActive:", "case t.isActive:\n\t\t\tdone(t.readLogPage(request))\n\t\tcase isConfirmed:",
		"TestSnapshotTakesNothingFromADeposedOwner",
	},
	{
		"snapshot-keeps-old-tails", "A tile's second prefix does not begin another tail round", logCopyDirectory + "attempt.go",
		"a.round, a.completeCount = 0, 0", "t.tailRound = 0",
		"TestSnapshotTakesNewTailsAfterANewPrefix",
	},
	{
		"snapshot-mixes-generations", "An owner with a later topology serves its log to a snapshot", tileDirectory + "log_reading.go",
		"case state.Document.Revision > request.DocumentRevision:", "case false:",
		"TestSnapshotBeginsAgainWithANewGeneration",
	},
	{
		"snapshot-during-departure", "A snapshot is taken while a tile leaves a strip", tileDirectory + "log_reading.go",
		"if state.DepartureRevision != 0 {", "if false {",
		"TestSnapshotWaitsForADeparture",
	},
	{
		"snapshot-mixes-histories", "A cursor continues in a restored log", replicationDirectory + "log_reading.go",
		" && ancestor.Length >= cursor.CommitEnd", "",
		"TestSnapshotBeginsAgainIfALogIsOfAnotherHistory",
	},
	{
		"snapshot-holds-no-trim", "A log is trimmed past a snapshot's cursor", replicationDirectory + "retention.go",
		"if !isOverdue && o.isTrimHeld(next.Start) {", "if false {",
		"TestSnapshotDelaysTheTrimOfALogOnlyForAWhile",
	},
}
