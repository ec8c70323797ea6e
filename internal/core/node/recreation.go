package node

import "github.com/sarnhold-transit/sheafstore/internal/core/replication"

// getRecreationSeed returns the seed of a tile whose log no replica has. The lost log issued versions only below the owner epoch
// limit, so the new one begins there. A state that no controller has confirmed may have a lower limit than the lost owner held.
func (n *eventHandler) getRecreationSeed() (seed replication.Seed, waitReason string) {
	if n.config.RecreateLostLogs && !n.HasCurrentState() {
		return seed, "the controller must confirm the cluster state before the log is created again; start two replicas of the cluster state"
	}
	return replication.Seed{MinNumber: n.state.GetOwnerEpochLimit()}, ""
}
