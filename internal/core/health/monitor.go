// Package health decides whether this node, although it answers its peers, serves its users much worse than they would.
//
// A healthy node sends nothing for this. A symptom starts a check, in which the node compares itself with partners on
// other machines, and finds a fault only if most of them lack it. A cluster that is slow or lossy everywhere therefore has
// no unhealthy node (journal/decisions/health.md).
//
//	A            three ticks of slow disk writes
//	A -> B, C    HealthQuery(TestsDisk)     repeated each roundInterval; B and C each time one write
//	B, C -> A    HealthAnswer(1 ms)
//	A            ten ticks: slow_disk       hands its tiles over; its grants and reports now carry the verdict
//	A            checks again and again     healthy once a check finds nothing and the cooldown has ended
package health

import (
	"log/slog"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/groupcommit"
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// checkInterval is the time from the end of one check to the next, unless the disk has just become slow or
	// calls wait for the node.
	checkInterval = time.Second
	// A verdict outlasts its fault by minCooldown. A fault that recurs within recurrenceWindow multiplies that by
	// cooldownFactor, up to maxCooldown, so that a node which stalls again and again gets no tiles in between.
	minCooldown      = 2 * time.Second
	maxCooldown      = time.Minute
	cooldownFactor   = 4
	recurrenceWindow = 3 * time.Minute
)

// Options holds what a Monitor works with.
type Options struct {
	Self   topology.NodeID
	Clock  *timer.Clock
	Link   *link.Link
	Disk   *groupcommit.Writer
	Logger *slog.Logger
	// ListPartners returns at most count nodes, each on another machine, those that are likeliest to answer first.
	ListPartners func(count int) []topology.NodeID
	// DialClientPort calls done later, as an input of the node.
	DialClientPort func(node topology.NodeID, done func(isReached bool))
	// OnChange runs after Verdict or HasFault has changed, and after DropsLargeDatagrams has become true on a node without a fault.
	OnChange func()
}

// Monitor holds a node's verdict on itself.
type Monitor struct {
	Options
	Verdict wire.Health
	// Detail describes the latest fault with its measurements. It is empty while the node is healthy.
	Detail string
	// HasFault reports that the latest check has found the fault. Otherwise a verdict is in its cooldown.
	HasFault bool
	// VerdictCount counts how often the node has become unhealthy.
	VerdictCount uint64

	// foundAt is when a check last found a fault.
	foundAt, cooldown time.Duration
	cooldownTimer     timer.Timer

	symptoms
	check
	// remoteChecks holds the latest check of each process that has sent a query, oldest first.
	remoteChecks map[topology.NodeID][]*remoteCheck
	// dropsExpireAt holds the results for DropsLargeDatagrams.
	dropsExpireAt map[topology.NodeID]time.Duration
}

// New returns the monitor of a healthy node.
func New(options Options) *Monitor {
	m := &Monitor{Options: options, remoteChecks: map[topology.NodeID][]*remoteCheck{}, dropsExpireAt: map[topology.NodeID]time.Duration{}}
	m.Clock.Init(&m.cooldownTimer, m.endCooldown)
	m.Clock.Init(&m.diskTimer, m.countSlowTick)
	m.Clock.Init(&m.roundTimer, m.runRound)
	return m
}

// IsUnhealthy reports that the node must get no tiles and no replicas.
func (m *Monitor) IsUnhealthy() bool { return m.Verdict != wire.Healthy }

func (m *Monitor) recordFault(verdict wire.Health, detail string) {
	now, isNew := m.Clock.Now, !m.HasFault || verdict != m.Verdict
	switch {
	case m.HasFault:
	case m.cooldown != 0 && now-m.foundAt < recurrenceWindow:
		m.cooldown = min(cooldownFactor*m.cooldown, maxCooldown)
	default:
		m.cooldown = minCooldown
	}
	if !m.IsUnhealthy() {
		m.VerdictCount++
	}
	m.Verdict, m.Detail, m.HasFault, m.foundAt = verdict, detail, true, now
	m.cooldownTimer.Stop()
	if isNew {
		m.Logger.Warn("node is unhealthy", "reason", verdict.String(), "detail", detail, "cooldown", m.cooldown)
		m.OnChange()
	}
}

func (m *Monitor) recordNoFault() {
	if m.HasFault {
		m.HasFault = false
		m.cooldownTimer.Set(m.foundAt + m.cooldown)
		m.OnChange()
	}
}

func (m *Monitor) endCooldown() {
	m.Logger.Info("node is healthy again", "reason", m.Verdict.String())
	m.Verdict, m.Detail = wire.Healthy, ""
	m.OnChange()
}
