package controller

import (
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Declaration is the operator's statement that some machines are powered off, and that their disks will never return.
// It only permits a later change to abandon their writes; see abandonment. A machine that returns before then loses nothing.
type Declaration struct{ Machines []string }

// examineDeclaration lists the machines' nodes as lost, once none of them answers.
func (c *Controller) examineDeclaration(declaration *Declaration) (next *clusterstate.State, detail string, err error) {
	if err := c.state.ClusterVersion.Require(version.LostMachineFences); err != nil {
		return nil, "", fmt.Errorf("%w: %w", ErrImpossible, err)
	}
	isDeclared := map[string]bool{}
	for _, node := range c.Host.Topology().Nodes {
		isDeclared[node.Machine] = false
	}
	for _, machine := range declaration.Machines {
		if _, isKnown := isDeclared[machine]; !isKnown {
			return nil, "", fmt.Errorf("machine %.80q is %w", machine, ErrUnknownName)
		}
		isDeclared[machine] = true
	}
	var added []clusterstate.LostNode
	for _, node := range c.Host.Topology().Nodes {
		if !isDeclared[node.Machine] {
			continue
		}
		switch c.checkLiveness(declaration, node.ID) {
		case livenessAnswering:
			return nil, "", fmt.Errorf("%w: node %q of machine %q still answers the controller; power the machine off first",
				ErrImpossible, node.Name, node.Machine)
		case livenessUnknown:
			detail = "checking that the machines do not answer the controller"
		case livenessSilent:
			if c.state.Losses.Find(node.ID) == nil {
				added = append(added, clusterstate.LostNode{ID: node.ID, Name: node.Name, Revision: c.state.Revision + 1})
			}
		}
	}
	if detail != "" || added == nil {
		return nil, detail, nil
	}
	next = c.state.BeginRevision()
	next.Losses.Nodes = slices.Concat(next.Losses.Nodes, added)
	return next, "", nil
}

// followLostNodes ends the declaration of a node that has returned, and shows the others the revision as soon as they do.
func (p *plan) followLostNodes() {
	p.forgetEndedLivenessChecks()
	losses := &p.state.Losses
	hasEnded := func(lost clusterstate.LostNode) bool {
		if p.local.NodesByID[lost.ID] == nil {
			return !losses.IsFenced(lost.ID)
		}
		return p.nodes[lost.ID].revision >= max(lost.Revision, losses.AbandonmentRevision)
	}
	if slices.ContainsFunc(losses.Nodes, hasEnded) {
		p.editState().Losses.Nodes = slices.DeleteFunc(slices.Clone(losses.Nodes), hasEnded)
	}
	for _, lost := range losses.Nodes {
		// A removed node is admitted for a while after the generation that removes it.
		if p.local.NodesByID[lost.ID] != nil || p.Clock.Now < p.gracePeriodEnd {
			p.sendPing(lost.ID)
			p.fenceOtherHistory(lost.ID)
		}
	}
}

// fenceOtherHistory stops a fenced node that has run on through a restore, and therefore refuses the revision.
func (c *Controller) fenceOtherHistory(node topology.NodeID) {
	peer := c.Link.GetPeer(node)
	if !c.state.Losses.IsFenced(node) || c.state.Includes(peer.Revision) || c.Clock.Now-peer.LastHeardAt >= silenceTimeout {
		return
	}
	c.owner.Confirm(func(isConfirmed bool) {
		if isConfirmed {
			c.Link.Send(peer, wire.ClassCommit, []byte{byte(wire.TypeFence)})
		}
	})
}

// listLostMachines returns the topology's machines that are declared lost, in order.
func (c *Controller) listLostMachines() (machines []string) {
	for _, lost := range c.state.Losses.Nodes {
		if node := c.Host.Topology().NodesByID[lost.ID]; node != nil {
			machines = append(machines, node.Machine)
		}
	}
	slices.Sort(machines)
	return slices.Compact(machines)
}
