package main

import "slices"

const (
	replicationDirectory = "internal/core/replication/"
	quorumDirectory      = "internal/core/quorum/"
	agreementDirectory   = "internal/core/agreement/"
	controllerDirectory  = "internal/core/controller/"
	tileDirectory        = "internal/core/tile/"
	nodeDirectory        = "internal/core/node/"
	sectionDirectory     = "internal/core/section/"
	purgeDirectory       = "internal/core/purge/"
	producerDirectory    = "internal/core/producer/"
)

// catalog lists the planted bugs. Each breaks one rule that the code relies on.
var catalog = slices.Concat(ownershipMutations, answerMutations, contentMutations, clusterStateMutations, purgeMutations, lineageMutations,
	recoveryMutations, diskLossMutations, failoverMutations,
	localExchangeMutations,
	abandonmentMutations, siteMutations, upgradeMutations, orderMutations, saveMutations, restoreMutations, districtMutations,
	changeMutations,
	readingMutations, memoryMutations)

// secondGuards holds, by mutation name, the edits that remove a guard in another file which would mask the bug.
var secondGuards = map[string][]edit{
	"ignore-minimum-epoch-answer": {{quorumDirectory + "lost_disks.go", "if !stored.HasPair(lostMembers, isVoter)", "if len(lostMembers) < 9 || !stored.HasPair(lostMembers, isVoter)"}},
	"replicas-share-machine":      {{controllerDirectory + "plan.go", "added != nil && !p.canPlace(added, tile.listOthers(removed))", "false"}},
	"late-ack-hides-dead-replica": {
		{replicationDirectory + "acknowledgement.go", "time.Duration(ack.RequestTime) >= reachTimeout", "time.Duration(ack.RequestTime) >= time.Hour"},
	},
}
