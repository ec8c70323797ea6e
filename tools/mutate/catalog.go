package main

import "slices"

const (
	replicationDirectory = "internal/core/replication/"
	agreementDirectory   = "internal/core/agreement/"
	controllerDirectory  = "internal/core/controller/"
	nodeDirectory        = "internal/core/node/"
	sectionDirectory     = "internal/core/section/"
	purgeDirectory       = "internal/core/purge/"
)

// catalog lists the planted bugs. Each breaks one rule that the code relies on.
var catalog = slices.Concat(ownershipMutations, answerMutations, contentMutations, clusterStateMutations, purgeMutations, lineageMutations)
