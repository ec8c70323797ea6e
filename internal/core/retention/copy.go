package retention

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// A node has maxBackgroundCount fetches in flight, or maxFetchCount if streams wait for them. Each reply takes 25 ms of its
	// sender's budget at most, so the catch-up of a log waits for little more than that.
	maxBackgroundCount, maxFetchCount = 2, 8
	// A replica that has not answered maxMissCount requests within fetchTimeout each counts as silent, for retryDelay.
	fetchTimeout, maxMissCount = 500 * time.Millisecond, 4
	retryDelay                 = 3 * time.Second
	maxBlockedCount            = 4
	// requestDuration is how long the offset of a stream has priority. The stream repeats it sooner.
	requestDuration = time.Second
)

// copier is the state of a node's copies.
type copier struct {
	lastRound uint64
	// nextIndex is that of the log whose turn it is.
	nextIndex   int
	silentUntil map[topology.NodeID]time.Duration
	// replies holds those that are being sent, so that a repeated request does not take the budget again.
	replies []pendingReply
}

type pendingReply struct {
	node     topology.NodeID
	round    uint64
	transfer *link.Transfer
}

// copyState is that of one log.
type copyState struct {
	// fetch is nil unless a request is in flight.
	fetch *fetch
	// source has sent the last data, and so is asked first.
	source topology.NodeID
	// What is missing before blockedEnd may be on a silent replica. It is fetched again at retryAt.
	// blockedEnd last rose at blockedAt.
	blockedEnd         uint64
	retryAt, blockedAt time.Duration
	// blockedCount doubles that delay, since a replica that is changing its epoch answers soon.
	blockedCount int
	// A stream waits for requestedOffset until requestedUntil.
	requestedOffset uint64
	requestedUntil  time.Duration
}

// fetch asks the other replicas in turn for one offset.
type fetch struct {
	request wire.RetainedFetch
	// nodes lists those that have not answered. The first has been asked.
	nodes []topology.NodeID
	// formerNodes are the last of nodes. The requests to them have header.
	formerNodes []topology.NodeID
	header      *stored.Header
	missCount   int
	deadline    time.Duration
	// nextHeld is the lowest offset above the requested one that a replica has, and floor their highest floor.
	nextHeld, floor uint64
	hasSilentNode   bool
}

// IsIncomplete reports that the replica of tile lacks bytes that another may have.
func (s *Store) IsIncomplete(tile cell.TileID, logStart uint64) bool {
	l := s.logsByTile[tile]
	return l != nil && l.isActive && !l.isComplete(logStart)
}

// IsCopying reports that the replica of tile lacks bytes that a replica in reach may have.
func (s *Store) IsCopying(tile cell.TileID, logStart uint64) bool {
	l := s.logsByTile[tile]
	return l != nil && l.isActive && l.findMissing(l.blockedEnd, logStart) != stored.Span{}
}

func (s *Store) requestCopy(l *retainedLog, offset uint64) {
	l.requestedOffset, l.requestedUntil = offset, s.Clock.Now+requestDuration
	if l.fetch == nil && s.countFetches() < maxFetchCount {
		s.beginFetch(l)
	}
}

func (s *Store) countFetches() (count int) {
	for _, l := range s.logs {
		if l.fetch != nil {
			count++
		}
	}
	return count
}

// advanceCopies repeats the requests that have timed out, and begins further ones.
func (s *Store) advanceCopies() {
	for _, l := range s.logs {
		if l.fetch != nil && s.Clock.Now >= l.fetch.deadline {
			s.handleTimeout(l)
		}
	}
	s.beginBackgroundFetches()
}

func (s *Store) beginBackgroundFetches() {
	fetchCount := s.countFetches()
	for visitedCount := 0; visitedCount < len(s.logs) && fetchCount < maxBackgroundCount; visitedCount++ {
		s.nextIndex = (s.nextIndex + 1) % len(s.logs)
		l := s.logs[s.nextIndex]
		if l.fetch == nil && s.beginFetch(l) {
			fetchCount++
		}
	}
}

// chooseRequest returns the next bytes that the log needs, or a request with an empty span.
func (s *Store) chooseRequest(l *retainedLog, logStart uint64) wire.RetainedFetch {
	if l.incoming != nil {
		return wire.RetainedFetch{IsContinuation: true, Missing: l.incoming.Span, Offset: l.incoming.getDataEnd()}
	}
	from, now := uint64(0), s.Clock.Now
	if now < l.retryAt {
		from = l.blockedEnd
	}
	// Reading ahead of a stream keeps it from waiting again at each segment.
	missing := l.findMissing(max(from, l.requestedOffset), logStart)
	if now < l.requestedUntil && missing != (stored.Span{}) {
		from = max(from, l.requestedOffset)
	} else {
		missing = l.findMissing(from, logStart)
	}
	return wire.RetainedFetch{Missing: missing, Offset: max(missing.Start, from)}
}

// beginFetch reports whether a request has been sent.
func (s *Store) beginFetch(l *retainedLog) bool {
	replica, isCurrent := s.Replicas.DescribeReplica(l.tile)
	if !l.isActive || !isCurrent || s.Disk.IsStalled() || s.Disk.IsFull() {
		return false
	}
	request := s.chooseRequest(l, replica.Start)
	if request.Missing == (stored.Span{}) {
		if s.Clock.Now >= l.retryAt {
			l.blockedEnd = 0
		}
		return false
	}
	request.Tile, request.Lineage = l.tile, replica.Lineage
	l.fetch = &fetch{request: request, nodes: s.Replicas.ListOtherReplicas(l.tile), nextHeld: request.Missing.End}
	if index := slices.Index(l.fetch.nodes, l.source); index > 0 {
		l.fetch.nodes[0], l.fetch.nodes[index] = l.source, l.fetch.nodes[0]
	}
	l.fetch.formerNodes, l.fetch.header = s.Replicas.ListFormerReplicas(l.tile)
	l.fetch.nodes = append(l.fetch.nodes, l.fetch.formerNodes...)
	s.askNextNode(l)
	return l.fetch != nil
}

func (s *Store) skipSilentNodes(f *fetch) {
	for len(f.nodes) > 0 && s.Clock.Now < s.silentUntil[f.nodes[0]] {
		f.nodes, f.hasSilentNode = f.nodes[1:], true
	}
}

func (s *Store) askNextNode(l *retainedLog) {
	f := l.fetch
	if s.skipSilentNodes(f); len(f.nodes) == 0 {
		s.failFetch(l)
		return
	}
	s.lastRound++
	f.request.Round, f.missCount = s.lastRound, 0
	if slices.Contains(f.formerNodes, f.nodes[0]) {
		f.request.Header = f.header
	}
	s.sendRequest(f)
}

func (s *Store) sendRequest(f *fetch) {
	f.deadline = s.Clock.Now + fetchTimeout
	s.Link.Send(s.Link.GetPeer(f.nodes[0]), wire.ClassCommit, f.request.Append(nil))
}

func (s *Store) handleTimeout(l *retainedLog) {
	f := l.fetch
	f.missCount++
	if f.missCount < maxMissCount {
		s.sendRequest(f)
		return
	}
	s.markSilent(f.nodes[0])
	s.askNextNode(l)
}

func (s *Store) markSilent(node topology.NodeID) {
	if s.silentUntil == nil {
		s.silentUntil = map[topology.NodeID]time.Duration{}
	}
	s.silentUntil[node] = s.Clock.Now + retryDelay
}

// failFetch follows the last node that lacks the offset (invariant 3).
func (s *Store) failFetch(l *retainedLog) {
	f := l.fetch
	l.fetch, l.incoming = nil, nil
	switch {
	case !f.hasSilentNode:
		s.raiseFloor(l, f.nextHeld)
	case f.floor > f.request.Offset:
		s.raiseFloor(l, min(f.floor, f.nextHeld))
	case f.nextHeld <= l.blockedEnd && s.Clock.Now-l.blockedAt >= s.Duration:
		s.raiseFloor(l, f.nextHeld)
	default:
		if f.nextHeld > l.blockedEnd {
			l.blockedAt = s.Clock.Now
		}
		l.blockedEnd, l.retryAt = max(l.blockedEnd, f.nextHeld), s.Clock.Now+min(checkInterval<<l.blockedCount, retryDelay)
		l.blockedCount = min(l.blockedCount+1, maxBlockedCount)
	}
}

// HandleReply handles a wire.RetainedReply.
func (s *Store) HandleReply(message link.Message) error {
	var reply wire.RetainedReply
	if err := reply.Decode(message.Body); err != nil {
		return err
	}
	delete(s.silentUntil, message.Peer.ID)
	if index := slices.IndexFunc(s.remoteReads, func(r *remoteRead) bool { return r.awaits(message.Peer.ID, reply.Round) }); index >= 0 {
		return s.handleRemoteReply(s.remoteReads[index], &reply)
	}
	l := s.logsByTile[reply.Tile]
	if l == nil || l.fetch == nil || l.fetch.request.Round != reply.Round || l.fetch.nodes[0] != message.Peer.ID {
		return nil
	}
	f := l.fetch
	switch {
	case reply.IsUnavailable:
		f.nodes, f.hasSilentNode = f.nodes[1:], true
		s.askNextNode(l)
	case !isWithinRequest(&reply, &f.request):
		return codec.ErrMalformed
	case len(reply.Data) == 0:
		f.nodes, f.nextHeld, f.floor = f.nodes[1:], min(f.nextHeld, reply.Segment.Start), max(f.floor, reply.Floor)
		s.askNextNode(l)
	default:
		l.fetch, l.source = nil, message.Peer.ID
		s.storeReply(l, &reply, &f.request)
	}
	if l.fetch == nil && s.Clock.Now < l.requestedUntil {
		s.beginFetch(l)
	}
	s.beginBackgroundFetches()
	return nil
}

// getDataStart returns the offset of the data that answers request from the segment.
func getDataStart(request *wire.RetainedFetch, segment stored.Span) uint64 {
	if request.IsContinuation {
		return request.Offset
	}
	return segment.Start
}

func isWithinRequest(reply *wire.RetainedReply, request *wire.RetainedFetch) bool {
	span := reply.Segment
	if span.Start < request.Missing.Start || span.End > request.Missing.End || span.End <= request.Offset {
		return false
	}
	if len(reply.Data) == 0 {
		return span.Start > request.Offset
	}
	return span.Start <= request.Offset && uint64(len(reply.Data)) <= span.End-getDataStart(request, span)
}

func (s *Store) storeReply(l *retainedLog, reply *wire.RetainedReply, request *wire.RetainedFetch) {
	entry := stored.Entry{Type: stored.EntryRetainData, Tile: l.tile, Span: reply.Segment, Data: reply.Data}
	entry.Offset = getDataStart(request, reply.Segment)
	if request.IsContinuation {
		entry.Span = request.Missing
	}
	if request.Offset < l.blockedEnd {
		l.blockedEnd, l.blockedCount = 0, 0
	}
	if entry.Span.End > l.floor {
		s.write(entry, s.Clock.Now-reply.Age)
		s.ApplyLimits()
	}
}

// HandleFetch handles a wire.RetainedFetch.
func (s *Store) HandleFetch(message link.Message) error {
	var request wire.RetainedFetch
	if err := request.Decode(message.Body); err != nil {
		return err
	}
	s.replies = slices.DeleteFunc(s.replies, func(r pendingReply) bool { return !r.transfer.IsActive() })
	if slices.ContainsFunc(s.replies, func(r pendingReply) bool { return r.node == message.Peer.ID && r.round == request.Round }) {
		return nil
	}
	reply := s.makeReply(&request)
	if len(reply.Data) == 0 {
		s.Link.Send(message.Peer, wire.ClassCommit, reply.Append(nil))
		return nil
	}
	s.replies = append(s.replies, pendingReply{message.Peer.ID, request.Round, s.Link.SendRetainedLog(message.Peer, reply.Append(nil))})
	return nil
}

func (s *Store) makeReply(request *wire.RetainedFetch) *wire.RetainedReply {
	missing, maxBytes := request.Missing, s.Link.GetCatchUpSize()
	reply := &wire.RetainedReply{Tile: request.Tile, Round: request.Round}
	replica, isAvailable := s.describeSource(request)
	if !isAvailable {
		reply.IsUnavailable = true
		return reply
	}
	// The log serves as the last segment. A part of the missing bytes would not end at a reset of the compression.
	found, isLog := &segment{Span: stored.Span{Start: missing.End, End: missing.End}, trimmedAt: s.Clock.Now}, true
	if replica.CommitEnd >= missing.End {
		found.Start = min(replica.Start, missing.End)
	}
	if l := s.logsByTile[request.Tile]; l != nil && l.floor <= replica.CommitEnd {
		reply.Floor = l.floor
		index := l.search(request.Offset)
		if index < len(l.segments) && l.segments[index].Start < missing.End && l.segments[index].End <= replica.CommitEnd {
			found, isLog = l.segments[index], false
			if index == 0 && found.Start <= request.Offset {
				s.postponeDrops(l)
			}
		}
	}
	reply.Segment = stored.Span{Start: max(found.Start, missing.Start), End: min(found.End, missing.End)}
	if reply.Segment.Start > request.Offset {
		return reply
	}
	start := getDataStart(request, reply.Segment)
	if isLog {
		found.chunks = s.Replicas.ShareLog(request.Tile, stored.Span{Start: start, End: min(missing.End, start+uint64(maxBytes))})
	}
	reply.Age, reply.Data = max(s.Clock.Now-found.trimmedAt, 0), found.read(nil, start, missing.End, maxBytes)
	return reply
}

// describeSource returns the replica that answers request, and reports whether it can tell which of the missing bytes it will have.
func (s *Store) describeSource(request *wire.RetainedFetch) (Replica, bool) {
	if request.Header != nil {
		return s.Replicas.DescribeFormerReplica(request.Tile, request.Header), true
	}
	replica, isCurrent := s.Replicas.DescribeReplica(request.Tile)
	// A replica that lags behind the other's trim may still get the bytes.
	return replica, isCurrent && replica.Lineage == request.Lineage && replica.CommitEnd >= request.Missing.End
}
