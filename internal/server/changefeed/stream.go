package changefeed

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/changes"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
)

const (
	// reviewInterval is how often a Stream follows the changes of owners, and subscribes the tiles whose delay has ended.
	reviewInterval    = 25 * time.Millisecond
	heartbeatInterval = 900 * time.Millisecond
	// A tile's delay after a failure doubles up to maxRetryDelay. The news of another owner ends it.
	maxRetryDelay = time.Second
	// maxSearchCount limits the tiles whose replicas one review asks for their owner, since those calls share a limit with writes.
	maxSearchCount = 16
	// A response takes the parts that are ready until it has responseBytes.
	responseBytes = 256 << 10
	// maxOutdatedDuration is how long this node may lack a topology that the node of a feed has. A revision spreads in milliseconds.
	maxOutdatedDuration = 3 * time.Second
)

// Config holds what a Stream uses of its call and its node.
type Config struct {
	Request *sheafv1.StreamChangesRequest
	Owners  *owners.Table
	// IsInScope reports whether the caller's token applies to a tile. AuthorizeTiles refuses tiles unless it does, and makes the
	// call end if it stops to, until ReleaseTile.
	IsInScope      func(*topology.Route) bool
	AuthorizeTiles func(names []string) error
	ReleaseTile    func(name string)
	// HasLabelScope reports that a tile enters the token's scope by gaining a label.
	HasLabelScope bool
	// GetClusterState returns a state that is no older than the topology of Owners.
	GetClusterState func(context.Context) (*clusterstate.State, error)
	// ConfirmNotFound returns nil if local, which lacks a tile or its label, is the cluster's topology, and otherwise a transient error.
	ConfirmNotFound func(ctx context.Context, local *topology.Local, tile string, notFound error) error
	// Reserve counts memory until the call ends, and ReserveFeed that of one more feed.
	Reserve     func(byteCount int) error
	ReserveFeed func() error
	RunFeed     FeedFunction
	// SearchOwner follows a failure at a tile's owner. It must not block.
	SearchOwner func(*owners.Tile)
	// Send takes a sheaf.v1.StreamChangesResponse in the wire format, and does not retain it.
	Send func(response []byte) error
	// SendsWholeChanges lets a response exceed 4 MiB; see split.go.
	SendsWholeChanges bool
}

// Stream is one call of StreamChanges.
type Stream struct {
	Config
	tiles map[string]*streamTile
	// waiting holds the tiles without a subscription, and subscribed the others by its ID.
	waiting                       map[*streamTile]struct{}
	subscribed                    map[uint64]*streamTile
	lastID                        uint64
	behindCount, unreachableCount int
	// documentRevision and changeCount are those of Owners at the last review. A restore replaces every tile within one generation.
	documentRevision, changeCount uint64
	// coveredRevision is that of the cursors that the client is sent. It follows documentRevision while unbegunTiles is empty.
	coveredRevision uint64
	// scopeCursorRevision is that of the last cursor of noTileName.
	scopeCursorRevision uint64
	// hasReportedRemoval is set once the consumer has been told to drop a cursor.
	hasReportedRemoval bool
	// unbegunTiles holds the tiles that may have entered the call since coveredRevision, and have had no cursor yet.
	unbegunTiles map[*streamTile]struct{}
	// namedTiles is Request.Tiles without repetitions.
	namedTiles []string
	// feedRevision is the highest document revision of the feeds' nodes. outdatedAt is when it last rose above documentRevision.
	feedRevision uint64
	outdatedAt   time.Time
	// confirmedAt is when ConfirmNotFound last ran for a call without tiles.
	confirmedAt time.Time
	// confirmation is nil unless the call waits for confirmTopology, which began at unconfirmedSince.
	confirmation     chan struct{}
	unconfirmedSince time.Time
	// hasCaughtUp reports that a response has had no behind tile.
	hasCaughtUp bool

	feeds             map[topology.NodeID]*feed
	reservedFeedCount int
	events            chan feedEvent
	goroutines        sync.WaitGroup
	// output holds the parts of the next response.
	output []byte
	// sentSignals holds the feedEvent.sent of those parts.
	sentSignals []chan struct{}
	sentAt      time.Time
	// start is nil unless the responses wait for the first cursors of from_now.
	start *pendingStart
}

type streamTile struct {
	entry *owners.Tile
	// cursor is that of the last part in a response. Until the first, it is the request's, or nil.
	cursor        []byte
	hasSentCursor bool
	// isFromNow is set only while the tile has no cursor and the Stream has a start.
	isFromNow bool
	// needsBeginning makes GAP_BEFORE_START count as GAP_TRIMMED, since the consumer was promised changes that may be in that gap.
	needsBeginning bool
	// trimmedOffset and labelRevision are those of changes.Start.
	trimmedOffset, labelRevision uint64
	// gap is for the next part.
	gap                       sheafv1.Gap
	isCaughtUp, isUnreachable bool
	// feed is nil while the tile waits.
	feed           *feed
	subscriptionID uint64
	// view is that by which the last subscription was made. It is repeated at retryAt.
	view        *owners.View
	retryAt     time.Time
	retryDelay  time.Duration
	needsSearch bool
}

func newError(code connect.Code, format string, arguments ...any) error {
	return &node.Error{Code: node.Code(code), IsRefused: true, Message: fmt.Sprintf(format, arguments...)}
}

// Run serves the call until it fails or ctx ends.
func Run(ctx context.Context, config Config) error {
	s := &Stream{
		Config: config, tiles: map[string]*streamTile{}, waiting: map[*streamTile]struct{}{}, subscribed: map[uint64]*streamTile{},
		feeds: map[topology.NodeID]*feed{}, events: make(chan feedEvent), unbegunTiles: map[*streamTile]struct{}{},
	}
	ctx, cancel := context.WithCancel(ctx)
	defer s.goroutines.Wait()
	defer cancel()
	err := s.selectTiles(ctx)
	if err == nil {
		s.beginStart()
		s.confirmTopology(ctx)
		err = s.review(ctx)
	}
	ticker := time.NewTicker(reviewInterval)
	defer ticker.Stop()
	for err == nil {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case event := <-s.events:
			err = s.handleEvents(event)
		case <-ticker.C:
			err = s.review(ctx)
		case <-s.confirmation:
			err = s.endConfirmation(ctx)
		}
		if s.start != nil && ctx.Err() == nil {
			err = cmp.Or(err, s.advanceStart())
		}
		if s.start == nil && ctx.Err() == nil && (len(s.output) > 0 || err == nil && time.Since(s.sentAt) >= heartbeatInterval) {
			err = cmp.Or(s.sendResponse(), err)
		}
		for _, sent := range s.sentSignals {
			close(sent)
		}
		s.sentSignals = nil
	}
	return err
}

func (s *Stream) sendResponse() error {
	behindCount, unreachableCount := s.behindCount, s.unreachableCount
	if !s.hasCaughtUp && (s.confirmation != nil || s.mayLackTiles()) {
		behindCount = max(behindCount, 1)
	}
	if s.confirmation != nil && time.Since(s.unconfirmedSince) > maxOutdatedDuration {
		unreachableCount = max(unreachableCount, 1) // The clients then try another node.
	}
	s.hasCaughtUp = s.hasCaughtUp || behindCount == 0
	err := s.Send(codec.AppendTileCounts(s.output, len(s.tiles), behindCount, unreachableCount))
	s.output, s.sentAt = s.output[:0], time.Now()
	if cap(s.output) > 4*responseBytes {
		s.output = nil
	}
	return err
}

// handleEvents also handles the further events that are ready.
func (s *Stream) handleEvents(event feedEvent) error {
	for {
		if event.response == nil {
			s.handleFeedEnd(event.feed)
		}
		if event.sent != nil {
			s.sentSignals = append(s.sentSignals, event.sent)
		}
		s.recordFeedRevision(event.response.GetDocumentRevision())
		for _, part := range event.response.GetParts() {
			if err := s.handlePart(event.feed, part); err != nil {
				return err
			}
		}
		if len(s.output) >= responseBytes {
			return nil
		}
		select {
		case event = <-s.events:
		default:
			return nil
		}
	}
}

func (s *Stream) handleFeedEnd(ended *feed) {
	s.closeFeed(ended)
	for _, t := range s.subscribed {
		if t.feed == ended {
			s.retryLater(t)
		}
	}
}

func (s *Stream) handlePart(source *feed, part *sheafv1.ForwardedChanges) error {
	t := s.subscribed[part.SubscriptionId]
	if t == nil || t.feed != source {
		return nil
	}
	if part.Failure != nil {
		return s.handleFailure(t, part)
	}
	if s.isPausedByStart(t) {
		s.unsubscribe(t)
		return nil
	}
	if part.Gap == sheafv1.Gap_GAP_BEFORE_START && t.needsBeginning {
		part.Gap = sheafv1.Gap_GAP_TRIMMED
	}
	if part.Gap == sheafv1.Gap_GAP_TRIMMED && !s.Request.AllowGaps {
		return newError(connect.CodeOutOfRange, "tile %q has no cursor, may have been added or labelled after the stream began, and no longer "+
			"retains all changes since; to go on without them, set allowGaps until the tile has a cursor", t.entry.Name)
	}
	// The part counts as sent, because a failed Send ends the call.
	part.Gap, part.CaughtUp = cmp.Or(t.gap, part.Gap), part.CaughtUp && !t.isCaughtUp
	_, wasUnbegun := s.unbegunTiles[t]
	delete(s.unbegunTiles, t)
	part.Cursor = s.addCoveredRevision(part.Cursor)
	if err := s.appendPart(t, part); err != nil {
		return err
	}
	s.endFromNow(t)
	t.cursor, t.hasSentCursor, t.gap, t.retryDelay = part.Cursor, true, sheafv1.Gap_GAP_UNSPECIFIED, 0
	s.setUnreachable(t, false)
	if part.CaughtUp {
		s.setCaughtUp(t)
	}
	if wasUnbegun && len(s.unbegunTiles) == 0 {
		return s.renewCursors()
	}
	return nil
}

func (s *Stream) handleFailure(t *streamTile, part *sheafv1.ForwardedChanges) error {
	failure, name := part.Failure, t.entry.Name
	switch {
	case failure.Code == connect.CodeInternal.String():
		return newError(connect.CodeInternal, "%s", failure.Message)
	case part.Gap == sheafv1.Gap_GAP_UNSPECIFIED:
		s.Owners.LearnAddress(t.entry, failure.OwnerAddress, failure.OwnerEpoch)
		s.retryLater(t)
	case failure.Code == outOfReachCode.String():
		s.retryLater(t)
	case t.cursor == nil:
		// The oldest changes were dropped before they were read.
		s.unsubscribe(t)
	case s.Request.AllowGaps:
		var trimmed changes.Cursor
		if part.Gap == sheafv1.Gap_GAP_TRIMMED {
			ownerCursor, _ := splitCursor(t.cursor)
			trimmed, _ = changes.ParseCursor(ownerCursor) // The owner has parsed it.
		}
		t.cursor, t.trimmedOffset, t.gap = nil, trimmed.Offset, part.Gap
		s.unsubscribe(t)
	case part.Gap == sheafv1.Gap_GAP_TRIMMED:
		return newError(connect.CodeOutOfRange, "tile %q: the changes after the cursor are no longer retained; "+
			"go on without that cursor, or set allowGaps", name)
	default:
		return newError(connect.CodeFailedPrecondition, "tile %q: %s; go on without that cursor, or set allowGaps", name, failure.Message)
	}
	return nil
}

func (s *Stream) setCaughtUp(t *streamTile) {
	if !t.isCaughtUp {
		t.isCaughtUp = true
		s.behindCount--
	}
}

func (s *Stream) setUnreachable(t *streamTile, isUnreachable bool) {
	if t.isUnreachable {
		s.unreachableCount--
	}
	if isUnreachable {
		s.unreachableCount++
	}
	t.isUnreachable = isUnreachable
}

func (s *Stream) retryLater(t *streamTile) {
	s.unsubscribe(t)
	s.setUnreachable(t, true)
	t.retryDelay = min(max(2*t.retryDelay, reviewInterval), maxRetryDelay)
	t.retryAt, t.needsSearch = time.Now().Add(t.retryDelay), true
}

func (s *Stream) unsubscribe(t *streamTile) {
	if t.feed == nil {
		return
	}
	t.feed.unsent[t.entry.Name] = nil
	t.feed.tileCount--
	delete(s.subscribed, t.subscriptionID)
	t.feed, s.waiting[t] = nil, struct{}{}
}

func (s *Stream) review(ctx context.Context) error {
	if changeCount := s.Owners.ChangeCount(); changeCount != s.changeCount {
		s.changeCount = changeCount
		if err := s.followTopology(ctx); err != nil {
			return err
		}
		s.leaveFormerOwners()
	}
	if err := s.checkTopologyIsCurrent(ctx); err != nil {
		return err
	}
	s.renewScopeCursor()
	now, searchCount := time.Now(), 0
	for t := range s.waiting {
		view := t.entry.View.Load()
		if view == t.view && t.needsSearch && searchCount < maxSearchCount {
			s.SearchOwner(t.entry)
			t.needsSearch, searchCount = false, searchCount+1
		}
		if view == t.view && now.Before(t.retryAt) || s.isPausedByStart(t) {
			continue
		}
		if err := s.subscribe(ctx, t, view); err != nil {
			return err
		}
	}
	for _, open := range s.feeds {
		if open.tileCount == 0 {
			s.closeFeed(open)
		} else {
			open.sendRequests()
		}
	}
	return nil
}

// leaveFormerOwners does not wait until a deposed or frozen owner is found silent.
func (s *Stream) leaveFormerOwners() {
	for _, t := range s.subscribed {
		if owner := t.entry.View.Load().Node; owner != nil && owner.ID != t.feed.node.ID {
			s.unsubscribe(t)
		}
	}
}

func (s *Stream) subscribe(ctx context.Context, t *streamTile, view *owners.View) error {
	target, err := s.getFeed(ctx, s.Owners.SelectTarget(t.entry, view))
	if err != nil {
		return err
	}
	s.lastID++
	t.feed, t.subscriptionID, t.view = target, s.lastID, view
	s.subscribed[s.lastID] = t
	delete(s.waiting, t)
	target.tileCount++
	ownerCursor, _ := splitCursor(t.cursor)
	target.unsent[t.entry.Name] = &sheafv1.ChangeSubscription{
		Id: s.lastID, TileId: uint64(t.entry.Route.Load().ID), Cursor: ownerCursor, FromNow: t.isFromNow, TrimmedOffset: t.trimmedOffset,
		WaitsForReplicas: !s.Request.AllowGaps, LabelRevision: t.labelRevision,
	}
	return nil
}
