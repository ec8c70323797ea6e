package replication

import (
	"fmt"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// BackupState describes one backup of the node.
type BackupState struct {
	Node *topology.Peer
	// IsCurrent reports that the backup holds the owner's epoch and the whole log as it stood when
	// the check began, uncommitted records included.
	IsReachable, IsCounted, IsCurrent bool
	LagBytes                          uint64
}

// Check is a redundancy check in progress.
type Check struct {
	// Only an acknowledgement of an append stamped at or after stamp is evidence.
	stamp uint64
	epoch wire.Epoch
	end   uint64
}

// BeginCheck asks each backup afresh what it holds. With a maxAge it asks nothing, and accepts a
// recent acknowledgement from a backup that is merely fed lazily.
func (o *Owner) BeginCheck(maxAge time.Duration) Check {
	if maxAge > 0 {
		return Check{stamp: uint64(max(o.clock.Now-maxAge-secondaryHeartbeat, 1))}
	}
	for _, f := range o.followers {
		f.isDue = f.isDue || !f.isSilent
	}
	return Check{o.takeStamp(), o.replica.header.Epoch, o.replica.log.end}
}

// DescribeBackups returns the evidence so far, and whether more of it is expected soon.
func (o *Owner) DescribeBackups(check Check) (states []BackupState, isWaiting bool) {
	for _, f := range o.followers {
		state := BackupState{Node: f.node}
		if o.recovery == nil {
			// A later epoch began with all that the checked one still had to keep.
			hasLog := f.received >= check.end || o.replica.header.Epoch != check.epoch
			state.IsReachable, state.IsCounted = f.hasPosition && !f.isSilent, f.isCounted()
			state.IsCurrent = f.isInstalled && f.isCaughtUp() && f.lastAckStamp >= check.stamp && hasLog
			state.LagBytes = o.replica.log.end - max(f.received, o.replica.log.start)
			if !state.IsCurrent && f.isCaughtUp() && check.epoch != (wire.Epoch{}) {
				f.isDue, isWaiting = f.isDue || len(f.inFlight) == 0, true
			}
		} else {
			state.IsReachable = o.recovery.findWitness(f.peer.ID).reply != nil
		}
		states = append(states, state)
	}
	return states, isWaiting
}

func describeNodes(nodes []*topology.Peer) string {
	var descriptions []string
	for _, node := range nodes {
		descriptions = append(descriptions, fmt.Sprintf("backup %q on machine %q", node.Name, node.Machine))
	}
	return strings.Join(descriptions, " and ")
}

// DescribeWait says what an owner that is not writable waits for, and what the operator can do.
func (o *Owner) DescribeWait() string {
	switch {
	case o.replicas.disk.IsStalled():
		return "waiting for the local disk, which is stalled or full; free space in the data directory or replace the disk"
	case o.recovery != nil:
		return o.recovery.describeWait()
	}
	var counted []*topology.Peer
	for _, f := range o.followers {
		if f.isCounted() || f.mayClaimToBeSole {
			counted = append(counted, f.node)
		}
	}
	return fmt.Sprintf("waiting for %s to answer and catch up; start a backup named here or restore the network to it", describeNodes(counted))
}

func (r *recovery) describeWait() string {
	if r.isUnbootstrapped {
		return "neither this node nor its backups have a record of its log; if the node is new, start it with --bootstrap, and otherwise check --data-dir here and on its backups"
	}
	if r.phase == phaseFetch && r.source != nil {
		return fmt.Sprintf("fetching the log from backup %q: %d of %d bytes", r.source.node.Name, len(r.data), r.adopted.End-r.plan.offset)
	}
	var missing []*topology.Peer
	for _, w := range r.witnesses {
		if w.reply == nil {
			missing = append(missing, w.node)
		}
	}
	return fmt.Sprintf("waiting for %s; start it, on an empty disk if its own is lost, or restart this node with --trust-local-disk if this node's disk is certainly current",
		describeNodes(missing))
}
