package replication

import (
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// CanCommitWithout reports whether a log stays writable once the nodes that isStopped selects have stopped. voters
// lists those that are verified, current and healthy. Every advice to stop a machine uses this rule.
func CanCommitWithout(voters []*topology.Peer, isStopped func(*topology.Peer) bool) bool {
	return topology.CountMachines(slices.DeleteFunc(slices.Clone(voters), isStopped)) >= 2
}

// ListRequiredMachines returns the machines without which a log that the node owns would stop, each with one such log and the reason.
func (h *Host) ListRequiredMachines(check Check) map[string]string {
	reasons := map[string]string{}
	for _, l := range h.logs {
		o := l.owner
		if o == nil {
			continue
		}
		var voters []*topology.Peer
		if !h.Health.IsUnhealthy() {
			voters = append(voters, h.Topology.Self)
		}
		replicas := []*topology.Peer{h.Topology.Self}
		for _, b := range o.backups {
			if replicas = append(replicas, b.node); o.isStable() && b.isReady() && b.isShownCurrent(check) && !b.isUnhealthy() {
				voters = append(voters, b.node)
			}
		}
		for _, replica := range replicas {
			if reasons[replica.Machine] == "" && !CanCommitWithout(voters, func(node *topology.Peer) bool { return node.Machine == replica.Machine }) {
				reasons[replica.Machine] = fmt.Sprintf("tile %q lacks healthy, current voters on two other machines", l.getName())
			}
		}
	}
	return reasons
}

// isStable reports that the present epoch has committed, and that no other has begun.
func (o *Owner) isStable() bool { return o.epoch == epochCommitted && !o.isFenced() }

// isReady reports that the replica is a verified voter, holds the log and is not shutting down.
func (b *backup) isReady() bool { return b.isVerified() && b.isCurrent() && !b.isLeaving() }
