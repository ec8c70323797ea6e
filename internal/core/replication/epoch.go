package replication

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// exclusionTimeout is how long a backup may be silent before an epoch leaves it out. A shorter
	// time lets the owner restart sooner without it, and makes the other backup indispensable sooner.
	exclusionTimeout = 5 * time.Second
	// maxAncestors bounds a header. A replica that missed more epochs receives the whole log again.
	maxAncestors = 8
)

// deriveHeader returns the header of an epoch that begins with the first length bytes of parent's log.
func (o *Owner) deriveHeader(parent *wire.LogHeader, epoch wire.Epoch, backups []topology.NodeID, length uint64) wire.LogHeader {
	ancestors := append([]wire.Ancestor{{Epoch: parent.Epoch, Length: length}}, parent.Ancestors[:min(len(parent.Ancestors), maxAncestors-1)]...)
	for index := range ancestors {
		ancestors[index].Length = min(ancestors[index].Length, length)
	}
	return wire.LogHeader{Epoch: epoch, Generation: o.options.Topology.Generation, BaseLength: length, Backups: backups, Ancestors: ancestors}
}

// startEpoch continues the first length bytes of the log in the next epoch of this incarnation.
func (o *Owner) startEpoch(backups []topology.NodeID, length uint64) {
	o.queueTail()
	epoch := o.replica.header.Epoch
	epoch.Count++
	o.installEpoch(o.deriveHeader(&o.replica.header, epoch, backups, length), splice{o.replica.getRetention(), length}, nil)
}

func (o *Owner) installEpoch(header wire.LogHeader, plan splice, data []byte) {
	o.replicas.write(o.replica, wire.DiskEntry{Type: wire.EntryInstall, Header: header, Retention: plan.Retention, Offset: plan.offset, Data: data})
	o.queuedEnd, o.isEpochDurable = header.BaseLength, false
	for _, f := range o.followers {
		f.resetForEpoch(header.BaseLength)
	}
	o.replicas.disk.AfterDurable(func() { o.isEpochDurable = o.replica.header.Epoch == header.Epoch })
}

func isSoleBackup(header *wire.LogHeader, backup topology.NodeID) bool {
	return len(header.Backups) == 1 && header.Backups[0] == backup
}

// reviewMembership runs on each acknowledgement from f. It excludes the other backup if that has
// been silent for long, and includes f again if it was excluded and has caught up.
func (o *Owner) reviewMembership(f *follower) {
	if !o.isActive || len(o.followers) < 2 || !f.isInstalled || !f.isCaughtUp() {
		return
	}
	other, header := o.followers[1-slices.Index(o.followers, f)], &o.replica.header
	switch {
	case isSoleBackup(header, other.peer.ID):
		o.options.Logger.Info("including backup", "backup", f.node.Name)
		o.startEpoch([]topology.NodeID{other.peer.ID, f.peer.ID}, o.replica.log.end)
	case other.isSilent && o.clock.Now-other.unansweredSince >= exclusionTimeout && other.isCounted() && f.isCounted():
		o.options.Logger.Warn("excluding silent backup", "backup", other.node.Name, "machine", other.node.Machine)
		f.mayClaimToBeSole = true
		o.startEpoch([]topology.NodeID{f.peer.ID}, o.replica.log.end)
	}
}
