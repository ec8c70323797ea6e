package main

// ownershipMutations break the rules of commits, elections and changes of voters.
var ownershipMutations = []mutation{
	{
		"owner-skips-fsync", "A write is acknowledged before the owner's fsync", replicationDirectory + "owner.go",
		"min(backedEnd, o.durableEnd)", "backedEnd",
		"TestTornTailsOnTwoMachinesLoseNothingCommitted",
	},
	{
		"backup-skips-fsync", "A backup acknowledges before its fsync", replicationDirectory + "backup.go",
		"h.pendingAcks.Add(", "pendingAck.send(",
		"TestFenceCountsOnlyOnceDurable",
	},
	{
		"skip-backup", "A write commits on the owner alone", replicationDirectory + "owner.go",
		"min(backedEnd, o.durableEnd)", "o.durableEnd",
		"./TestDeposedOwnerHasNoLeaseConfirmationOrCommit",
	},
	{
		"never-refuse", "An owner without a backup accepts writes", replicationDirectory + "owner.go",
		"return ErrNoBackup", "return nil",
		"./TestDeposedOwnerHasNoLeaseConfirmationOrCommit",
	},
	{
		"abort-not-durable", "A write fails before its abort is on disk", replicationDirectory + "abort.go",
		"h.Disk.AfterDurable(func() { o.failAborted(cause) })", "o.failAborted(cause)",
		"TestAbortThatIsNotDurableIsNotReportedAsCommitTimeout",
	},
	{
		"adopt-own-log", "A candidate that has a log serves it without catching up", quorumDirectory + "ballot.go",
		"if order > 0 || order == 0", "if order > 0 && b.Votes[0].Log.End == 0 || order == 0",
		"TestLaggingCandidateAdoptsGreatestLog",
	},
	{
		"adopt-longest-log", "A candidate prefers the longest log to the latest epoch", quorumDirectory + "ballot.go",
		"cmp.Or(v.Log.Header.Epoch.Compare(greatest.Log.Header.Epoch), cmp.Compare(v.Log.End, greatest.Log.End))", "cmp.Or(cmp.Compare(v.Log.End, greatest.Log.End), v.Log.Header.Epoch.Compare(greatest.Log.Header.Epoch))",
		"TestLaterEpochWinsOverLongerLog",
	},
	{
		"no-fencing", "A fenced replica accepts appends of its old epoch", replicationDirectory + "backup.go",
		"case epoch.Number < max(l.fence.Number, l.getMinEpoch()):", "case epoch == l.header.Epoch && epoch.Number < l.fence.Number:\nl.fence.Number = epoch.Number\ncase epoch.Number < max(l.fence.Number, l.getMinEpoch()):",
		"TestFenceRejectsDelayedAppend",
	},
	{
		"fence-not-durable", "The answer to a query of the first round counts as a fence", replicationDirectory + "election.go",
		"e.round = h.drawRound()", "",
		"TestFenceCountsOnlyOnceDurable",
	},
	{
		"reuse-round", "Every election uses the same round", replicationDirectory + "election.go",
		"return h.Random.Uint64() | 2", "return 2",
		"TestAnswersToEarlierStartAreIgnored",
	},
	{
		"reuse-start-nonce", "Every start of a node has the same nonce", nodeDirectory + "node.go",
		"nonce := n.random.Uint64() | 1", "nonce := uint64(1)",
		"TestUnverifiedMajorityDoesNotElect",
	},
	{
		"unverified-majority-elects", "Any two voters are a quorum", quorumDirectory + "ballot.go",
		"v.Nonce == member.Nonce", "v.Nonce != 0",
		"TestUnverifiedMajorityDoesNotElect",
	},
	{
		"unverified-voter-commits", "An unverified voter's acknowledgement commits", replicationDirectory + "owner.go",
		"b.isInstalled && b.isVerified() {", "b.isInstalled && b.member.IsVoter {",
		"TestUnverifiedVoterDoesNotCommit",
	},
	{
		"verify-after-catch-up", "A returning voter is verified only once it holds the header", quorumDirectory + "ballot.go",
		"v.Nonce == member.Nonce", "v.Nonce == member.Nonce && v.Log.Header.GetMember(v.Node).Nonce == v.Nonce",
		"TestReturningVoterIsVerifiedBeforeCatchUp",
	},
	{
		"accept-late-nonce", "A candidate counts a process that started during the election", replicationDirectory + "election.go",
		" || queried.Nonce != v.Nonce:", ":",
		"TestAnswerOfProcessThatStartedDuringElectionIsIgnored",
	},
	{
		"fence-accepts-equal-number", "A replica accepts a second candidate for its fence's number", replicationDirectory + "backup.go",
		"query.Number > max(l.fence.Number, l.getMinEpoch())", "query.Number >= max(l.fence.Number, l.getMinEpoch())",
		"TestFenceRefusesEqualNumberOfOtherCandidate",
	},
	{
		"non-voter-campaigns", "A candidate need not be a voter of the adopted log", quorumDirectory + "members.go",
		"if !next.GetMember(candidate).IsVoter {", "if false {",
		"TestCandidateMustBeVoterOfGreatestLog",
	},
	{
		"candidate-ignores-own-fence", "A candidate goes on after its own fence has risen", replicationDirectory + "backup.go",
		"\t\tl.follow(from)\n\t\tl.raiseFence(", "\t\tif l.election == nil || l.owner != nil { l.follow(from) }\n\t\tl.raiseFence(",
		"TestCandidateStopsWhenItsOwnFenceRises",
	},
	{
		"abort-takes-next-number", "An abort takes the next epoch number", replicationDirectory + "abort.go",
		"header.Epoch.AbortCount++", "fence := o.log.fence\nfence.Number++\no.log.raiseFence(fence)\nheader.Epoch.Number = fence.Number",
		"TestAbortKeepsTheEpochNumber",
	},
	{
		"inclusion-awaits-nobody", "A change to three voters commits on the owner and the new voter", quorumDirectory + "members.go",
		"members[index].WasVoter = true", "members[index].WasVoter = change.Removed != 0",
		"TestInclusionCommitsNothingUntilBothOldVotersHoldIt",
	},
	{
		"drop-inherited-change", "A candidate takes an incomplete change of voters for complete", quorumDirectory + "members.go",
		"IsVoter = false, next", "IsVoter = true, next",
		"TestInclusionCommitsNothingUntilBothOldVotersHoldIt",
	},
	{
		"trust-incomplete-change", "An incomplete change needs no quorum of the old voters", quorumDirectory + "ballot.go",
		"|| hasPrevious)", "|| hasPrevious || header.IsChanging())",
		"TestIncompleteExclusionNeedsQuorumOfOldVoters",
	},
	{
		"unverified-ack-completes-change", "An unverified voter's acknowledgement completes a change", replicationDirectory + "acknowledgement.go",
		" && b.member.Nonce == b.nonce {", " {",
		"TestIncompleteExclusionNeedsQuorumOfOldVoters",
	},
	{
		"unverified-copy-completes-change", "An unverified voter's copy of the header completes a change", replicationDirectory + "backup.go",
		"staged.header.GetMember(self.Node).Process == self", "true",
		"TestIncompleteExclusionNeedsQuorumOfOldVoters",
	},
	{
		"header-before-fsync", "A header is sent before the owner's fsync", replicationDirectory + "owner.go",
		"o.epoch != epochWriting && !o.isFenced()", "!o.isFenced()",
		"TestHeaderLeavesOnlyAfterOwnersFsync",
	},
	{
		"ignore-minimum-epoch", "A candidate adopts a log below a reported minimum epoch", quorumDirectory + "ballot.go",
		"v.MinEpoch > header.Epoch.Number", "false",
		"TestOldDiskAndReleasedReplicaDoNotElect",
	},
	{
		"ignore-disk-id", "A wiped replica that was released votes for an old header", quorumDirectory + "ballot.go",
		"v.DiskID != member.DiskID || ", "",
		"TestOldDiskAndReleasedReplicaDoNotElect",
	},
	{
		"release-forgets-fence", "A released replica accepts lower epochs", replicationDirectory + "backup.go",
		"case epoch.Number < max(l.fence.Number, l.getMinEpoch()):", "case l.isReleased() && epoch.Number < l.getMinEpoch():\nl.fence = stored.Fence{}\ncase epoch.Number < max(l.fence.Number, l.getMinEpoch()):",
		"TestReleasedReplicaRefusesDeposedOwner",
	},
	{
		"redundant-before-minimum-epoch", "A node reports redundancy before it stores its minimum epochs", replicationDirectory + "status.go",
		"l.isPlaced || !l.isEmpty()", "l.isPlaced",
		"TestRedundancyNeedsTheMinEpoch",
	},
	{
		"redundant-before-catch-up", "An owner reports redundancy while a backup lacks records", replicationDirectory + "status.go",
		"state.IsCounted && state.IsCurrent", "state.IsCounted",
		"TestRedundancyNeedsUncommittedRecords",
	},
	{
		"redundant-while-unverified", "An owner reports redundancy while a voter is unverified", replicationDirectory + "status.go",
		"state.IsCounted && state.IsCurrent", "state.IsCurrent",
		"TestRedundancyNeedsVerifiedVoters",
	},
	{
		"declaration-covers-any-process", "A declaration counts for processes that did not receive it", quorumDirectory + "ballot.go",
		"return v.Lost != lost &&", "return false &&",
		"TestDeclarationCountsOnlyForProcessesThatReceivedIt",
	},
	{
		"declaration-completes-exclusion", "A waiver completes a change to two voters", quorumDirectory + "members.go",
		".IsVoter || lacksPartner", ".IsVoter",
		"TestDeclarationDoesNotCompleteExclusion",
	},
	{
		"older-definition-owns", "A node with an older definition of the tile takes it over", replicationDirectory + "election.go",
		" || max(header.Revision, greatest.MinRevision) > l.host.Topology.Revision:", " || greatest == nil:",
		"TestNodeWithOlderDefinitionDoesNotOwn",
	},
	{
		"move-through-two-voters", "A move excludes the old voter before it adds the new one", replicationDirectory + "membership.go",
		"quorum.VoterChange{Added: b.node.ID, Removed: ", "quorum.VoterChange{Removed: ",
		"TestOneFailureAtAnyStepOfAMoveLeavesTheTileWritable",
	},
	{
		"inherit-holders", "The holders of an earlier epoch count towards a change of voters", quorumDirectory + "members.go",
		"IsVoter = false, next", "IsVoter = next.Members[index].IsHolder, next",
		"TestHoldersOfDifferentEpochsDoNotCompleteAChange",
	},
	{
		"elect-without-next-voters", "An incomplete change needs no quorum of the new voters", quorumDirectory + "ballot.go",
		"|| hasVoters)", "|| hasVoters || header.IsChanging())",
		"TestIncompleteReplacementNeedsAQuorumOfBothSets",
	},
	{
		"declared-voter-holds-replacement", "A voter that was declared lost counts as a holder of a replacement", quorumDirectory + "members.go",
		"len(next.Members) <= 3", "len(next.Members) <= 4",
		"TestDeclaredVoterIsNoHolderOfAReplacement",
	},
	{
		"release-before-second-copy", "A replica is released while only the owner knows that its replacement is complete", replicationDirectory + "min_epoch.go",
		" && !b.isChanging", "",
		"TestReplacedVoterIsReleasedOnlyOnceTwoVotersKnowTheCompletion",
	},
	{
		"minimum-epoch-predates-removal", "The minimum epoch is an epoch from before the placement lost the replica", replicationDirectory + "min_epoch.go",
		" || l.header.Revision < l.route.RemovalRevision", "",
		"TestMinEpochIsAnEpochWithTheRevisionOfTheRemoval",
	},
	{
		"election-outlasts-attempt", "An election of an abandoned attempt creates the log of the next", replicationDirectory + "topology.go",
		"l.route.AttemptRevision > l.election.revision", "false",
		"./TestElectionOfAnAbandonedAttemptCreatesNoLog",
	},
	{
		"early-checkpoint-keeps-disk-id-0", "A checkpoint before the first cluster state stores empty logs", replicationDirectory + "host.go",
		"if !hasDiskID {", "if false {",
		"TestCheckpointBeforeCreationDoesNotMakeADiskLookWiped",
	},
	{
		"empty-log-identifies-wipe", "Only a voter with an empty log counts as wiped", quorumDirectory + "ballot.go",
		"v.DiskID != member.DiskID || v.DiskID == 0 && ", "",
		"TestDeposedOwnerDoesNotElectWithTheVotersThatItRefills",
	},
	{
		"ignore-minimum-epoch-answer", "A candidate goes on although the controller's minimum epoch is higher", replicationDirectory + "min_epoch.go",
		" < minEpoch.Number {", " < min(minEpoch.Number, 1) {",
		"TestDeposedOwnerDoesNotElectWithTheVotersThatItRefills",
	},
	{
		"reuse-minimum-epoch-answer", "The minimum epoch from an earlier election counts", replicationDirectory + "min_epoch.go",
		" || minEpoch.Round != e.round", "",
		"TestMinEpochCheckNeedsACurrentRead",
	},
	{
		"unconfirmed-minimum-epoch", "A deposed controller answers with its minimum epoch", controllerDirectory + "controller.go",
		"isConfirmed && placement != nil", "placement != nil",
		"TestMinEpochCheckNeedsACurrentRead",
	},
	{
		"wiped-voter-witnesses-minimum-epoch", "A wiped voter counts among the machines that confirm the cluster state's minimum epoch", replicationDirectory + "min_epoch.go",
		"range wiped {", "range wiped[:0] {",
		"TestWipedVoterIsNoWitnessOfTheClusterStatesMinEpoch",
	},
	{
		"redundant-before-release", "A tile reports redundancy before its minimum epoch is committed", replicationDirectory + "status.go",
		" && l.route.RemovalRevision == 0", "",
		"TestRedundancyNeedsTheMinEpoch",
	},
	{
		"redundant-without-majority", "Less than a quorum of the machines stores the cluster state's minimum epoch", "internal/model/clusterstate/floor.go",
		"total < writeCount", "total < writeCount-1",
		"TestRedundancyNeedsTheClusterStatesMinEpochOnAQuorumOfTheMachines",
	},
	{
		"remove-unreleased-node", "A node leaves the topology before its replicas are released", controllerDirectory + "command.go",
		" || placement.RemovalRevision != 0", "",
		"TestRemovedNodeIsNotTheOnlyOtherVoter",
	},
	{
		"resign-with-pending-writes", "A planned handover does not wait for slow commits", replicationDirectory + "handover.go",
		"case o.mayAwaitCommits():", "case false:",
		"TestPlannedHandoverWaitsForSlowCommits",
	},
}
