package controller

import (
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// needsGap reports that the log may have been restored from a copy, so that the next revision must follow a
// clusterstate.Gap. Until that has committed, the controller proposes nothing else and confirms no node's state.
func (c *Controller) needsGap() bool {
	return c.isFirstSinceStart || c.Host.Topology().Revision > c.state.Revision
}

// checkRestore refuses to continue from a later topology than the log's. No backup has both, so some directory was not restored.
func (c *Controller) checkRestore() error {
	installed := c.Host.ClusterState().Document
	if installed.Revision <= c.state.Document.Revision || c.TrustsInstalledState {
		return nil
	}
	return fmt.Errorf("a node runs on a directory of another history: it has generation %d, but the cluster state's replicas were restored to generation %d; "+
		"restore every machine from one backup, or start those replicas with --trust-local-disk to keep generation %[1]d", installed.Generation, c.state.Document.Generation)
}

// proposeGap continues from the node's installed state. That is later than the log's if the machines were copied one at a time.
func (c *Controller) proposeGap() {
	base := c.Host.ClusterState()
	if c.proposed != nil || c.owner.CheckWritable() != nil || base.Revision < c.state.Revision {
		return
	}
	if err := c.checkRestore(); err != nil {
		if len(c.activities) == 0 {
			c.Logger.Error("the controller refuses the cluster state", "error", err)
		}
		c.activities = []Activity{{Kind: kindBlocked, Detail: err.Error()}}
		return
	}
	if base.Revision == c.state.Revision {
		base = c.state
	}
	c.propose(base.BeginRevisionAfterGap(c.Random.Uint64(), c.Host.Topology().Nodes))
}

// recordConfirmedNodes takes the nodes that have stored a confirmed state out of NewNodes and NodesBeforeGap.
func (p *plan) recordConfirmedNodes() {
	isConfirmed := func(node topology.NodeID) bool {
		record := p.nodes[node]
		return p.local.NodesByID[node] == nil || record != nil && record.HasCurrentState && record.revision >= p.state.GetLatestGap().To
	}
	hasReturned := func(entry clusterstate.NodeBeforeGap) bool { return isConfirmed(entry.Node) }
	if slices.ContainsFunc(p.state.NewNodes, isConfirmed) || slices.ContainsFunc(p.state.NodesBeforeGap, hasReturned) {
		next := p.editState()
		next.NewNodes = slices.DeleteFunc(slices.Clone(next.NewNodes), isConfirmed)
		next.NodesBeforeGap = slices.DeleteFunc(slices.Clone(next.NodesBeforeGap), hasReturned)
	}
}

// recordMaxOwnerEpoch keeps a bound for the tiles that will not report to a later controller. Each restart of all
// of a tile's replicas skips epochs, so a fixed margin does not cover them.
func (p *plan) recordMaxOwnerEpoch() {
	var highest uint64
	for _, report := range p.tiles {
		highest = max(highest, report.OwnerEpoch)
	}
	if highest >= p.state.MaxOwnerEpoch+clusterstate.MaxOwnerEpochStep {
		p.editState().MaxOwnerEpoch = highest
	}
}
