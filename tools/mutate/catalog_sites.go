package main

// siteMutations break P12.
var siteMutations = []mutation{
	{
		"group-commits", "The two voters of one site commit together", replicationDirectory + "groups.go",
		"return !b.isGroupedWithOwner() && (", "return (",
		"operations/TestTwoVotersOfOneSiteCommitNothing",
	},
	{
		"temporary-pair-commits", "The two temporary voters of four commit together", replicationDirectory + "groups.go",
		"(!b.member.IsTemporary || !b.owner.isTemporaryOfFour())", "true",
		"operations/TestTemporaryVotersOfFourCommitNothing",
	},
	{
		"permanent-pair-waits", "The two permanent voters of four elect no owner", quorumDirectory + "groups.go",
		"setSize == stored.GroupedVoterCount && !lacksPermanent", "setSize == 0 && !lacksPermanent",
		"operations/TestPermanentReplicasServeWithoutBothTemporaryOnes",
	},
	{
		"only-partner-stays", "A temporary owner waits for the exclusion timeout of its only partner", replicationDirectory + "groups.go",
		"return b.member.IsVoter && b.isPairedWithOwner() && b.owner.isTemporaryOfFour()", "return false",
		"operations/TestTemporaryOwnerSurvivesTheLossOfItsOnlyPartner",
	},
	{
		"moved-voter-leaves-first", "A voter that has moved is excluded before one that has failed", replicationDirectory + "membership.go",
		"if o.rankForStaying(member) == 0 {", "if o.rankForStaying(member) >= 0 {",
		"operations/TestFailedVoterIsExcludedBeforeOneThatHasMoved",
	},
	{
		"wiped-group-is-two-faults", "The two wiped voters of one site count as a loss of data", quorumDirectory + "lost_disks.go",
		"!stored.HasPair(lostMembers, isVoter)", "len(lostMembers) < 2",
		"operations/TestSiteLosesItsDisksWhileAnotherIsDown",
	},
	{
		"added-machine-is-no-witness", "A site waits for the confirmation of a machine that was added to it", replicationDirectory + "site_witnesses.go",
		"w.newMachines[machine] &&", "!w.newMachines[machine] && false &&",
		"operations/TestAddedMachineCompletesItsSiteAsAWitness",
	},
	{
		"repair-moves-owner-to-another-site", "A repaired tile stays with the backup that has taken it over", "internal/core/controller/sites.go",
		"if index == 0 && (!added.isEligible ||", "if index == 0 && (added.isEligible ||",
		"operations/TestOwnersStayInTheirSiteAfterARepairAndARemoval",
	},
	{
		"first-backup-is-distant", "The placement ignores the distances between sites", "internal/core/controller/distance.go",
		"if second != 0 &&", "if second < 0 &&",
		"operations/TestFirstBackupIsInTheNearestSite",
	},
	{
		"one-way-link-is-not-bypassed", "Only the node that hears nothing looks for a relay", "internal/core/relay/path.go",
		"case purpose == wire.ProbeForAdoption:", "case true:\ncase purpose == wire.ProbeForAdoption:",
		"operations/TestOneWayFailureMovesBothDirections",
	},
	{
		"lossy-relay-is-kept", "A relay is never compared with the direct path", "internal/core/relay/loss_comparison.go",
		"p.relay != 0 && !p.isRecovering()", "p.relay != 0",
		"operations/TestLossyRelayIsLeft",
	},
	{
		"non-voter-delays-abort", "A replica that copies the log keeps writes pending", "internal/core/replication/append.go",
		"b.member.IsVoter && b.progress != backupSilent", "b.progress != backupSilent",
		"operations/TestWriteIsAbortedOnceNoAnsweringBackupMayCommit",
	},
	{
		"relay-ignores-its-budget", "A relay sends the datagrams of other nodes at once", "internal/core/relay/forward_queue.go",
		"case q.datagrams.Len() == 0 && q.getReadyTime() <= r.Clock.Now:", "case true:",
		"operations/TestRelayKeepsItsBudgets",
	},
	{
		"lossy-link-is-not-bypassed", "A link that passes each check is never compared with a relay", "internal/core/relay/loss_comparison.go",
		"excessLossCount >= minExcessLossCount", "excessLossCount > c.round+minExcessLossCount",
		"operations/TestSlightlyLossyLinkIsBypassed",
	},
	{
		"replicas-share-site", "Placement takes only machines for failure domains", "internal/model/placement/placement.go",
		`d.Site != "" && d.Site == other.Site`, "false",
		"operations/TestRepairStaysInTheSiteOfTheFailedMachine",
	},
	{
		"voters-share-site", "An incoming replica joins the outgoing voter of its site", quorumDirectory + "commit.go",
		"isSiteShared && CanCommitTogether", "CanCommitTogether",
		"TestIncomingReplicaDoesNotStandInForAnotherSite",
	},
	{
		"outgoing-voter-blocks-unspread-replicas", "Two placed replicas of one site never join an outgoing voter there", replicationDirectory + "membership.go",
		"(placed, voter, isSiteShared)", "(placed, voter, isSiteShared && slices.Contains(l.route.Replicas, voter))",
		"TestMoveEndsIfNewSitesColocateItWithAnExcludedReplica",
	},
	{
		"unspread-replica-stays-excluded", "A voter that shares its site since before the sites is never included again", quorumDirectory + "commit.go",
		"isSiteShared && CanCommitTogether", "false && CanCommitTogether",
		"operations/TestClusterInOneSiteWaitsForTheTwoThatItGains",
	},
	{
		"redundant-in-one-site", "A tile with two replicas in one site reports redundancy", replicationDirectory + "status.go",
		"placement.IsSpread(l.route.Replicas)", "placement.IsSpread(l.route.Replicas[:1])",
		"operations/TestClusterInOneSiteWaitsForTheTwoThatItGains",
	},
	{
		"machines-witness-for-sites", "A majority of the machines confirms the cluster state's minimum epoch", replicationDirectory + "site_witnesses.go",
		"if !quorums.HasSites() {", "if true {",
		"TestSiteOfOldDisksDoesNotElectAController",
	},
	{
		"absent-founder-blocks-its-site", "A voter that only looks wiped is no witness for its site", replicationDirectory + "min_epoch.go",
		"if e.sites != nil && (", "if e.sites != nil && e.pendingMachines[from.Machine] && (",
		"TestVoterThatOnlyLooksWipedWitnessesForItsSite",
	},
	{
		"first-returning-machine-takes-all", "The repair delay does not start again when a site returns", controllerDirectory + "sites.go",
		"return p.sitesSilentAt[node.Site]", "return 0",
		"operations/TestFirstMachineOfAReturningSiteGetsNoOtherReplicas",
	},
	{
		"second-repair-forgets-intent", "A second repair takes the first one's placement for the intended one", controllerDirectory + "intended_placement.go",
		"if len(intended) == 0 {", "if true {",
		"operations/TestReplicasReturnAfterTheRepairOfTwoMachines",
	},
	{
		"declare-incoming-replica", "The declaration of a site waives its incoming replica instead of its voter", replicationDirectory + "log.go",
		" || l.keepsDeclarationBeside(node.node)", "",
		"TestDeclaredSiteIsWaivedDuringAMoveWithinIt",
	},
}
