package controller

import (
	"maps"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// silenceTimeout is how long a node must leave pings unanswered before an operator may call it lost.
	silenceTimeout = 3 * time.Second
	// livenessPingInterval gives a node 12 pings in that time, so that packet loss does not pass for silence.
	livenessPingInterval = 250 * time.Millisecond
)

// liveness is what the pings of one command have shown of a node.
type liveness uint8

const (
	livenessUnknown liveness = iota
	livenessAnswering
	livenessSilent
)

// livenessKey keeps the pings of each command apart, since the operator may have stopped the node between two commands.
// command is a pointer from a Command.
type livenessKey struct {
	command any
	node    topology.NodeID
}

// livenessCheck is a series of pings.
type livenessCheck struct{ beganAt, pingedAt time.Duration }

// checkLiveness pings node for as long as command calls it.
func (c *Controller) checkLiveness(command any, node topology.NodeID) liveness {
	if node == c.Host.Topology().Self.ID {
		return livenessAnswering
	}
	now, key := c.Clock.Now, livenessKey{command, node}
	check, isRunning := c.livenessChecks[key]
	if !isRunning || now-check.pingedAt >= silenceTimeout {
		check = livenessCheck{beganAt: now, pingedAt: now - livenessPingInterval}
	}
	if now-check.pingedAt >= livenessPingInterval {
		check.pingedAt = now
		c.sendPing(node)
	}
	c.livenessChecks[key] = check
	switch heardAt := c.Link.GetPeer(node).LastHeardAt; {
	case now-max(heardAt, check.beganAt) >= silenceTimeout:
		return livenessSilent
	case heardAt > check.beganAt:
		return livenessAnswering
	default:
		return livenessUnknown
	}
}

func (c *Controller) forgetEndedLivenessChecks() {
	maps.DeleteFunc(c.livenessChecks, func(_ livenessKey, check livenessCheck) bool { return c.Clock.Now-check.pingedAt >= silenceTimeout })
}
