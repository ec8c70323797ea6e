package node

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/health"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Health is the node's verdict on itself.
type Health struct {
	Verdict wire.Health
	// Detail describes the fault of an unhealthy node.
	Detail string
	// VerdictCount counts how often the node has become unhealthy.
	VerdictCount uint64
}

// DialResult is the outcome of Config.DialClientPort.
type DialResult uint8

// The outcomes. DialRefused means that the host runs, and that no process listens on the port.
const (
	DialFailed DialResult = iota
	DialAccepted
	DialRefused
)

func (n *Node) testRefusal(peer *topology.Peer, done func(isRefused bool)) {
	if peer.ClientAddress != "" && n.config.DialClientPort != nil {
		n.config.DialClientPort(peer, func(result DialResult) { done(result == DialRefused) })
	}
}

// Health returns the present verdict.
func (n *Node) Health() Health {
	return Health{n.health.Verdict, n.health.Detail, n.health.VerdictCount}
}

// NoteFullDisk reports that the last Output.DiskWrite waits for free space.
func (n *Node) NoteFullDisk() { n.health.NoteFullDisk() }

func (n *Node) newHealthMonitor() *health.Monitor {
	return health.New(health.Options{
		Self: n.installed.Local.Self.ID, Clock: &n.clock, Link: n.link, Disk: n.disk, Logger: n.config.Logger,
		ListPartners: func(count int) []topology.NodeID { return n.host.ListPartners(count) },
		DialClientPort: func(id topology.NodeID, done func(isReached bool)) {
			if peer := n.installed.Local.NodesByID[id]; peer != nil && peer.ClientAddress != "" && n.config.DialClientPort != nil {
				// A failed link between two sites says nothing about the port.
				n.config.DialClientPort(peer, func(result DialResult) { done(result == DialAccepted || n.router.IsRelayed(id)) })
			} else {
				done(true)
			}
		},
		OnChange: func() {
			n.host.HandleHealthChange()
			n.reporter.SetHealth(n.health.Verdict)
		},
	})
}
