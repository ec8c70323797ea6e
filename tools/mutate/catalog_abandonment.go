package main

const abandonmentDirectory = "internal/core/abandonment/"

// abandonmentMutations break the checks of a forced removal, or the fence of its replicas.
var abandonmentMutations = []mutation{
	{
		"abandon-undeclared-machine", "A silent machine counts as lost without a declaration", controllerDirectory + "abandonment.go",
		"case len(lost.omitNodes(replicas)) == 0:", "case len(answering) == 0:",
		"TestWritesAreNotAbandonedUnlessAllTheirMachinesAreDeclaredLost",
	},
	{
		"abandon-answering-machine", "A declared machine counts as lost although it answers", controllerDirectory + "abandonment.go",
		"lost.nodes[node.ID] = verdict == livenessSilent", "lost.nodes[node.ID] = true",
		"TestMachineThatAnswersIsNeitherDeclaredLostNorAbandoned",
	},
	{
		"abandon-running-tile", "A departure is abandoned although no tile of it is lost", controllerDirectory + "departure.go",
		"case len(sealing) == 0:", "case len(sealing) == 0 || isOverdue:",
		"TestWritesOfARunningTileAreNotAbandoned",
	},
	{
		"excuse-every-strip", "A lost tile excuses the departure of a strip that it does not share", controllerDirectory + "excused_departure.go",
		"case len(incomplete) == 0:", "case len(incomplete) >= 0:",
		"TestLostTileExcusesOnlyTheDepartureOfItsOwnStrips",
	},
	{
		"abandonment-not-recorded", "A forced removal leaves no trace in the cluster state", controllerDirectory + "abandonment.go",
		"next.Losses.AbandonmentRevision = next.Revision", "",
		"TestReturningReplicasStopAndKeepEveryAcknowledgedWrite",
	},
	{
		"abandoned-strip-not-kept", "A replica keeps no file if its tile has only left a strip", abandonmentDirectory + "guard.go",
		"placement == nil || isRedefined && (", "placement == nil || isRedefined && false && (",
		"TestReturningReplicasStopAndKeepEveryAcknowledgedWrite",
	},
	{
		"drop-before-file", "A replica drops its log before the file is durable", abandonmentDirectory + "guard.go",
		"if g.pendingFileCount == 0 {\n\t\treturn false", "if g.pendingFileCount >= 0 {\n\t\treturn false",
		"TestReplicaKeepsItsLogUntilTheFileIsDurable",
	},
	{
		"frozen-replica-answers", "A replica goes on acknowledging while its file is written", replicationDirectory + "removed_tile.go",
		"return h.isFrozen[tile]", "return false",
		"TestBackupAcknowledgesNothingWhileItsFileIsWritten",
	},
	{
		"acknowledge-fenced-peer", "A backup that has written its file acknowledges an outdated owner", abandonmentDirectory + "guard.go",
		"revision < state.Losses.AbandonmentRevision && ", "false && ",
		"TestBackupThatHasWrittenItsFileAcknowledgesNothingForAnOutdatedOwner",
	},
	{
		"other-history-not-fenced", "The controller does not fence a node that has run on through a restore", controllerDirectory + "lost_machine.go",
		"p.fenceOtherHistory(lost.ID)", "",
		"TestNodesThatRanOnThroughARestoreAreFenced",
	},
	{
		"fence-ends-with-process", "Fenced replicas elect an owner again after a restart", abandonmentDirectory + "guard.go",
		"g.Logs.RenewDiskID()", "",
		"TestNodesThatRanOnThroughARestoreAreFenced",
	},
}
