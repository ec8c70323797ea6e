package changefeed

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/changes"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/core/retention"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
	"github.com/sarnhold-transit/sheafstore/internal/server/quota"
)

const (
	// A Source polls its tiles, so that a write need not look for readers. The interval is nodePollInterval for each node of the
	// cluster, which holds a Stream at 2,000 messages a second, or tilePollInterval for each tile, which holds the event loop's share
	// at about 1%, but within these bounds. It doubles while nothing changes.
	tilePollInterval                                   = 10 * time.Microsecond
	nodePollInterval, minPollInterval, maxPollInterval = 500 * time.Microsecond, 10 * time.Millisecond, 100 * time.Millisecond
	// A new subscription waits for a round trip, which confirms the owner. The polls after it begin at firstPollInterval and double.
	firstPollInterval = 500 * time.Microsecond
	// One poll copies maxPollBytes, which take about a millisecond to decode, and at most maxPageBytes of one tile.
	maxPollBytes, maxPageBytes = 128 << 10, 64 << 10
	sourceHeartbeatInterval    = 400 * time.Millisecond
	// subscriptionBytes is the memory of a subscription, most of which is the dictionary of its decompressor.
	subscriptionBytes = 6 << 10
	// A record of more than maxPageBytes takes recordCopyCount times its size: as it is stored, decompressed, encoded and sent.
	recordCopyCount = 6
	// maxRecordPageBytes is the part of it that one poll copies. Other streams may wait for the memory meanwhile.
	maxRecordPageBytes = 1 << 20
	// maxPartBytes limits a part with several changes. A compressed page may decode to many times its size.
	maxPartBytes = 256 << 10
	// memoryWaitTimeout interrupts the wait for that memory, so that requests, heartbeats and the other tiles go on.
	memoryWaitTimeout = 100 * time.Millisecond
	// The other tiles are not read while maxWaitingRecordCount records wait for it, each of which holds a page.
	maxWaitingRecordCount = 4
)

// outOfReachCode marks a GAP_TRIMMED that a replica may close when it answers again. Earlier releases take it for any other.
const outOfReachCode = connect.CodeDeadlineExceeded

// Source reads the tiles of one feed at their owner.
type Source struct {
	Owners *owners.Table
	// RunInLoop returns once the event loop has run function, or with an error.
	RunInLoop func(ctx context.Context, function func(*node.Node)) error
	// Reserve counts memory until the call ends.
	Reserve func(byteCount int) error
	// RecordMemory counts the large record that is being read or sent. A Source has one at a time.
	RecordMemory *quota.Account
	// AddOwner names the tile's owner in a refusal, if the node knows another.
	AddOwner func(route *topology.Route, err error) error

	// subscriptions is polled in turn, from nextIndex on. It may still hold those that have ended.
	subscriptions []*subscription
	nextIndex     int
	byTile        map[string]*subscription
	reservedCount int
	// incomplete holds the subscriptions whose last page has ended within a record. They are completed before others are read.
	incomplete []*subscription
	// large, unless nil, is the one of those whose record RecordMemory counts until releaseMemory.
	large         *subscription
	releaseMemory func()
	// parts is the next response.
	parts []*sheafv1.ForwardedChanges
}

type subscription struct {
	id       uint64
	route    *topology.Route
	hasEnded bool
	// reader belongs to the event loop, which leaves its result in page and err.
	reader  changes.Reader
	page    changes.Page
	err     error
	decoder changes.Decoder
	// sentCursor is that of the last part, or zero.
	sentCursor     changes.Cursor
	hasSentCatchUp bool
	// skipsChanges is that of the pages.
	skipsChanges bool
}

// Run handles requests and calls send until that fails or ctx ends.
func (s *Source) Run(
	ctx context.Context, requests <-chan *sheafv1.ForwardChangesRequest, send func(*sheafv1.ForwardChangesResponse) error,
) error {
	s.byTile = map[string]*subscription{}
	// After an error the event loop may still read s.large.
	defer func() {
		if s.large != nil {
			s.releaseMemory()
		}
	}()
	pollTimer := time.NewTimer(sourceHeartbeatInterval)
	defer pollTimer.Stop()
	var interval time.Duration
	startInterval := maxPollInterval
	for sentAt := time.Now(); ; pollTimer.Reset(interval) {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case request := <-requests:
			interval, startInterval = 0, firstPollInterval
			if err := s.handleRequest(request); err != nil {
				return err
			}
		case <-pollTimer.C:
		}
		byteCount, hasMore, err := s.poll(ctx)
		if err != nil {
			return err
		}
		if len(s.parts) > 0 || time.Since(sentAt) >= sourceHeartbeatInterval {
			response := &sheafv1.ForwardChangesResponse{Parts: s.parts, DocumentRevision: s.Owners.Topology().DocumentRevision}
			if err := send(response); err != nil {
				return err
			}
			s.parts, sentAt = nil, time.Now()
		}
		if !slices.Contains(s.incomplete, s.large) {
			s.releaseLargeRecord()
		}
		interval = min(s.chooseInterval(interval, byteCount, hasMore), startInterval)
		startInterval = min(2*startInterval, maxPollInterval)
	}
}

func (s *Source) chooseInterval(previous time.Duration, byteCount int, hasMore bool) time.Duration {
	if hasMore {
		return 0
	}
	interval := max(nodePollInterval*time.Duration(len(s.Owners.Topology().Nodes)), minPollInterval)
	interval = max(interval, tilePollInterval*time.Duration(len(s.subscriptions)))
	if byteCount == 0 {
		interval = max(interval, 2*previous)
	}
	return min(interval, maxPollInterval)
}

func (s *Source) handleRequest(request *sheafv1.ForwardChangesRequest) error {
	for _, tile := range request.Tiles {
		if previous := s.byTile[tile]; previous != nil {
			s.end(previous)
		}
	}
	for _, message := range request.Subscriptions {
		if int(message.TileIndex) >= len(request.Tiles) || s.byTile[request.Tiles[message.TileIndex]] != nil {
			return newError(connect.CodeInvalidArgument, "tileIndex %d is repeated, or not below %d", message.TileIndex, len(request.Tiles))
		}
		if err := s.subscribe(request.Tiles[message.TileIndex], message); err != nil {
			s.addFailure(message.Id, err)
		}
	}
	return nil
}

func (s *Source) subscribe(tile string, message *sheafv1.ChangeSubscription) (err error) {
	local := s.Owners.Topology()
	// The token's scope was checked by name, so the ID alone must not select a tile.
	route := local.GetRouteByName(tile)
	if route == nil || uint64(route.ID) != message.TileId {
		return newError(connect.CodeUnavailable, "node %q has another topology, which lacks tile %.80q", local.Self.Name, tile)
	}
	start := changes.Start{
		IsFromNow: message.FromNow, TrimmedOffset: message.TrimmedOffset, WaitsForReplicas: message.WaitsForReplicas,
		LabelRevision: message.LabelRevision,
	}
	if len(message.Cursor) > 0 {
		start.Cursor, err = changes.ParseCursor(message.Cursor)
	}
	if err == nil && len(s.byTile) == s.reservedCount {
		err = s.Reserve(subscriptionBytes)
	}
	if err != nil {
		return err
	}
	added := &subscription{id: message.Id, route: route, reader: changes.Reader{Start: start}, decoder: changes.Decoder{Start: start}}
	s.subscriptions, s.byTile[tile] = append(s.subscriptions, added), added
	s.reservedCount = max(s.reservedCount, len(s.byTile))
	return nil
}

func (s *Source) end(ended *subscription) {
	ended.hasEnded = true
	delete(s.byTile, ended.route.Tile)
	s.incomplete = slices.DeleteFunc(s.incomplete, func(other *subscription) bool { return other == ended })
}

// reserveLargeRecord sets s.large to the first large record whose memory is free, and otherwise returns the number that wait.
func (s *Source) reserveLargeRecord(ctx context.Context) (waitingCount int) {
	if s.large != nil || len(s.incomplete) == 0 {
		return 0
	}
	// Each record gets one attempt even after the timeout.
	ctx, cancel := context.WithTimeout(ctx, memoryWaitTimeout)
	defer cancel()
	for _, polled := range s.incomplete {
		if totalBytes, _ := polled.decoder.GetIncompleteRecord(); totalBytes > maxPageBytes {
			if release, err := s.RecordMemory.WaitAndHold(ctx, recordCopyCount*totalBytes); err == nil {
				s.large, s.releaseMemory = polled, release
				return 0
			}
			waitingCount++
		}
	}
	return waitingCount
}

func (s *Source) releaseLargeRecord() {
	if s.large != nil {
		s.releaseMemory()
		s.large, s.releaseMemory = nil, nil
	}
}

func (s *Source) addFailure(id uint64, err error) {
	part := &sheafv1.ForwardedChanges{SubscriptionId: id, Failure: codec.ConvertError(err)}
	switch {
	case errors.Is(err, retention.ErrOutOfReach):
		part.Gap, part.Failure.Code = sheafv1.Gap_GAP_TRIMMED, outOfReachCode.String()
	case errors.Is(err, retention.ErrTrimmed):
		part.Gap = sheafv1.Gap_GAP_TRIMMED
	case errors.Is(err, changes.ErrOtherHistory):
		part.Gap = sheafv1.Gap_GAP_OTHER_HISTORY
	}
	s.parts = append(s.parts, part)
}

// poll adds the next parts. A backlog then pauses for as long as its decoding has taken, which leaves the writes half of a core.
func (s *Source) poll(ctx context.Context) (byteCount int, hasMore bool, _ error) {
	s.subscriptions = slices.DeleteFunc(s.subscriptions, func(polled *subscription) bool { return polled.hasEnded })
	if len(s.subscriptions) == 0 {
		return 0, false, nil
	}
	waitingCount := s.reserveLargeRecord(ctx)
	if waitingCount >= maxWaitingRecordCount {
		return 0, true, nil
	}
	// After an error the function may still run, so it must not assign a named result.
	var results []*subscription
	var hasMorePages bool
	err := s.RunInLoop(ctx, func(n *node.Node) { results, hasMorePages = s.readPages(n) })
	if err != nil {
		return 0, false, err
	}
	startTime := time.Now()
	for _, polled := range results {
		byteCount += len(polled.page.Data)
		s.decodePage(polled)
	}
	if hasMorePages {
		err = wait.Sleep(ctx, time.Since(startTime))
	}
	return byteCount, hasMorePages || waitingCount > 0, err
}

// readPages runs in the event loop, and returns the subscriptions that have a page or an error.
func (s *Source) readPages(n *node.Node) (results []*subscription, hasMore bool) {
	remainingBytes := maxPollBytes
	read := func(polled *subscription, maxBytes int) {
		page, err := n.ReadChanges(polled.route, &polled.reader, maxBytes)
		if len(page.Data) > 0 || err != nil {
			polled.page, polled.err, results = page, err, append(results, polled)
			remainingBytes, hasMore = remainingBytes-len(page.Data), hasMore || page.HasMore
		}
	}
	for _, polled := range s.incomplete {
		if totalBytes, missingBytes := polled.decoder.GetIncompleteRecord(); totalBytes <= maxPageBytes || polled == s.large {
			read(polled, min(missingBytes, maxRecordPageBytes))
		}
	}
	// Each further page could end within another large record.
	if s.large != nil || remainingBytes <= 0 {
		return results, hasMore || len(results) > 0
	}
	for range s.subscriptions {
		s.nextIndex = (s.nextIndex + 1) % len(s.subscriptions)
		polled := s.subscriptions[s.nextIndex]
		if totalBytes, _ := polled.decoder.GetIncompleteRecord(); totalBytes == 0 {
			read(polled, maxPageBytes)
		}
		if remainingBytes <= 0 {
			return results, true
		}
	}
	return results, hasMore
}

func (s *Source) decodePage(polled *subscription) {
	page, err := polled.page, polled.err
	polled.page, polled.skipsChanges = changes.Page{}, page.SkipsChanges
	var encoded []byte
	if err == nil {
		err = polled.decoder.Decode(&page, func(change *changes.Change) {
			if encoded == nil {
				encoded = make([]byte, 0, 2*len(page.Data))
			}
			previousBytes := len(encoded)
			if encoded = codec.AppendChange(encoded, change); previousBytes > 0 && len(encoded) > maxPartBytes {
				cursor, _ := polled.decoder.GetCursor() // It precedes the change that is being visited.
				s.addPart(polled, encoded[:previousBytes:previousBytes], cursor, false)
				encoded = encoded[previousBytes:]
			}
		})
		if err != nil && !errors.Is(err, changes.ErrOtherHistory) {
			err = newError(connect.CodeInternal, "the log of tile %q cannot be decoded: %v", polled.route.Tile, err)
		}
	}
	if err != nil {
		s.end(polled)
		s.addFailure(polled.id, s.AddOwner(polled.route, err))
		return
	}
	s.incomplete = slices.DeleteFunc(s.incomplete, func(other *subscription) bool { return other == polled })
	if totalBytes, _ := polled.decoder.GetIncompleteRecord(); totalBytes > 0 {
		s.incomplete = append(s.incomplete, polled)
	}
	cursor, hasCursor := polled.decoder.GetCursor()
	isFirst, isCaughtUp := polled.sentCursor == changes.Cursor{}, polled.decoder.IsCaughtUp() && !polled.hasSentCatchUp
	// A cursor lasts as long as its reset point is retained, so one with the same reset point would gain the client nothing.
	isUseful := cursor.ResetOffset != polled.sentCursor.ResetOffset
	if isFirst {
		// Without a cursor, a subscription whose oldest bytes are dropped begins again instead of failing the call.
		isUseful = polled.decoder.Cursor != changes.Cursor{} || polled.decoder.IsFromNow
	}
	if hasCursor && (isUseful || isCaughtUp || len(encoded) > 0) {
		s.addPart(polled, encoded, cursor, isCaughtUp)
	}
}

func (s *Source) addPart(polled *subscription, encoded []byte, cursor changes.Cursor, isCaughtUp bool) {
	part := &sheafv1.ForwardedChanges{SubscriptionId: polled.id, Changes: encoded, Cursor: cursor.Append(nil), CaughtUp: isCaughtUp}
	if polled.sentCursor == (changes.Cursor{}) && polled.decoder.LacksBeginning() {
		part.Gap = sheafv1.Gap_GAP_BEFORE_START
		if polled.skipsChanges {
			part.Gap = sheafv1.Gap_GAP_TRIMMED
		}
	}
	polled.sentCursor, polled.hasSentCatchUp = cursor, polled.hasSentCatchUp || isCaughtUp
	s.parts = append(s.parts, part)
}
