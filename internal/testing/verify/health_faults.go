package verify

import (
	"context"
	"fmt"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/workload"
)

// The faults in this file leave a machine running, and make it serve badly. Each is the only fault of a redundant
// cluster, so P8 has no exception.

const (
	// stallsDuration covers three stalls of a disk.
	stallsDuration = 12 * time.Second
	// A fault recurs if it begins within recurrenceWindow of the end of the node's previous one.
	recurrenceWindow = 3 * time.Minute
	// observationDuration is how long a fault continues after the limit that it sets.
	observationDuration = 2 * time.Second
)

// healthFault is a fault of an owner's machine, and the response that P8 requires.
type healthFault struct {
	kind localcluster.FaultKind
	// maxOutage becomes history.Fault.MaxOutage.
	maxOutage time.Duration
	// reason, unless empty, is what the cluster's status must say of the owner. The machine must then get no replica.
	reason string
}

var (
	slowDisk     = healthFault{localcluster.FaultSlowDisk, time.Second, "slow_disk"}
	fullDisk     = healthFault{localcluster.FaultFullDisk, time.Second, "full_disk"}
	stallingDisk = healthFault{localcluster.FaultStallingDisk, 3 * time.Second, ""}
	packetLoss   = healthFault{localcluster.FaultPacketLoss, 3 * time.Second, "packet_loss"}
	clientPort   = healthFault{localcluster.FaultClientPort, time.Second, "unreachable_client_port"}
	peerPort     = healthFault{localcluster.FaultCut, time.Second, ""}
)

// verdictDurations holds for how long a node stays unhealthy after a fault, by the number of its recurrences.
var verdictDurations = []time.Duration{2 * time.Second, 8 * time.Second, 32 * time.Second, time.Minute}

// recovery is the end of a node's latest health fault.
type recovery struct {
	at              time.Duration
	recurrenceCount int
}

func (i *injector) recordRecovery(current *injection, nodes localcluster.Group) {
	for _, name := range nodes.Names() {
		next := recovery{at: i.history.Now()}
		switch previous, isKnown := i.recoveries.Load(name); {
		case current.IsUniform:
			return
		case current.IsIntermittent:
			next.recurrenceCount = len(verdictDurations) - 1
		case isKnown && current.From-previous.(recovery).at < recurrenceWindow:
			next.recurrenceCount = min(previous.(recovery).recurrenceCount+1, len(verdictDurations)-1)
		}
		i.recoveries.Store(name, next)
	}
}

// getRemainingVerdictTime returns the time until every node must be healthy again, and 0 for a nil injector.
func (i *injector) getRemainingVerdictTime() (remaining time.Duration) {
	if i == nil {
		return 0
	}
	for _, value := range i.recoveries.Range {
		latest := value.(recovery)
		remaining = max(remaining, latest.at+verdictDurations[latest.recurrenceCount]-i.history.Now())
	}
	return remaining
}

// newFaultType returns the fault that degrades the machine of a tile's owner. A full disk lasts until its replicas have been replaced.
func (f healthFault) newFaultType() faultType {
	inject := func(i *injector, ctx context.Context, current *injection) error {
		defer i.pauseNetworkFaults(ctx, current)()
		if err := i.waitForRedundancy(ctx, current); err != nil {
			return err
		}
		owner, _ := i.workload.FindOwner(i.chooseTile(current))
		return i.degradeMachine(ctx, current, f, owner, f == fullDisk)
	}
	return faultType{string(f.kind), inject, replicaCount, f.kind}
}

// slowDownBackup gives a backup's machine a slow disk until its replicas have been replaced.
func (i *injector) slowDownBackup(ctx context.Context, current *injection) error {
	defer i.pauseNetworkFaults(ctx, current)()
	if err := i.waitForRedundancy(ctx, current); err != nil {
		return err
	}
	_, backups := i.workload.FindOwner(i.chooseTile(current))
	return i.degradeMachine(ctx, current, slowDisk, workload.Choose(current.random, backups), true)
}

func (i *injector) degradeMachine(ctx context.Context, current *injection, fault healthFault, nodeName string, waitsForRepair bool) error {
	machine, duration := i.findMachine(nodeName), fault.maxOutage+observationDuration
	current.IsOnlyFailure, current.MaxOutage, current.Unhealthy = true, fault.maxOutage, machine.Names()
	if current.IsIntermittent = fault == stallingDisk; current.IsIntermittent {
		duration = stallsDuration
	}
	return i.failNodes(ctx, current, fault.kind, machine, func() error {
		i.sustainFault(context.WithoutCancel(ctx), current, duration, duration)
		waitContext, cancel := i.newHealContext(ctx)
		defer cancel()
		err := waitUntil(waitContext, fmt.Sprintf("the status lists node %s as %s", nodeName, fault.reason), func() bool {
			return fault.reason == "" || i.workload.GetController(ctx).GetUnhealthyNodes()[nodeName] == fault.reason
		})
		if err != nil || !waitsForRepair || len(i.cluster.MachineNames()) <= replicaCount {
			return err
		}
		return i.waitForRepair(ctx, current, machine)
	})
}

// slowDownCluster gives every machine a slow disk, for longer than the repair delay. No node may become unhealthy.
func (i *injector) slowDownCluster(ctx context.Context, current *injection) error {
	defer i.pauseNetworkFaults(ctx, current)()
	if err := i.waitForRedundancy(ctx, current); err != nil {
		return err
	}
	current.Unhealthy, current.IsUniform = i.cluster.Nodes().Names(), true
	return i.failNodes(ctx, current, localcluster.FaultSlowDisk, i.cluster.Nodes(), func() error {
		time.Sleep(min(i.options.RepairDelay, stallsDuration) + observationDuration)
		return nil
	})
}
