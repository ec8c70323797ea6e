package node

import (
	"fmt"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
)

const (
	// pollBatchCount nodes are asked each connectInterval whether they have a cluster state.
	pollBatchCount = 10
	// locateInterval is the time between two requests for the owner of some tile.
	locateInterval = 100 * time.Millisecond
)

// stateCreation prepares the first revision of the cluster state. New nodes that were started with a later file
// must not create a second one. A majority of all nodes must first have shown that they have none, and, since the
// new nodes may be that majority, some tile must have an owner. That needs a stored log or Config.Bootstrap.
type stateCreation struct {
	isStarted bool
	first     *clusterstate.State
	pollIndex int
	pollTimer timer.Timer

	hasSeenOwner bool
	locateIndex  int
	locateTimer  timer.Timer
}

// getSeed creates the log again from the node's own copy if all its replicas are lost and the operator permits that.
func (c *stateCreation) getSeed(n *Node) (seed replication.Seed, obstacle string) {
	if !c.isStarted {
		c.start(n)
	}
	switch {
	case n.syncer.SeenRevision > n.state.GetRevision():
		return seed, "this node is fetching the cluster state"
	case !c.hasMajority(n):
		c.pollTimer.SetNoLaterThan(n.clock.Now + connectInterval)
		return seed, "the cluster state is created once a majority of the nodes run"
	case n.state != nil:
		return replication.Seed{Records: codec.AppendBytes(nil, n.state.AppendDelta(nil, 0)), MinNumber: n.state.ControllerTenure + 1}, ""
	case !c.hasSeenOwner && len(n.local.Routes) > 0:
		c.locateTimer.SetNoLaterThan(n.clock.Now + connectInterval)
		return seed, "the cluster state is created once a tile has an owner"
	case c.first == nil:
		return seed, "the first cluster state is being compiled"
	}
	return replication.Seed{Records: codec.AppendBytes(nil, c.first.AppendDelta(nil, 0)), IsPermitted: true}, ""
}

func (c *stateCreation) start(n *Node) {
	c.isStarted = true
	n.clock.Init(&c.pollTimer, func() { c.poll(n) })
	n.clock.Init(&c.locateTimer, func() { c.locateOwner(n) })
	load, origin := n.config.LoadTopology, n.random.Uint64()
	if n.state != nil || load == nil {
		return
	}
	n.tasks = append(n.tasks, func() func(*Node) {
		var first *clusterstate.State
		compiled, err := load()
		if err == nil {
			first, err = clusterstate.Create(compiled, origin)
		}
		return func(n *Node) {
			if c.first = first; err != nil {
				n.Stop(fmt.Errorf("create the cluster state: %w", err))
			} else if n.err == nil {
				n.host.ResumeCreations()
			}
		}
	})
}

// locateOwner asks about one tile after the other, because the node may have no replica of any.
func (c *stateCreation) locateOwner(n *Node) {
	if c.hasSeenOwner || n.state != nil {
		n.host.ResumeCreations()
		return
	}
	c.locateIndex++
	n.directory.Locate(n.directory.Get(n.local.Routes[c.locateIndex%len(n.local.Routes)].ID), locateInterval)
	c.locateTimer.SetAfter(locateInterval)
}

func (c *stateCreation) noteOwner() {
	if c.hasSeenOwner = true; c.locateTimer.IsArmed() {
		c.locateTimer.SetAfter(0)
	}
}

func (c *stateCreation) hasMajority(n *Node) bool {
	count := 0
	for _, node := range n.local.Nodes {
		if node == n.local.Self || n.link.GetPeer(node.ID).LastHeardAt != 0 {
			count++
		}
	}
	return 2*count > len(n.local.Nodes)
}

// poll asks each node once, and again after the next attempt to create the log.
func (c *stateCreation) poll(n *Node) {
	nodes := n.local.Nodes
	if c.hasMajority(n) {
		n.host.ResumeCreations()
		return
	}
	for count := 0; count < pollBatchCount && c.pollIndex < len(nodes); c.pollIndex++ {
		if peer := n.link.GetPeer(nodes[c.pollIndex].ID); peer.LastHeardAt == 0 && !peer.IsSelf() {
			n.link.Send(peer, wire.ClassCommit, []byte{byte(wire.TypePing)})
			count++
		}
	}
	if c.pollIndex < len(nodes) {
		c.pollTimer.SetAfter(connectInterval)
	} else {
		c.pollIndex = 0
	}
}
