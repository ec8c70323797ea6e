package main

// failoverMutations delay the departure of tiles from a failed node, or cause one from a healthy node.
var failoverMutations = []mutation{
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
