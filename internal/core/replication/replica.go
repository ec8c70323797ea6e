package replication

import (
	"fmt"
	"maps"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/groupcommit"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// checkpointChunkSize is the number of log bytes in one entry of a checkpoint.
const checkpointChunkSize = 256 << 10

// replica is one copy of one owner's log, as it will be on disk after the pending group commits.
type replica struct {
	owner topology.NodeID
	fence wire.Fence
	// generation outlives a release, so that an owner which returns with an old topology is refused.
	generation  uint64
	header      wire.LogHeader
	snapshotEnd uint64
	log         pagedLog
}

func (r *replica) getRetention() wire.Retention {
	return wire.Retention{Start: r.log.start, SnapshotEnd: r.snapshotEnd}
}

func (r *replica) getState() wire.LogState {
	return wire.LogState{Header: r.header, Retention: r.getRetention(), End: r.log.end}
}

// apply performs an entry. It is the only way in which a backup's replica changes, at run time and in replay.
func (r *replica) apply(entry *wire.DiskEntry) error {
	isValid := true
	switch entry.Type {
	case wire.EntryFence:
		r.fence, r.generation = entry.Fence, max(r.generation, entry.Generation)
	case wire.EntryInstall:
		if entry.Offset == entry.Start {
			r.log = newPagedLog(entry.Start)
		}
		if isValid = r.log.start == entry.Start && entry.Start <= entry.Offset && entry.Offset <= r.log.end; isValid {
			r.log.truncate(entry.Offset)
			r.log.append(entry.Data)
			r.header, r.snapshotEnd = entry.Header, entry.SnapshotEnd
		}
	case wire.EntryAppend:
		if isValid = entry.Offset == r.log.end; isValid {
			r.log.append(entry.Data)
		}
	case wire.EntryTrim:
		if isValid = r.log.start <= entry.Start && entry.SnapshotEnd <= r.log.end; isValid {
			r.log.trim(entry.Start)
			r.snapshotEnd = entry.SnapshotEnd
		}
	}
	if !isValid {
		return fmt.Errorf("entry type %d with start %d and offset %d does not fit the log [%d, %d) of node %x: %w",
			entry.Type, entry.Start, entry.Offset, r.log.start, r.log.end, r.owner, wire.ErrMalformed)
	}
	return nil
}

// splice is the plan for turning a replica into a copy of another: keep [Start, offset) and receive the rest.
type splice struct {
	wire.Retention
	offset uint64
}

// planSplice finds the longest prefix of r that the log described by header and retention shares.
func (r *replica) planSplice(header *wire.LogHeader, retention wire.Retention) splice {
	var common uint64
	if header.Epoch == r.header.Epoch {
		common = r.log.end
	}
	for _, ancestor := range header.Ancestors {
		if ancestor.Epoch == r.header.Epoch {
			common = min(ancestor.Length, r.log.end)
		}
	}
	// The prefix is useful only if it includes its own snapshot and the other log continues it.
	if common >= max(r.snapshotEnd, retention.Start) {
		return splice{r.getRetention(), common}
	}
	return splice{retention, retention.Start}
}

// Replicas holds every log on a node's disk: its own and those that it backs up.
type Replicas struct {
	disk    *groupcommit.Writer
	byOwner map[topology.NodeID]*replica
}

// NewReplicas returns an empty set whose changes go to disk.
func NewReplicas(disk *groupcommit.Writer) *Replicas {
	return &Replicas{disk: disk, byOwner: map[topology.NodeID]*replica{}}
}

func (s *Replicas) get(owner topology.NodeID) *replica {
	r := s.byOwner[owner]
	if r == nil {
		r = &replica{owner: owner}
		s.byOwner[owner] = r
	}
	return r
}

// Replay performs a stored entry.
func (s *Replicas) Replay(entry *wire.DiskEntry) error { return s.get(entry.Owner).apply(entry) }

// write performs an entry on r and queues it for the disk.
func (s *Replicas) write(r *replica, entry wire.DiskEntry) {
	entry.Owner = r.owner
	if err := r.apply(&entry); err != nil {
		panic(err)
	}
	s.disk.Append(&entry)
}

// CountBytes returns the memory that the logs hold.
func (s *Replicas) CountBytes() (total uint64) {
	for _, r := range s.byOwner {
		total += r.log.end - r.log.start
	}
	return total
}

// Capture returns a function that yields entries which recreate the present replicas. Any goroutine
// may call it later. Owner.Flush must have run since the last Owner.Append.
func (s *Replicas) Capture() func(yield func(*wire.DiskEntry) bool) bool {
	var clones []replica
	for _, owner := range slices.Sorted(maps.Keys(s.byOwner)) {
		clone := *s.byOwner[owner]
		clone.log = clone.log.clone()
		clones = append(clones, clone)
	}
	return func(yield func(*wire.DiskEntry) bool) bool {
		var data []byte
		for _, r := range clones {
			if !yield(&wire.DiskEntry{Type: wire.EntryFence, Owner: r.owner, Fence: r.fence, Generation: r.generation}) ||
				!yield(&wire.DiskEntry{Type: wire.EntryInstall, Owner: r.owner, Header: r.header, Retention: r.getRetention(), Offset: r.log.start}) {
				return false
			}
			for offset := r.log.start; offset < r.log.end; offset += checkpointChunkSize {
				data = r.log.read(data[:0], offset, min(offset+checkpointChunkSize, r.log.end))
				if !yield(&wire.DiskEntry{Type: wire.EntryAppend, Owner: r.owner, Offset: offset, Data: data}) {
					return false
				}
			}
		}
		return true
	}
}
