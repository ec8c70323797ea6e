package controller

import (
	"fmt"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/placement"
)

// This file words the activities that wait for failed machines. It changes no decision of a plan.

// isFirstReportPending reports that this controller has heard neither from node nor of its silence, and that its report is not overdue.
func (p *plan) isFirstReportPending(node *nodeModel) bool {
	record := p.getNodeRecord(node.ID)
	return record.receivedAt == 0 && record.reportedSilentAt == 0 && p.Clock.Now-max(p.startedAt, record.addedAt) <= maxReportAge
}

// describeMassFailure tells the machines that have failed from those whose first report is pending. A plan counts both as silent.
func (p *plan) describeMassFailure() string {
	hasFailed := func(node *nodeModel) bool {
		return !node.isAlive && !p.isFirstReportPending(node) || p.getNodeRecord(node.ID).Health != wire.Healthy
	}
	failedCount := 0
	for _, machine := range p.machines {
		if machine.replicaCount > 0 && slices.ContainsFunc(machine.nodes, hasFailed) {
			failedCount++
		}
	}
	const effect = "so repairs are slowed and balancing is paused"
	switch pendingCount := p.silentMachineCount - failedCount; {
	case pendingCount <= 0:
		return fmt.Sprintf("%d machines are silent, %s", failedCount, effect)
	case failedCount == 0:
		return fmt.Sprintf("%d machines have not reported to this controller yet, %s", pendingCount, effect)
	default:
		return fmt.Sprintf("%d machines are silent and %d have not reported to this controller yet, %s", failedCount, pendingCount, effect)
	}
}

// noteRepairDelay counts down to the replacement of failed, if a machine could take it.
func (p *plan) noteRepairDelay(tile tileModel, failed *nodeModel, condition string, remaining time.Duration) {
	outlook := "its replicas are rebuilt elsewhere after the repair delay"
	if !p.hasSpareFor(tile, failed) {
		outlook, remaining = "no other machine can take its replicas, so they wait for its recovery", 0
	}
	p.note(tile.Tile, kindWait, fmt.Sprintf("machine %q is %s; %s", failed.Machine, condition, outlook), remaining)
}

// hasSpareFor reports that repair would find a replacement for failed, or may once the pending reports have arrived.
func (p *plan) hasSpareFor(tile tileModel, failed *nodeModel) bool {
	if p.findOutgoingVoter(tile, failed.ID) != nil {
		return true
	}
	kept, acceptsDrained := p.listNodes(tile.listOthers(failed.ID)), !tile.isReady(failed.ID)
	// The usable sites are known only after the first reports.
	if p.Clock.Now-p.startedAt >= newReplicaTimeout && !p.hasUsableSiteBesides(kept) {
		return false
	}
	return slices.ContainsFunc(p.machines, func(machine *machineModel) bool {
		return machine != failed.machine && placement.CanPlace(machine.nodes[0], kept) && slices.ContainsFunc(machine.nodes, func(node *nodeModel) bool {
			return node.isEligible || acceptsDrained && node.isUsable || p.isFirstReportPending(node)
		})
	})
}
