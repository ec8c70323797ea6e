package main

// diskLossMutations break the wait of a log that has lost the disks of two voters.
var diskLossMutations = []mutation{
	{
		"elect-after-two-lost-disks", "A tile goes on with its third copy although no operator has accepted the loss", quorumDirectory + "lost_disks.go",
		"if !stored.HasPair(lostMembers, isVoter)", "if len(lostMembers) < 3 || !stored.HasPair(lostMembers, isVoter)",
		"TestTileWithTwoEmptyReplicasWaitsForTheOperator",
	},
	{
		"reverted-process-votes", "A node does not notice that its monotonic clock has fallen behind", replicationDirectory + "lost_time.go",
		"if lostTime > tolerance &&", "if lostTime > tolerance+time.Hour &&",
		"TestRevertedProcessDoesNotVote",
	},
	{
		"tolerance-grows-with-cut", "A long cut hides the time that a reverted process has lost", replicationDirectory + "lost_time.go",
		"min(elapsed, maxDriftPeriod)/", "elapsed/",
		"TestRevertedProcessDoesNotVoteAfterALongCut",
	},
	{
		"outdated-append-is-stored", "A backup stores the append of an owner whose clock has gone back", replicationDirectory + "request_times.go",
		"return requestTime+maxReordering < c.latestTime", "return false",
		"TestRevertedOwnerReplacesNoWriteOfAnAbsentBackup",
	},
	{
		"reverted-owner-keeps-tail", "A reverted owner restarts with the records that it wrote after the revert", replicationDirectory + "lost_time.go",
		"l.discardUncommitted(err)", "",
		"TestRevertedOwnerReplacesNoWriteOfAnAbsentBackup",
	},
	{
		"forked-append-is-acknowledged", "A backup acknowledges other bytes than it holds", replicationDirectory + "backup.go",
		"case l.contradictsLog(&request):", "case false:",
		"TestRevertedOwnerStopsAtABackupThatHasItsLaterWrite",
	},
	{
		"earlier-time-counts", "A process whose clock has gone back takes part in an election", replicationDirectory + "lost_time.go",
		" && peerTime+maxDelay >= clock.latestTime", "",
		"TestRevertedProcessDoesNotVoteWithALaterProcess",
	},
	{
		"declaration-accepts-data-loss", "A voter that was declared lost is not counted as a lost disk", quorumDirectory + "lost_disks.go",
		"member.Node != waived && ", "waived != 1 && ",
		"TestDeclarationBesideAnEmptyReplicaIsNoAcceptance",
	},
	{
		"running-owner-accepts-data-loss", "An owner that still runs takes its log for complete", replicationDirectory + "data_loss.go",
		"return len(loss.nodes) > 0 && ", "return l.owner == nil && len(loss.nodes) > 0 && ",
		"TestOwnerThatStillRunsMayLackTheWritesOfASuccessor",
	},
	{
		"declaration-misses-new-member", "A declaration does not cover a member whose addition the replica has missed", replicationDirectory + "election.go",
		"if e.adoptDeclaration(&header) {", "if false {",
		"TestDeclarationCoversAMemberWhoseAdditionAVoterHasMissed",
	},
	{
		"acceptance-covers-later-loss", "An acceptance also covers the loss of two more disks", replicationDirectory + "data_loss.go",
		"epochNumber: header.Epoch.Number}", "epochNumber: header.Epoch.Number, isAccepted: loss.isAccepted}",
		"TestTileWithTwoEmptyReplicasWaitsForTheOperator",
	},
}
