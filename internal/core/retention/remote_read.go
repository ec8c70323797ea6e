package retention

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Each node has its own limits, so another replica may retain what the owner has dropped. The owner has no space to copy it. It
// fetches one reply at a time for the stream that waits, and stores nothing. All such reads of a node share one window of bytes,
// since a queue of replies on a slow link would make healthy replicas look silent, and would delay commits.

const (
	// maxRemoteReadCount bounds the memory of a node's remote reads, each of which holds one reply of at most maxRemoteReadBytes.
	maxRemoteReadCount = 16
	// A read gets minRemoteReadBytes even if the window is full.
	minRemoteReadBytes, maxRemoteReadBytes = 1 << 10, 256 << 10
	minRemoteWindowBytes                   = 16 << 10
	// A reply within targetRemoteLatency enlarges the window by its size, and a later one halves it.
	targetRemoteLatency = 100 * time.Millisecond
)

// OldestSearch is the progress of one stream's FindOldest. The zero value begins with the first byte of the log.
type OldestSearch struct {
	// Offset precedes no result. IsWithinRecord reports that it is no result itself.
	Offset         uint64
	IsWithinRecord bool
	// RefusesGaps keeps the stream waiting for an absent replica even while the owner drops later changes; see waits.go.
	RefusesGaps bool
	// HasSkippedReplica reports that the result omits what such a replica may have.
	HasSkippedReplica bool
}

// remoteRead fetches the bytes of a tile from request.Offset on. It has ended once it has data, or no more nodes to ask.
type remoteRead struct {
	fetch
	data []byte
	// hasBusyNode reports that a replica could not tell yet whether it has the bytes.
	hasBusyNode bool
	// nextFloor is the lowest floor above request.Offset of this replica and those that have answered.
	nextFloor uint64
	// createdAt is the time of the first Read of request.Offset, and usedAt that of the last.
	createdAt, usedAt time.Duration
}

func (r *remoteRead) awaits(node topology.NodeID, round uint64) bool {
	return len(r.nodes) > 0 && r.nodes[0] == node && r.request.Round == round
}

// pollRemoteRead begins or continues the read of an offset below the floor, and returns it once it has ended, or nil.
func (s *Store) pollRemoteRead(l *retainedLog, offset uint64) *remoteRead {
	replica, isCurrent := s.Replicas.DescribeReplica(l.tile)
	if !isCurrent {
		return nil
	}
	index := slices.IndexFunc(s.remoteReads, func(r *remoteRead) bool {
		return r.request.Tile == l.tile && r.request.Lineage == replica.Lineage && r.request.Offset == offset
	})
	if index < 0 {
		if len(s.remoteReads) == maxRemoteReadCount {
			return nil
		}
		added := &remoteRead{createdAt: s.Clock.Now, nextFloor: min(l.floor, replica.Start)}
		byteCount := min(max(s.remoteWindowBytes-s.countRequestedBytes(), minRemoteReadBytes), maxRemoteReadBytes)
		missing := stored.Span{Start: offset, End: min(added.nextFloor, offset+uint64(byteCount))}
		added.request = wire.RetainedFetch{Tile: l.tile, Lineage: replica.Lineage, Missing: missing, Offset: offset}
		added.nodes = s.listRemoteSources(l)
		index, s.remoteReads = len(s.remoteReads), append(s.remoteReads, added)
		s.askNextRemoteNode(added)
	}
	r := s.remoteReads[index]
	r.usedAt = s.Clock.Now
	if s.advanceRemoteRead(l, r); len(r.nodes) > 0 {
		return nil
	}
	return r
}

func (s *Store) removeRemoteRead(ended *remoteRead) {
	s.remoteReads = slices.DeleteFunc(s.remoteReads, func(r *remoteRead) bool { return r == ended })
}

// readRemotely is Read for an offset below the floor.
func (s *Store) readRemotely(l *retainedLog, offset uint64, maxBytes int, refusesGaps bool) ([]byte, error) {
	r := s.pollRemoteRead(l, offset)
	if r == nil {
		return nil, ErrCopying
	}
	data := r.data[:min(len(r.data), maxBytes)]
	r.data, r.request.Offset = r.data[len(data):], offset+uint64(len(data))
	if len(r.data) == 0 {
		s.removeRemoteRead(r)
	}
	switch {
	case len(data) > 0:
		return data, nil
	case (r.hasSilentNode || r.hasBusyNode) && offset >= l.expiredEnd && s.decideWait(l, refusesGaps):
		return nil, ErrOutOfReach
	}
	return nil, ErrTrimmed
}

// searchRemotely moves search to the oldest unexpired reset point that a replica in reach has below end, or else to end or beyond.
// It fails like FindOldest.
func (s *Store) searchRemotely(l *retainedLog, end uint64, search *OldestSearch) error {
	if search.Offset < l.expiredEnd {
		search.Offset, search.IsWithinRecord = l.expiredEnd, false
	}
	for search.Offset < end {
		r := s.pollRemoteRead(l, search.Offset)
		if r == nil {
			return ErrCopying
		}
		if len(r.data) > 0 && !search.IsWithinRecord {
			break
		}
		s.removeRemoteRead(r)
		if len(r.data) == 0 && (r.hasSilentNode || r.hasBusyNode) {
			if s.decideWait(l, search.RefusesGaps) {
				return ErrOutOfReach
			}
			search.HasSkippedReplica = true
		}
		search.Offset, search.IsWithinRecord = r.nextFloor, false
	}
	return nil
}

// advanceRemoteRead repeats a request that has timed out, and asks again for retryDelay if a replica was busy.
func (s *Store) advanceRemoteRead(l *retainedLog, r *remoteRead) {
	switch {
	case len(r.nodes) == 0:
		if len(r.data) == 0 && r.hasBusyNode && s.Clock.Now < r.createdAt+retryDelay {
			r.nodes, r.hasBusyNode = s.listRemoteSources(l), false
			s.askNextRemoteNode(r)
		}
	case s.Clock.Now < r.deadline:
	case r.missCount+1 < maxMissCount:
		r.missCount, s.remoteWindowBytes = r.missCount+1, minRemoteWindowBytes
		s.sendRequest(&r.fetch)
	default:
		s.markSilent(r.nodes[0])
		s.askNextRemoteNode(r)
	}
}

func (s *Store) askNextRemoteNode(r *remoteRead) {
	if s.skipSilentNodes(&r.fetch); len(r.nodes) > 0 {
		s.lastRound++
		r.request.Round, r.missCount = s.lastRound, 0
		s.sendRequest(&r.fetch)
	}
}

func (s *Store) handleRemoteReply(r *remoteRead, reply *wire.RetainedReply) error {
	switch {
	case !reply.IsUnavailable && !isWithinRequest(reply, &r.request):
		return codec.ErrMalformed
	case reply.IsUnavailable || len(reply.Data) == 0:
		if reply.Floor > r.request.Offset {
			r.nextFloor = min(r.nextFloor, reply.Floor)
		}
		r.nodes, r.hasBusyNode = r.nodes[1:], r.hasBusyNode || reply.IsUnavailable
		s.askNextRemoteNode(r)
	default:
		s.adjustRemoteWindow(r, len(reply.Data))
		r.nodes, r.data = nil, slices.Clone(reply.Data)
	}
	return nil
}

func (s *Store) countRequestedBytes() (byteCount int) {
	for _, r := range s.remoteReads {
		if len(r.nodes) > 0 {
			byteCount += int(r.request.Missing.End - r.request.Missing.Start)
		}
	}
	return byteCount
}

// adjustRemoteWindow precedes the end of r, whose reply has byteCount bytes.
func (s *Store) adjustRemoteWindow(r *remoteRead, byteCount int) {
	if r.missCount > 0 || s.Clock.Now-(r.deadline-fetchTimeout) > targetRemoteLatency {
		s.remoteWindowBytes = max(s.remoteWindowBytes/2, minRemoteWindowBytes)
	} else if s.remoteWindowBytes < 2*s.countRequestedBytes() {
		s.remoteWindowBytes += byteCount
	}
}

// advanceExpiredEnd counts what the floor has passed as expired, one to two times Options.Duration later.
func (s *Store) advanceExpiredEnd(l *retainedLog) {
	if l.markedFloor > l.expiredEnd && s.Clock.Now-l.markedAt >= s.Duration {
		l.expiredEnd = l.markedFloor
	}
	if l.markedFloor <= l.expiredEnd {
		l.markedFloor, l.markedAt = l.floor, s.Clock.Now
	}
}

func (s *Store) dropAbandonedReads() {
	s.remoteReads = slices.DeleteFunc(s.remoteReads, func(r *remoteRead) bool {
		return s.Clock.Now-r.usedAt > requestDuration || s.logsByTile[r.request.Tile] == nil
	})
}
