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
// fetches one reply at a time for the stream that waits, and stores nothing.

// maxRemoteReadCount bounds the memory of a node's remote reads, each of which holds one reply of at most 256 KiB.
const maxRemoteReadCount = 16

// remoteRead fetches the bytes of a tile from request.Offset on. It has ended once it has data, or no more nodes to ask.
type remoteRead struct {
	fetch
	data []byte
	// hasBusyNode reports that a replica could not tell yet whether it has the bytes.
	hasBusyNode bool
	// createdAt is the time of the first Read of request.Offset, and usedAt that of the last.
	createdAt, usedAt time.Duration
}

func (r *remoteRead) awaits(node topology.NodeID, round uint64) bool {
	return len(r.nodes) > 0 && r.nodes[0] == node && r.request.Round == round
}

// readRemotely is Read for an offset below the floor. It fails with ErrTrimmed unless a replica in reach has the offset.
func (s *Store) readRemotely(l *retainedLog, offset uint64, maxBytes int) ([]byte, error) {
	replica, isCurrent := s.Replicas.DescribeReplica(l.tile)
	if !isCurrent {
		return nil, ErrCopying
	}
	index := slices.IndexFunc(s.remoteReads, func(r *remoteRead) bool {
		return r.request.Tile == l.tile && r.request.Lineage == replica.Lineage && r.request.Offset == offset
	})
	if index < 0 {
		if len(s.remoteReads) == maxRemoteReadCount {
			return nil, ErrCopying
		}
		added := &remoteRead{createdAt: s.Clock.Now}
		missing := stored.Span{Start: offset, End: min(l.floor, replica.Start)}
		added.request = wire.RetainedFetch{Tile: l.tile, Lineage: replica.Lineage, Missing: missing, Offset: offset}
		added.nodes = s.Replicas.ListOtherReplicas(l.tile)
		index, s.remoteReads = len(s.remoteReads), append(s.remoteReads, added)
		s.askNextRemoteNode(added)
	}
	r := s.remoteReads[index]
	r.usedAt = s.Clock.Now
	if s.advanceRemoteRead(r); len(r.nodes) > 0 {
		return nil, ErrCopying
	}
	data := r.data[:min(len(r.data), maxBytes)]
	r.data, r.request.Offset = r.data[len(data):], offset+uint64(len(data))
	if len(r.data) == 0 {
		s.remoteReads = slices.Delete(s.remoteReads, index, index+1)
	}
	if len(data) == 0 {
		return nil, ErrTrimmed
	}
	return data, nil
}

// advanceRemoteRead repeats a request that has timed out, and asks again for retryDelay if a replica was busy.
func (s *Store) advanceRemoteRead(r *remoteRead) {
	switch {
	case len(r.nodes) == 0:
		if len(r.data) == 0 && r.hasBusyNode && s.Clock.Now < r.createdAt+retryDelay {
			r.nodes, r.hasBusyNode = s.Replicas.ListOtherReplicas(r.request.Tile), false
			s.askNextRemoteNode(r)
		}
	case s.Clock.Now < r.deadline:
	case r.missCount+1 < maxMissCount:
		r.missCount++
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
		r.nodes, r.hasBusyNode = r.nodes[1:], r.hasBusyNode || reply.IsUnavailable
		s.askNextRemoteNode(r)
	default:
		r.nodes, r.data = nil, slices.Clone(reply.Data)
	}
	return nil
}

func (s *Store) dropAbandonedReads() {
	s.remoteReads = slices.DeleteFunc(s.remoteReads, func(r *remoteRead) bool {
		return s.Clock.Now-r.usedAt > requestDuration || s.logsByTile[r.request.Tile] == nil
	})
}
