package main

// recoveryMutations break the rules for restored and wiped directories, and for copied logs.
var recoveryMutations = []mutation{
	{
		"accept-forked-answer", "A replica does not compare its history with that of an answer", replicationDirectory + "fork.go",
		"return haveForked(l.getHistory(), getAnsweredHistory(from.node.ID, answer))", "return false",
		"TestForkedLogYieldsToTheServingOne",
	},
	{
		"accept-forked-append", "A replica takes an append of another history", replicationDirectory + "backup.go",
		"case l.isForkedAppend(from, &request):", "case false:",
		"TestAppendShowsAFork",
	},
	{
		"elect-among-forked-logs", "An election adopts the greatest of two logs that have forked", replicationDirectory + "fork.go",
		"range e.Votes {", "range e.Votes[:0] {",
		"TestForkedLogsThatStartTogetherElectNobody",
	},
	{
		"branch-without-record", "A branch without a write cannot show that it has committed", tileDirectory + "tile.go",
		"owner.IsBranchEmpty() && ", "false && ",
		"TestForkedLogYieldsToTheServingOne",
	},
	{
		"branch-without-nonce", "Two histories that restart at the same epoch have equal branches", replicationDirectory + "fork.go",
		" Nonce: e.log.host.self.Nonce,", "",
		"TestForkedLogsThatStartTogetherElectNobody",
	},
	{
		"truncated-branches-fork", "A copy from before the oldest listed branch counts as another history", replicationDirectory + "fork.go",
		" && h.mayDescendFrom(earlier)", " && false",
		"TestCopyFromBeforeManyRestartsRejoins",
	},
	{
		"truncate-finalized-branches", "A header keeps only 32 branches after the finalization", replicationDirectory + "fork.go",
		"limit := maxBranchCount", "limit := previousMaxBranchCount",
		"TestCopyFromBeforeALongHistoryRejoins",
	},
	{
		"keep-unrepeated-notice", "A restored node obeys the removal notice of a stopped peer for ever", nodeDirectory + "notice_expiry.go",
		"n.noticeTimer.SetAfter(noticeLifetime)", "",
		"TestRestartedReplicasOfTheStateDropANoticeThatIsNotRepeated",
	},
	{
		"verified-voter-drops-notice", "The replicas of a removed tile serve it again once they are cut off", nodeDirectory + "notice_expiry.go",
		" || n.host.HasHadOwner()", "",
		"TestRunningReplicasKeepANoticeThatIsNotRepeated",
	},
	{
		"join-unexpected-cluster", "An empty node joins another cluster than the pinned or recorded one", "internal/core/identity/expectation.go",
		"case origin == expected.Origin,", "case true,",
		"TestEmptyNodeJoinsOnlyTheExpectedCluster",
	},
	{
		"founder-joins-other-cluster", "A founder joins the cluster of a peer's foreign directory", "internal/core/identity/expectation.go",
		"case !hasFoundedOther,", "case true,",
		"TestFoundersDoNotJoinTheClusterOfAForeignDirectory",
	},
	{
		"pinned-node-founds-cluster", "A node with --identity takes part in the creation of a cluster", nodeDirectory + "creation.go",
		"n.judge.CheckCreation() == nil && ", "",
		"TestBootstrapCreatesNoClusterIfOneNodeExpectsAnother",
	},
	{
		"truncate-finalized-gaps", "The cluster state keeps only 32 gaps after the finalization", "internal/model/clusterstate/history.go",
		"limit = maxGapCount", "limit = RecentGapCount",
		"TestStateOfALongDiscardedHistoryDoesNotSpread",
	},
	{
		"assume-descent-of-copy", "An unconfirmed copy is assumed to descend from every branch that it no longer lists", replicationDirectory + "fork.go",
		" && h.mayDescendFrom(earlier)", "",
		"TestForkedLogsThatStartTogetherElectNobody",
	},
	{
		"unconfirmed-disk-witnesses", "A wiped machine confirms the minimum epoch of the state that it has just fetched", replicationDirectory + "min_epoch.go",
		"case !minEpoch.IsDiskUnconfirmed || e.acceptsAnyDisk:", "case true:",
		"TestFormerMachinesWithEmptyDisksElectNobody",
	},
	{
		"restart-confirms-disk", "A wiped machine becomes a witness by restarting", replicationDirectory + "host.go",
		"h.isDiskUnconfirmed = entry.Type == stored.EntryDiskUnconfirmed", "h.isDiskUnconfirmed = false",
		"TestFormerMachinesWithEmptyDisksElectNobody",
	},
	{
		"new-machines-witness-alone", "Machines that an old state lists as new are witnesses without the older ones", replicationDirectory + "min_epoch.go",
		"slices.ContainsFunc(h.Topology.Nodes, isMissing)", "slices.ContainsFunc(h.Topology.Nodes[:0], isMissing)",
		"TestImageFromBeforeTheFirstStartOfAddedMachinesElectsNobody",
	},
	{
		"new-machines-never-witness", "Added machines are no witnesses although all older ones have answered", replicationDirectory + "min_epoch.go",
		"return len(e.newMachines)", "return 0",
		"TestAddedMachinesAreWitnessesOnceAllOthersAre",
	},
	{
		"restarted-founder-is-no-witness", "A founder that restarts before it has the state counts as wiped", nodeDirectory + "node.go",
		"n.foundedOrigins = append(n.foundedOrigins, uint64(entry.Tile))", "",
		"TestFounderThatRestartsBeforeItHasTheStateIsAWitness",
	},
	{
		"backup-skips-staging", "A backup stores a copied log in one disk write", replicationDirectory + "backup.go",
		"l.stageData(&staged.splice, max(request.CommitEnd, staged.header.BaseLength))", "",
		"TestMovedLogIsStoredInSmallWrites",
	},
	{
		"candidate-skips-staging", "A candidate stores an adopted log in one disk write", replicationDirectory + "adoption.go",
		"if l.stageData(&e.plan, e.source.Log.End) {", "if false {",
		"TestAdoptedLogIsStoredInSmallWrites",
	},
	{
		"checkpoint-omits-staging-area", "A checkpoint during a copy omits the staged bytes", replicationDirectory + "replica.go",
		"area := &r.stagingArea", "area := new(pagedLog)",
		"TestMovedLogIsStoredInSmallWrites",
	},
	{
		"stage-without-disk-space", "A copy is staged in the space that a checkpoint needs", replicationDirectory + "splice.go",
		"plan.isKeptInMemory = true", "plan.isKeptInMemory = false",
		"TestCopyIsNotStagedOnADiskWithLittleSpace",
	},
}
