package main

// upgradeMutations break the rules of the finalization and of a rolling restart.
var upgradeMutations = []mutation{
	{
		"finalize-with-outdated-node", "The finalization ignores a node that runs the previous release", controllerDirectory + "finalization.go",
		"record.MaxVersion < version.Highest", "record.MaxVersion < version.Lowest",
		"TestFinalizationIsRefusedWhileAnOutdatedNodeAnswers",
	},
	{
		"finalize-on-earlier-report", "The finalization trusts the report of a node's earlier process", controllerDirectory + "finalization.go",
		" || record.nonce != peer.Nonce()", "",
		"TestFinalizationIsRefusedWhileAnOutdatedNodeAnswers",
	},
	{
		"finalize-without-quorum", "The finalization ignores two absent replicas of one tile", controllerDirectory + "finalization.go",
		"topology.CountMachines(holders) > 1", "topology.CountMachines(holders) > 3",
		"TestFinalizationWaitsForOneOfTwoAbsentReplicas",
	},
	{
		"finalize-without-undeclared-node", "The finalization ignores an absent node that nobody has declared lost",
		controllerDirectory + "finalization.go", "record.declaredLostAt > c.Link.GetPeer(node).LastHeardAt", "true",
		"TestFinalizationDoesNotWaitForOutdatedMachinesThatAreDeclaredLost",
	},
	{
		"finalize-on-ended-declaration", "The finalization ignores a node that has answered since it was declared lost",
		controllerDirectory + "finalization.go", "record.declaredLostAt > c.Link.GetPeer(node).LastHeardAt", "record.declaredLostAt != 0",
		"TestFinalizationIgnoresTheDeclarationOfMachinesThatHaveAnsweredSince",
	},
	{
		"propose-before-latch", "The controller replicates the finalization before it is latched", controllerDirectory + "finalization.go",
		"c.Finalization.Set()", "next := c.makeFinalRevision()\n\t\tnext.ClusterVersion = version.Highest\n\t\tc.propose(next)",
		"TestBackupIsMarkedBeforeItHasInstalledTheFinalization",
	},
	{
		"never-mark-directory", "A latched store keeps stored format 5", "internal/platform/storage/finalization.go",
		"return uint32(s.options.Finalization.GetVersion())", "return formatVersion",
		"TestBackupIsMarkedBeforeItHasInstalledTheFinalization",
	},
	{
		"abandon-finalization", "A latched controller does not propose the finalization again", controllerDirectory + "planning.go",
		"c.resumeFinalization(); next != nil", "c.resumeFinalization(); false",
		"TestInterruptedFinalizationCompletesByItself",
	},
	{
		"ready-before-rejoin", "A restarted replica counts as current while it is excluded", replicationDirectory + "rejoin.go",
		"!l.isPlaced || l.hasRejoined()", "!l.isPlaced || !l.isEmpty()",
		"TestRestartedBackupHasRejoinedOnlyOnceAnotherReplicaMayStop",
	},
	{
		"emit-sections-early", "A delta has sections before the finalization", "internal/model/clusterstate/delta.go",
		"s.ClusterVersion.Supports(version.Finalization)\n\tif hasSections", "true\n\tif hasSections",
		"TestFinalizationReachesEveryNodeAndSurvivesRestarts",
	},
}
