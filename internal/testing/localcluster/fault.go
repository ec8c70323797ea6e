package localcluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/faultydisk"
)

// FaultKind is a way in which a group of nodes fails for a time.
type FaultKind string

// The fault kinds.
const (
	// FaultKill sends SIGKILL, so the nodes' connections are reset.
	FaultKill FaultKind = "kill"
	// FaultStop sends SIGTERM.
	FaultStop FaultKind = "stop"
	// FaultFreeze sends SIGSTOP, so the nodes are silent to peers and clients.
	FaultFreeze FaultKind = "freeze"
	// FaultCut drops the datagrams to and from all other nodes. Clients still reach the nodes.
	FaultCut FaultKind = "cut"
	// FaultPacketLoss drops packetLossProbability of those datagrams.
	FaultPacketLoss FaultKind = "packet-loss"
	// FaultClientPort drops every packet to the nodes' client ports. Their peer ports still work.
	FaultClientPort FaultKind = "client-port"
	// FaultSlowDisk, FaultStallingDisk and FaultFullDisk apply diskConditions.
	FaultSlowDisk     FaultKind = "slow-disk"
	FaultStallingDisk FaultKind = "stalling-disk"
	FaultFullDisk     FaultKind = "full-disk"
)

// FaultKinds lists every kind.
var FaultKinds = []FaultKind{
	FaultKill, FaultStop, FaultFreeze, FaultCut, FaultPacketLoss, FaultClientPort, FaultSlowDisk, FaultStallingDisk, FaultFullDisk,
}

const packetLossProbability = 0.3

var diskConditions = map[FaultKind]faultydisk.Conditions{
	FaultSlowDisk:     faultydisk.Slow,
	FaultStallingDisk: {StallDuration: 1500 * time.Millisecond, StallPeriod: 5 * time.Second},
	FaultFullDisk:     {IsFull: true},
}

func (k FaultKind) affectsDisk() bool { return diskConditions[k] != faultydisk.Conditions{} }

func (k FaultKind) dropsDatagrams() bool { return k == FaultCut || k == FaultPacketLoss }

// CheckSupport returns the reason why this host does not permit the fault, or nil.
func (k FaultKind) CheckSupport() error {
	if k == FaultClientPort {
		return checkSocketFilters()
	}
	if !k.affectsDisk() {
		return nil
	}
	disk, err := faultydisk.New()
	if err == nil {
		disk.Close()
	}
	return err
}

// BeginFault makes nodes fail, and returns the function that ends the fault. That function starts killed or stopped
// nodes again, and does not wait until they are ready.
func (c *Cluster) BeginFault(kind FaultKind, nodes Group) (end func(context.Context) error, err error) {
	if kind.dropsDatagrams() && c.network == nil || kind.affectsDisk() && !slices.ContainsFunc(c.options.Faults, FaultKind.affectsDisk) {
		return nil, fmt.Errorf("the fault %q is not among Options.Faults %q", kind, c.options.Faults)
	}
	start := func(ctx context.Context) error { return nodes.Start(ctx) }
	var undo func()
	switch kind {
	case FaultKill:
		nodes.Kill()
		return start, nil
	case FaultStop:
		return start, nodes.Stop()
	case FaultClientPort:
		setBlocked := func(isBlocked bool) error {
			return nodes.apply(func(node *Node) error { return node.setClientPortBlocked(isBlocked) })
		}
		return func(context.Context) error { return setBlocked(false) }, setBlocked(true)
	case FaultFreeze:
		nodes.Pause()
		undo = nodes.Resume
	case FaultCut:
		undo = c.network.Isolate(nodes.Names())
	case FaultPacketLoss:
		undo = c.network.dropDatagrams(selectNames(nodes.Names()), packetLossProbability)
	case FaultSlowDisk, FaultStallingDisk, FaultFullDisk:
		nodes.setDiskConditions(diskConditions[kind])
		undo = func() { nodes.setDiskConditions(faultydisk.Conditions{}) }
	default:
		return nil, fmt.Errorf("the fault is %q, expected one of %q", kind, FaultKinds)
	}
	return func(context.Context) error { undo(); return nil }, nil
}

func (g Group) setDiskConditions(conditions faultydisk.Conditions) {
	for _, node := range g {
		node.disk.SetConditions(conditions)
	}
}
