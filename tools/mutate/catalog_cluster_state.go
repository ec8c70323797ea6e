package main

// clusterStateMutations break the rules of the cluster state's creation, its revisions and the controller.
var clusterStateMutations = []mutation{
	{
		"revoke-through-the-tree", "The controller does not show a revocation to the nodes that lack it", "internal/core/controller/command.go",
		"c.pingLaggingNodes(command.SpreadRevision)", "",
		"TestRevocationReachesIdleNodesBehindFailedOnes",
	},
	{
		"refill-unhealthy-node", "The controller places replicas on an unhealthy node", "internal/core/controller/plan.go",
		"record.Health == wire.Healthy && ", "",
		"operations/TestRepairAvoidsAFullDisk",
	},
	{
		"create-without-all-nodes", "Three nodes of a file create a cluster", "internal/core/creation/creation.go",
		"len(c.votes) == len(c.Topology.Nodes)", "len(c.votes) == min(3, len(c.Topology.Nodes))",
		"TestNewNodesCreateNoSecondClusterState",
	},
	{
		"create-from-different-files", "The creator ignores that a node has another file", "internal/core/creation/creation.go",
		"answer.FileDigest != c.Answer.FileDigest", "false",
		"TestBootstrapWaitsForEqualFiles",
	},
	{
		"create-despite-host-record", "A forgotten --bootstrap creates a second cluster on wrong directories", "internal/core/creation/permission.go",
		`if names != "" {`, `if names != "" && !merged.Bootstraps {`,
		"TestBootstrapCreatesNoClusterIfOneNodeExpectsAnother",
	},
	{
		"create-after-one-round", "The creator does not confirm that all nodes are still empty", "internal/core/creation/creation.go",
		"c.prepared = state", "c.prepared = state\nc.Host.InstallFirstState(state)",
		"TestStateThatMovesBetweenAnswersIsFound",
	},
	{
		"accept-delayed-first-state", "A node that has answered as empty takes a state that was in flight", "internal/core/statesync/statesync.go",
		"s.round++", "",
		"TestDelayedStateOfAWipedCreatorIsIgnored",
	},
	{
		"any-two-create-a-log", "Two empty replicas create a log although one has restarted", replicationDirectory + "backup.go",
		"h.isFounder && ", "",
		"TestRestartedReplicaDoesNotProveThatALogIsNew",
	},
	{
		"serve-unconfirmed-tile", "A new tile serves while the controller may still create it elsewhere", replicationDirectory + "membership.go",
		" && !l.awaitsController()", "",
		"TestAbandonedAttemptNeverServes",
	},
	{
		"keep-abandoned-attempt", "A replica keeps the log of an attempt that the controller has given up", replicationDirectory + "topology.go",
		"revision < l.route.AttemptRevision", "false",
		"TestReplicaOfBothAttemptsDropsItsFirstLog",
	},
	{
		"found-with-two-voters", "The first epoch of two founders lacks the third voter", quorumDirectory + "members.go",
		"append(members, stored.Member{Process: stored.Process{Node: node}, IsVoter: true}), false", "members[:], false",
		"TestUncommittedEpochOfTwoFoundersDoesNotOutliveTheirLog",
	},
	{
		"create-from-stale-revision", "Replicas with an old revision create a new tile without reading its minimum epoch", replicationDirectory + "min_epoch.go",
		"e.CountFounders() < 2", "!e.log.route.IsNew",
		"TestImageOfTheFirstRevisionCreatesNoSecondLog",
	},
	{
		"admit-other-cluster", "A node exchanges datagrams with a node of another cluster", "internal/model/topology/admission.go",
		"!l.IsForeign(shown.Origin) && ", "",
		"TestDirectoryOfAnotherClusterIsRefused",
	},
	{
		"state-not-stored", "A node installs a revision without storing it", nodeDirectory + "cluster_state.go",
		"n.disk.Append(&stored.Entry{Type: stored.EntryClusterState, Data: delta})", "",
		"TestFileThatWouldDropDataDropsNone",
	},
	{
		"keep-old-definition", "An owner keeps serving a tile that a generation has redefined", tileDirectory + "host.go",
		"t.Reload()", "",
		"TestRemovedFieldIsDroppedBetweenTheTilesOfOneNode",
	},
	{
		"redundant-without-state", "A node reports redundancy before it has the present revision", nodeDirectory + "survey.go",
		" && n.reporter.HasCurrentState", "",
		"TestRedundancyNeedsTheClusterState",
	},
	{
		"repeat-aborted-state-rewrite", "Every revision is written whole until one of them commits", controllerDirectory + "controller.go",
		" && c.Clock.Now >= c.nextRewriteAt", "",
		"operations/TestCommandsCompleteWhileAWholeStateCannotCommit",
	},
	{
		"drain-on-earlier-reports", "A drain completes on reports that precede it", controllerDirectory + "drain.go",
		"c.nodes[id].revision >= drainRevision", "true",
		"TestDrainDoesNotCompleteOnEarlierReports",
	},
	{
		"drain-counts-on-failed-voter", "A drain counts on a replica that failed before it began", controllerDirectory + "drain.go",
		" && knowsOfDrain(voter.Node)", "",
		"TestDrainDoesNotCountOnAMachineThatHasJustFailed",
	},
	{
		"append-of-abandoned-attempt", "A replica stores the log of an abandoned attempt again", replicationDirectory + "backup.go",
		" || l.isRemoved(request.MinRevision)", "",
		"TestReplicaTakesNoAppendOfAnAbandonedAttempt",
	},
	{
		"absent-founder-blocks-minimum-epoch", "A voter that missed the first epoch keeps the minimum epoch from being read", replicationDirectory + "min_epoch.go",
		" && (len(wiped) == 1 || header.GetMember(id).Nonce != 0)", "",
		"TestWipeAfterCreationByTwoFoundersLeavesAController",
	},
	{
		"append-ignores-revision", "A backup takes records that its revision does not define", replicationDirectory + "backup.go",
		"request.MinRevision > h.Topology.Revision", "false",
		"TestBackupTakesNoRecordOfAFieldThatItLacks",
	},
	{
		"remove-voter-without-partner", "A voter is removed although a remaining one has not answered", quorumDirectory + "members.go",
		"member.IsVoter && b.FindVote(member.Node) == nil", "member.Node == change.Added && b.FindVote(member.Node) == nil",
		"TestVoterIsNotRemovedUnlessBothOthersAnswer",
	},
	{
		"late-ack-hides-silence", "A late acknowledgement ends the silence of a replica", replicationDirectory + "acknowledgement.go",
		"time.Duration(ack.RequestTime) >= reachTimeout", "time.Duration(ack.RequestTime) >= time.Hour",
		"operations/TestWritesAreRefusedWhileBothBackupsAreTooSlowToCommit",
	},
	{
		"late-ack-hides-dead-replica", "A late acknowledgement keeps a dead replica from being reported", replicationDirectory + "status.go",
		"(b.progress == backupSilent || b.isSilent())", "b.progress == backupSilent",
		"TestLateAcknowledgementDoesNotHideASilentReplica",
	},
	{
		"keep-abandoned-copy", "A replica that is no longer placed keeps its partial copy", replicationDirectory + "topology.go",
		"l.isReleased() && !l.holdsNothing()", "l.isReleased() && !l.isEmpty()",
		"TestAbandonedCopyIsDropped",
	},
	{
		"follow-released-owner", "A replica follows a released owner for ever", replicationDirectory + "log.go",
		" || !slices.Contains(l.route.Replicas, l.leader.node)", "",
		"TestReplicaDoesNotFollowAReleasedOwner",
	},
	{
		"notify-only-new-tree", "A generation spreads only over the tree of its own nodes", "internal/core/statesync/notifier.go",
		"previous.Revision != 0 && previous.Generation != local.Generation", "false",
		"TestGenerationReachesNodesBelowAddedAndRemovedOnes",
	},
	{
		"spread-uncommitted-revision", "The controller spreads a revision before its commit", controllerDirectory + "controller.go",
		"c.owner.Append(next.AppendDelta(nil, from), c)", "c.owner.Append(next.AppendDelta(nil, from), c)\nc.Host.OfferState(next)",
		"TestRevisionSpreadsOnlyOnceCommitted",
	},
	{
		"two-uncommitted-revisions", "The controller proposes a revision while another is uncommitted", controllerDirectory + "controller.go",
		"isIdle := c.proposed == nil && ", "isIdle := ",
		"TestOnlyOneVersionOfAGenerationIsApplied",
	},
	{
		"apply-on-any-base", "A generation replaces another than the one against which it was checked", controllerDirectory + "command.go",
		"if change.BaseRevision != c.state.Document.Revision {", "if false {",
		"TestOnlyOneVersionOfAGenerationIsApplied",
	},
	{
		"replace-needed-voter", "The controller replaces a replica without keeping two ready voters", controllerDirectory + "plan.go",
		"keptCount < 2 ||", "keptCount < 1 ||",
		"TestOnlyPartnerCanBeReplaced",
	},
	{
		"replicas-share-machine", "The controller puts two replicas of a tile on one machine", controllerDirectory + "choose.go",
		"kept, avoided := p.listNodes(request.kept),",
		"isPermitted := isCandidate; isCandidate = func(node *nodeModel) bool { return isPermitted(node) && !slices.Contains(request.kept, node.ID) }; " +
			"kept, avoided := []*nodeModel(nil),",
		"operations/TestReplicasReturnAfterTheRepairOfTwoMachines",
	},
	{
		"never-repair", "The controller never replaces a silent replica", controllerDirectory + "steps.go",
		"delay := p.RepairDelay", "delay := p.RepairDelay + time.Hour",
		"./TestMassFailureIsRepairedAlthoughEveryCopyIsToASilentMachine",
	},
	{
		"added-field-redefines-all", "Adding a field redefines every overlap", "internal/model/clusterstate/change.go",
		"next, difference.ChangesFields)", "next, difference.ChangesFields || difference.AddsFields)",
		"./TestChangeKeepsPlacementsAndAnAddedFieldKeepsDefinitions",
	},
	{
		"delta-skips-placement", "A delta lacks the placements of its first revision", "internal/model/clusterstate/delta.go",
		"ListChangedAfter(from)", "ListChangedAfter(min(from+1, s.Revision-1))",
		"./TestDeltaLeadsFromEveryRevisionToEveryLaterOne",
	},
	{
		"never-search-state", "A node whose reports get no answer asks no other node", "internal/core/statesync/statesync.go",
		"searchCount = 2", "searchCount = 0",
		"TestSpareNodeWithAStaleFileFindsTheClusterState",
	},
}
