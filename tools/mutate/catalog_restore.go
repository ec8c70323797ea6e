package main

const (
	restoreDirectory  = "internal/core/restore/"
	restorerDirectory = "internal/tooling/restorer/"
)

// restoreMutations break the rules by which a snapshot is restored.
var restoreMutations = []mutation{
	{
		"join-lost-own-write", "A tile takes back a write of its own that its log lacks", tileDirectory + "learn.go",
		"hasLostWrite := t.detectLostWrites(changed)", "hasLostWrite := false",
		"scenario/TestTileStopsIfANeighbourHoldsAWriteThatItsLogLacks",
	},
	{
		"cutoff-before-synchronization", "A tile raises its cutoff before it has seen its neighbours' floors", "internal/core/purge/watermark.go",
		"case !s.tree.HasSynchronizedLinks():", "case false:",
		"scenario/TestTileNoticesAPurgedDeleteWhenItsNeighbourStartsLate",
	},
	{
		"acceptance-not-loaded", "A new owner ignores that a loss was accepted", tileDirectory + "lost_writes.go",
		"c.lost.acceptedTimestamp = c.lost.loggedTimestamp", "",
		"scenario/TestAcceptanceOfLostWritesOutlastsARestart",
	},
	{
		"restore-checks-writes-once", "A restore does not look for writes again once the tiles are closed", restorerDirectory + "restorer.go",
		"if status.HasWrites {\n\t\t\t\t// It need not", "if false {\n\t\t\t\t// It need not",
		"scenario/TestWriteThatRacesWithARestoreIsKeptOrRefused",
	},
	{
		"late-closing-lasts", "A cluster with writes stays closed after a delayed step of a restore", controllerDirectory + "planning.go",
		"\tp.endRefusedRestore()\n", "",
		"scenario/TestLateClosingOfARefusedClusterEndsByItself",
	},
	{
		"ended-restore-waits", "A restore that the controller has ended waits for its tiles to close", tileDirectory + "restore.go",
		"state.Restore.Phase == clusterstate.RestoreNone &&", "state.Restore.Phase == clusterstate.RestoreNone && false &&",
		"scenario/TestRestoreIsRefusedIfTheControllerFindsTheWriteFirst",
	},
	{
		"restore-overlooks-purged-writes", "A tile whose writes are all purged counts as never written", restoreDirectory + "summary.go",
		"s.hasData || hasWatermark ||", "s.hasData || hasWatermark && false ||",
		"scenario/TestRestoreRefusesAClusterWithAWriteAndChangesNothing",
	},
	{
		"closing-without-fence", "A node that has missed the closing of the tiles may own one", controllerDirectory + "restore.go",
		"		fenceTiles(next)\n", "",
		"scenario/TestNodeThatMissedTheClosingTakesNoTile",
	},
	{
		"replica-read-during-restore", "A replica answers a stale read while a restore is incomplete", tileDirectory + "replica_view.go",
		"if h.Installed.State.IsRestoring() {", "if false {",
		"scenario/TestInterruptedRestoreServesNothingAndCanBeRepeated",
	},
	{
		"replica-read-of-part", "A replica answers with the part of a snapshot that it holds", tileDirectory + "replica_view.go",
		"case v.lacksSnapshot():", "case false:",
		"scenario/TestReplicaWithPartOfTheSnapshotAnswersNoStaleRead",
	},
	{
		"superseded-restore-completes", "A restore that another has taken over opens the tiles", controllerDirectory + "restore.go",
		"return isOwn && current.Phase >= clusterstate.RestoreLoading\n", "return current.Phase >= clusterstate.RestoreLoading\n",
		"scenario/TestOneOfTwoConcurrentRestoresCompletes",
	},
	{
		"log-rewrite-omits-restore", "A log rewrite drops the record of a restore", tileDirectory + "log_rewrite.go",
		"t.restoreSummary.MakeRewriteRecord(); isRestored {", "t.restoreSummary.MakeRewriteRecord(); isRestored && false {",
		"scenario/TestCompletedRestoreIsNotRepeated",
	},
	{
		"restore-drops-former-members", "A restored cluster lacks the tiles that have left a strip", "internal/model/topology/restore.go",
		"if len(strip.FormerMembers) > 0 {", "if false {",
		"scenario/TestRestoreKeepsEveryCellOnOtherAndFewerMachines",
	},
	{
		"restore-reuses-versions", "A restored cluster's versions begin below those of the saved one", "internal/model/clusterstate/restore.go",
		"max(ownOffset, sourceOffset+skip)", "max(ownOffset, sourceOffset*0)",
		"scenario/TestRestoreKeepsEveryCellOnOtherAndFewerMachines",
	},
	{
		"restore-omits-receipts", "A restored tile lacks the receipts of its producers", restorerDirectory + "translator.go",
		"return writer.addRecord(record.Append(nil))", "return nil",
		"scenario/TestRestoredTileAnswersARetryFromItsReceipt",
	},
	{
		"restore-keeps-receipt-origins", "A restored receipt names the saved cluster's tiles", restorerDirectory + "translator.go",
		"t.originNames[origin]]; route != nil {", "t.originNames[origin]]; route != nil && false {",
		"scenario/TestRestoredTileAnswersARetryFromItsReceipt",
	},
	{
		"restore-omits-cutoff", "A restored tile writes below the saved cluster's cutoff", restorerDirectory + "translator.go",
		"err != nil || saved.Cutoff == 0", "err != nil || saved.Cutoff != 1",
		"scenario/TestWritesOfASlowClockSupersedeTheRestoredOnes",
	},
	{
		"restore-skips-last-part", "A tile's last part counts as loaded although it is empty", restorerDirectory + "translator.go",
		"	return writer.sendPart(true)", "	writer.part.Records = nil\n	return writer.sendPart(true)",
		"scenario/TestRestoreKeepsEveryCellOnOtherAndFewerMachines",
	},
	{
		"apply-during-restore", "A topology is applied while a restore is incomplete", controllerDirectory + "command.go",
		"command.Change != nil && c.state.IsRestoring():", "false:",
		"scenario/TestTopologyCannotChangeDuringARestore",
	},
	{
		"repeated-restore-ignores-replace", "A complete restore ignores the --replace of a repeat", controllerDirectory + "restore.go",
		"s.Next.Phase && hasReplaced", "s.Next.Phase && (hasReplaced || true)",
		"scenario/TestOnlyACompleteRestoreReplacesACluster",
	},
}
