package sim

import (
	"errors"
	"fmt"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// commandInterval is the time between two repeats of a command, and commandTimeout that after which an
	// unanswered one is repeated.
	commandInterval = 50 * time.Millisecond
	commandTimeout  = time.Second
)

// GetController returns the node that has taken the cluster state with the highest owner epoch, running or not, or nil.
func (c *Cluster) GetController() *Node { return c.controller }

// IsCreated reports that some log has had an owner. Before that, crashes can erase every copy of the first revision.
func (c *Cluster) IsCreated() bool { return c.controller != nil || len(c.pastOwners) > 0 }

// Operation is a command that the cluster repeats, as the CLI does, until it is complete or refused.
type Operation struct {
	// Progress is from the latest answer.
	Progress controller.Progress
	IsDone   bool
	Err      error
	// OnDone, unless nil, runs when IsDone becomes true.
	OnDone func()

	attemptCount int
}

// Cancel stops the repeats, as when the operator interrupts the command.
func (o *Operation) Cancel() { o.IsDone = true }

// Control starts a command.
func (c *Cluster) Control(command controller.Command) *Operation {
	o := new(Operation)
	c.Schedule(0, func() { c.attemptCommand(o, command) })
	return o
}

func (c *Cluster) attemptCommand(o *Operation, command controller.Command) {
	if o.IsDone {
		return
	}
	o.attemptCount++
	attemptCount := o.attemptCount
	repeatAfter := func(delay time.Duration) {
		c.Schedule(delay, func() {
			if o.attemptCount == attemptCount {
				c.attemptCommand(o, command)
			}
		})
	}
	request := &node.ControlRequest{Command: command, Done: func(progress controller.Progress, err error) {
		refusal, _ := errors.AsType[*node.Error](err)
		if err == nil {
			o.Progress = progress
		}
		if progress.ValueCheck != nil {
			// The check is the server's. Passing it unread gives the strips that release 0971154d has left after a forced removal.
			command.PassedValueCheck = progress.ValueCheck
		}
		if !progress.IsComplete && (refusal == nil || refusal.Code == node.CodeUnavailable) {
			repeatAfter(commandInterval)
			return
		}
		c.Schedule(0, func() {
			if !o.IsDone {
				if o.IsDone, o.Err = true, err; o.OnDone != nil {
					o.OnDone()
				}
			}
		})
	}}
	if c.controller != nil && c.controller.Submit(func(machine *node.Node) { machine.Control(request) }) {
		repeatAfter(commandTimeout)
	} else {
		repeatAfter(commandInterval)
	}
}

// FinalizeUpgrade starts 'sheaf cluster finalize-upgrade'.
func (c *Cluster) FinalizeUpgrade() *Operation {
	c.Tracef("operator", "finalizes the upgrade")
	c.HasBegunFinalization = true
	return c.Control(controller.Command{FinalizesUpgrade: true})
}

// Apply starts to apply next, which becomes Topology as soon as a node has installed it. Call AddNodes for its new nodes.
func (c *Cluster) Apply(next *topology.Topology, allowsDataLoss bool) (*Operation, error) {
	return c.ApplyWith(next, clusterstate.Permissions{DeletesData: allowsDataLoss})
}

// ApplyWith is Apply with any permissions.
func (c *Cluster) ApplyWith(next *topology.Topology, permissions clusterstate.Permissions) (*Operation, error) {
	if c.State == nil {
		return nil, errors.New("the cluster has no state yet")
	}
	change, difference, err := clusterstate.PrepareChange(c.State, next, permissions, wallClockOrigin.Add(c.now))
	if change == nil {
		return nil, fmt.Errorf("apply generation %d: %w", next.File.Generation, errors.Join(err, fmt.Errorf("%+v", difference)))
	}
	c.Tracef("operator", "applies generation %d", next.File.Generation)
	c.offered = append(c.offered, offeredTopology{next, change.Document})
	return c.Control(controller.Command{Change: change}), nil
}

type offeredTopology struct {
	topology *topology.Topology
	document *clusterstate.Document
}

func (c *Cluster) recordDocument(document *clusterstate.Document) {
	compiled, err := document.Compile()
	if err != nil {
		panic(err)
	}
	c.Topology = compiled
	for _, n := range c.Nodes {
		n.wasAlwaysMember = n.wasAlwaysMember && compiled.NodesByID[n.ID] != nil
	}
	for _, route := range compiled.Routes {
		c.tileIDs[route.Tile] = route.ID
	}
	for _, offered := range c.offered {
		if offered.document.HasContentOf(document) {
			c.TopologyFile = offered.topology
		}
	}
}

// recordState notes a state that a node has installed.
func (c *Cluster) recordState(state *clusterstate.State) {
	if c.State != nil && state.Origin != c.State.Origin && !c.IsCreated() {
		c.State = nil
	}
	previous := c.State
	if state.GetRevision() <= previous.GetRevision() {
		return
	}
	// The first state is of a later generation if the nodes have started on stored directories.
	isLoaded := previous == nil && state.Document.Generation > c.Topology.File.Generation
	if c.State = state; isLoaded || previous != nil && previous.Document.Revision != state.Document.Revision {
		c.recordDocument(state.Document)
	}
	for placement := range state.Placements.Values() {
		c.placements[placement.Tile] = placement.Replicas
		if c.IsTracing() && placement.Revision > previous.GetRevision() {
			c.Tracef("state", "revision %d %s", state.Revision, c.describePlacement(placement))
		}
	}
	c.Tracef("state", "revision %d has generation %d, drained machines %v and retiring nodes %v", state.Revision, state.Document.Generation, state.Drained, c.describeNodes(state.Retiring))
	if c.OnRevision != nil {
		c.OnRevision(previous)
	}
}
