package main

// failoverMutations delay the departure of tiles from a failed node, or cause one from a healthy node.
var failoverMutations = []mutation{
	{
		"lag-notice-ignored", "A node that has announced its lag loses its tiles", replicationDirectory + "failure_detection.go",
		"(c.missCount < silenceProbeCount || c.isLagging())", "c.missCount < silenceProbeCount",
		"scenario/TestLaggingOwnerKeepsItsTiles",
	},
	{
		"lag-without-limit", "A node that lags beyond the commit timeout keeps its tiles", replicationDirectory + "lag_notice.go",
		" && c.missCount < maxLagTimeouts*silenceProbeCount", "",
		"scenario/TestOwnerThatLagsBeyondTheCommitTimeoutLosesItsTiles",
	},
	{
		"shedding-ignores-room", "A slow owner hands its tiles to backups that are as slow", replicationDirectory + "shedding.go",
		"return !c.isShortOfCPUTime() && ", "return ",
		"operations/TestSlowOwnerKeepsItsTilesUnlessBothBackupsHaveRoom",
	},
	{
		"overload-is-not-recorded", "Probes and elections ignore that a node is overloaded", "internal/core/link/overload.go",
		"if lag >= MinOverloadDelay {", "if false {",
		"operations/TestNodeWithManyPeersRecoversFromAnOverload",
	},
	{
		"overloaded-node-becomes-a-voter", "Commits wait for the fence of an overloaded node", replicationDirectory + "membership.go",
		"return b.peer.IsOverloaded() && b.owner.hasPartnerBesides(b)", "return false",
		"operations/TestReturnOfAnOverloadedBackupStopsNoCommits",
	},
	{
		"path-probes-without-limit", "Each path to a site that is down is probed", "internal/core/relay/probe_budget.go",
		"(p.relay != 0 || p.getBudget()", "(true || p.getBudget()",
		"operations/TestPathProbesToAFailedSiteAreBounded",
	},
	{
		"repairs-ignore-partners", "An owner's repaired replicas go to any number of nodes", "internal/core/controller/repair_partners.go",
		"return slices.DeleteFunc(candidates, isNeedless)", "return candidates",
		"./TestRepairsGiveNoNodeManyPartners",
	},
	{
		"dead-control-port", "A machine that is down is the control of a client port's test", "internal/core/health/client_port.go",
		"return peer.LastHeardAt >= t.failedAt", "return true",
		"operations/TestBlockedClientPortIsFoundInTimeAfterAnotherFault",
	},
	{
		"every-refusal-counts", "A process that has refuted a refused connection fails over at its next pause", replicationDirectory + "exit_detection.go",
		"c.refusedNonce = nonce", "c.refusedNonce = 0",
		"operations/TestRefusingPortOfARunningNodeCausesAtMostOneFailover",
	},
}
