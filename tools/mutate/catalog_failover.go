package main

// failoverMutations delay the departure of tiles from a failed node, or cause one from a healthy node.
var failoverMutations = []mutation{
	{
		"dead-control-port", "A machine that is down is the control of a client port's test", "internal/core/health/client_port.go",
		"return peer.LastHeardAt >= t.failedAt", "return true",
		"operations/TestBlockedClientPortIsFoundInTimeAfterAnotherFault",
	},
}
