package replication

import (
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// GetExtent returns the part of the log that is retained, and the end of its committed records.
func (o *Owner) GetExtent() (retention wire.Retention, commitEnd uint64) {
	if o.nextRetention != nil {
		return *o.nextRetention, o.commitEnd
	}
	return o.replica.getRetention(), o.commitEnd
}

// CompleteSnapshot declares that the records committed since start restate everything before it.
func (o *Owner) CompleteSnapshot(start uint64) {
	o.nextRetention = &wire.Retention{Start: start, SnapshotEnd: o.commitEnd}
}

// trimLog waits for reachable backups, which would otherwise have to start their copy again.
func (o *Owner) trimLog() {
	if o.nextRetention == nil {
		return
	}
	for _, f := range o.followers {
		if !f.isSilent && f.received < o.nextRetention.Start {
			f.isDue = f.isDue || !f.pacing.isActive()
			return
		}
	}
	o.replicas.write(o.replica, wire.DiskEntry{Type: wire.EntryTrim, Retention: *o.nextRetention})
	o.nextRetention = nil
}
