package retention

import (
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/groupcommit"
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/memory"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// checkInterval is how often a node that retains anything applies its limits and looks for missing segments.
const checkInterval = 250 * time.Millisecond

// The reasons for which a Store does not have bytes.
var (
	ErrTrimmed = errors.New("the changes are no longer retained")
	// ErrOutOfReach is an ErrTrimmed that may pass.
	ErrOutOfReach = fmt.Errorf("%w, except perhaps by a replica that does not answer", ErrTrimmed)
	ErrCopying    = errors.New("the changes are being copied from another replica")
)

// Replica describes the node's replica of a tile.
type Replica struct {
	// Lineage is equal for two replicas only if they follow the same epoch of the same history.
	Lineage uint64
	// The log begins at Start, and is committed up to CommitEnd.
	Start, CommitEnd uint64
}

// Replicas is the node's logs, as a Store sees them.
type Replicas interface {
	GetClusterVersion() version.Cluster
	// DescribeReplica reports false unless the replica of tile holds an epoch that has committed.
	DescribeReplica(tile cell.TileID) (Replica, bool)
	// ListOtherReplicas returns the nodes that may hold a replica of tile, other than those that are declared lost.
	ListOtherReplicas(tile cell.TileID) []topology.NodeID
	// ListAbsentReplicas returns those that do not follow the log now, or nil unless the node owns tile.
	ListAbsentReplicas(tile cell.TileID) []topology.NodeID
	// ListFormerReplicas returns the other nodes that may still hold segments of tile, and the header to send them.
	ListFormerReplicas(tile cell.TileID) ([]topology.NodeID, *stored.Header)
	// DescribeFormerReplica has no Lineage. Its CommitEnd is that of the prefix which the replica of tile shares with a log of header.
	DescribeFormerReplica(tile cell.TileID, header *stored.Header) Replica
	// ShareLog returns the committed bytes span of the replica, without a copy.
	ShareLog(tile cell.TileID, span stored.Span) []Chunk
}

// Options holds what a Store works with.
type Options struct {
	Replicas Replicas
	Clock    *timer.Clock
	Link     *link.Link
	Disk     *groupcommit.Writer
	Memory   *memory.Ledger
	Logger   *slog.Logger
	// Duration is how long a segment is kept. MaxBytes limits the memory of all segments; 0 selects the default of limits.go.
	Duration time.Duration
	MaxBytes int64
}

// Statistics describes a Store.
type Statistics struct {
	// RetainedBytes is the memory of the segments. EvictedBytes counts those that were dropped before Options.Duration had passed.
	RetainedBytes, EvictedBytes uint64
}

// Store holds the retained logs of one node. While it has none, it has no timer and writes nothing.
type Store struct {
	Options
	// logs is in order of creation, which keeps the node deterministic.
	logs       []*retainedLog
	logsByTile map[cell.TileID]*retainedLog
	checkTimer timer.Timer
	limits
	copier
	remoteReads []*remoteRead
	// remoteWindowBytes limits what those request together.
	remoteWindowBytes int
}

// NewStore returns an empty store, which waits for Replay and Start.
func NewStore(options Options) *Store {
	s := &Store{Options: options, logsByTile: map[cell.TileID]*retainedLog{}, remoteWindowBytes: minRemoteWindowBytes}
	s.Clock.Init(&s.checkTimer, s.check)
	return s
}

func (s *Store) getLog(tile cell.TileID) *retainedLog {
	l := s.logsByTile[tile]
	if l == nil {
		l = &retainedLog{tile: tile}
		s.logs, s.logsByTile[tile] = append(s.logs, l), l
	}
	return l
}

// Replay performs one of the entries of this package. logSpan is that of the tile's replica.
func (s *Store) Replay(entry *stored.Entry, logSpan stored.Span) error {
	span := entry.Span
	isValid := true
	switch entry.Type {
	case stored.EntryRetainTrimmed:
		isValid = logSpan.Start <= span.Start && span.Start < span.End && span.End <= logSpan.End
	case stored.EntryRetainData:
		isValid = len(entry.Data) > 0 && span.Start <= entry.Offset && entry.Offset <= span.End && uint64(len(entry.Data)) <= span.End-entry.Offset
	}
	if !isValid {
		return fmt.Errorf("entry type %d with the span [%d, %d) and offset %d does not fit the log [%d, %d) of tile %x: %w",
			entry.Type, span.Start, span.End, entry.Offset, logSpan.Start, logSpan.End, entry.Tile, codec.ErrMalformed)
	}
	s.apply(entry, 0)
	if entry.Type == stored.EntryRetainOnly {
		s.getLog(entry.Tile).expiredEnd = entry.Offset
	}
	return nil
}

func (s *Store) apply(entry *stored.Entry, trimmedAt time.Duration) {
	switch l := s.getLog(entry.Tile); entry.Type {
	case stored.EntryRetainTrimmed:
		l.addSegment(&segment{Span: entry.Span, trimmedAt: trimmedAt, chunks: s.Replicas.ShareLog(entry.Tile, entry.Span)})
	case stored.EntryRetainData:
		l.addData(entry, trimmedAt)
	case stored.EntryRetainOnly:
		l.retainOnly(entry.Span)
	}
}

func (s *Store) write(entry stored.Entry, trimmedAt time.Duration) {
	s.apply(&entry, trimmedAt)
	s.Disk.Append(&entry)
}

// writeRetainOnly drops the segments outside span.
func (s *Store) writeRetainOnly(l *retainedLog, span stored.Span) {
	s.write(stored.Entry{Type: stored.EntryRetainOnly, Tile: l.tile, Span: span, Offset: s.getStoredExpiredEnd(l)}, 0)
}

func (s *Store) getStoredExpiredEnd(l *retainedLog) uint64 {
	if l.expiredEnd == 0 || !s.Replicas.GetClusterVersion().Supports(version.ExpiredOffsets) {
		return 0
	}
	return l.expiredEnd
}

// Start begins the Duration of the replayed segments again, since no clock says for how long the node was down. Their times
// differ a little, so that all tiles lose their oldest ones first.
func (s *Store) Start() {
	for _, l := range s.logs {
		l.incoming = nil
		for index, replayed := range l.segments {
			replayed.trimmedAt = s.Clock.Now + checkInterval*time.Duration(index)/time.Duration(len(l.segments))
		}
		s.checkTimer.SetAfter(checkInterval)
	}
}

// SetActive records whether the owner of tile asks for retention. Only an active replica copies what it lacks.
func (s *Store) SetActive(tile cell.TileID, isActive bool) {
	if isActive || s.logsByTile[tile] != nil {
		s.getLog(tile).isActive = isActive
		s.checkTimer.SetNoLaterThan(s.Clock.Now + checkInterval)
	}
}

// HandleTrim precedes the removal of span from the replica of tile.
func (s *Store) HandleTrim(tile cell.TileID, span stored.Span) {
	switch l := s.logsByTile[tile]; {
	case l == nil || span.Start == span.End:
	case l.isActive:
		s.write(stored.Entry{Type: stored.EntryRetainTrimmed, Tile: tile, Span: span}, s.Clock.Now)
	default:
		s.expireBefore(l, span.End)
	}
}

// HandleReplacement precedes the replacement of the replica of tile by another log. The segments are valid up to keptEnd.
func (s *Store) HandleReplacement(tile cell.TileID, keptEnd uint64) {
	l := s.logsByTile[tile]
	if l == nil {
		return
	}
	// A floor above keptEnd may be of another history.
	kept := stored.Span{End: keptEnd}
	if l.floor <= keptEnd {
		kept.Start = l.floor
	}
	l.copyState, l.expiredEnd, l.markedFloor = copyState{}, min(l.expiredEnd, kept.Start), 0
	s.writeRetainOnly(l, kept)
}

// RaiseFloor gives up the bytes of tile before floor, at which the compression was reset.
func (s *Store) RaiseFloor(tile cell.TileID, floor uint64) {
	if l := s.logsByTile[tile]; l != nil {
		s.expireBefore(l, floor)
	}
}

// expireBefore gives up bytes that no other replica has to retain either.
func (s *Store) expireBefore(l *retainedLog, floor uint64) {
	l.expiredEnd = max(l.expiredEnd, floor)
	s.raiseFloor(l, floor)
}

func (s *Store) raiseFloor(l *retainedLog, floor uint64) {
	if floor > l.floor {
		s.writeRetainOnly(l, stored.Span{Start: floor, End: math.MaxUint64})
	}
}

// Read returns up to maxBytes from offset on, which precedes the log of an active replica. After ErrCopying, call it again soon.
// refusesGaps is that of OldestSearch.
func (s *Store) Read(tile cell.TileID, offset uint64, maxBytes int, refusesGaps bool) ([]byte, error) {
	l := s.logsByTile[tile]
	if l == nil {
		return nil, ErrTrimmed
	}
	if offset < l.floor {
		return s.readRemotely(l, offset, maxBytes, refusesGaps)
	}
	if found := l.findSegment(offset); found != nil {
		return found.read(nil, offset, found.End, maxBytes), nil
	}
	s.requestCopy(l, offset)
	return nil, ErrCopying
}

// FindOldest returns the offset at which a stream without a cursor begins, or ErrCopying or ErrOutOfReach.
func (s *Store) FindOldest(tile cell.TileID, logStart uint64, search *OldestSearch) (uint64, error) {
	l := s.logsByTile[tile]
	if l == nil {
		return logStart, nil
	}
	end := min(l.floor, logStart)
	if err := s.searchRemotely(l, end, search); err != nil {
		return 0, err
	}
	if search.Offset < end {
		return search.Offset, nil
	}
	oldest := min(max(l.floor, l.blockedEnd), logStart)
	if oldest > end {
		if s.decideWait(l, search.RefusesGaps) {
			return 0, ErrOutOfReach
		}
		search.HasSkippedReplica = true
	}
	if oldest < logStart && l.findSegment(oldest) == nil {
		s.requestCopy(l, oldest)
		return 0, ErrCopying
	}
	s.postponeDrops(l)
	return oldest, nil
}

func (s *Store) check() {
	s.dropExpiredSegments()
	s.dropAbandonedReads()
	s.ApplyLimits()
	s.recoverEvictedSegments()
	for _, l := range s.logs {
		s.advanceExpiredEnd(l)
		s.updateAbsences(l)
	}
	s.logs = slices.DeleteFunc(s.logs, func(l *retainedLog) bool {
		isUnused := !l.isActive && len(l.segments) == 0
		if isUnused {
			delete(s.logsByTile, l.tile)
		}
		return isUnused
	})
	s.advanceCopies()
	if len(s.logs) > 0 {
		s.checkTimer.SetAfter(checkInterval)
	}
}

// CountBytes returns the memory of the segments, which is about their size in a checkpoint.
func (s *Store) CountBytes() (total int64) {
	for _, l := range s.logs {
		total += l.countBytes()
	}
	return total
}

// GetStatistics takes time in proportion to the number of retained logs.
func (s *Store) GetStatistics() Statistics {
	return Statistics{RetainedBytes: uint64(s.CountBytes()), EvictedBytes: s.evictedBytes}
}

// Capture returns entries that recreate the present segments. Any goroutine may iterate over them later.
func (s *Store) Capture() iter.Seq[*stored.Entry] {
	var clones []retainedLog
	for _, l := range s.logs {
		segments := slices.Clone(l.segments)
		// The entries after the checkpoint continue this one.
		if l.incoming != nil {
			received := *l.incoming
			segments = append(segments, &received)
		}
		clones = append(clones, retainedLog{tile: l.tile, floor: l.floor, expiredEnd: s.getStoredExpiredEnd(l), segments: segments})
	}
	bufferBytes := min(entryDataBytes, s.CountBytes())
	return func(yield func(*stored.Entry) bool) {
		buffer := make([]byte, 0, bufferBytes)
		for index := range clones {
			if !clones[index].visitEntries(buffer, yield) {
				return
			}
		}
	}
}
