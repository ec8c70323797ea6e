package promise

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/changes"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/core/retention"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// tokenPrefix precedes the serial number of a request's first write in the name of its token.
const tokenPrefix = "token-"

// Consumer reads the changes of every tile as the server does, and checks P15.
type Consumer struct {
	checker *Checker
	// IsFromNow selects the start of a tile without a cursor. PageBytes limits each read.
	IsFromNow bool
	PageBytes int
	// MayBeTrimmed permits a cursor to be trimmed, which is then a reported gap.
	MayBeTrimmed bool
	// PickServer, unless nil, may choose another node than the tile's latest owner.
	PickServer func(tile string) *sim.Node
	// TrimmedCount counts those gaps.
	TrimmedCount int

	tiles map[cell.TileID]*consumedTile
}

// consumedTile is what a Consumer has received of one tile.
type consumedTile struct {
	cursor                  changes.Cursor
	hasHadCursor            bool
	position, trimmedOffset uint64
	call                    *changeCall
	// requests is in the order of the stream, and indexes gives the position of each there.
	requests []*Request
	indexes  map[*Request]int
	gaps     []changeGap
	// isExpired holds the writes whose expiry has been reported.
	isExpired map[*Write]bool
}

// changeCall is one subscription.
type changeCall struct {
	server     *sim.Node
	startCount int
	reader     changes.Reader
	decoder    changes.Decoder
	isPending  bool
}

// changeGap is the start of a stream or a reported gap. It follows index requests, and the stream resumed at endedAt, unless that is 0.
type changeGap struct {
	index   int
	endedAt time.Duration
}

// NewConsumer must precede the requests whose tokens it checks.
func (c *Checker) NewConsumer() *Consumer {
	c.namesTokens = true
	return &Consumer{checker: c, PageBytes: 64 << 10, tiles: map[cell.TileID]*consumedTile{}}
}

// getToken returns the name by which a change identifies request.
func (c *Checker) getToken(request *Request) string {
	if !c.namesTokens || len(request.Writes) == 0 {
		return ""
	}
	return fmt.Sprint(tokenPrefix, request.Writes[0].serial)
}

// Disconnect ends every subscription. The next Poll resumes at the cursors.
func (s *Consumer) Disconnect() {
	for _, t := range s.tiles {
		t.call = nil
	}
}

// CountGaps returns the number of gaps in all tiles, with those at the start of a stream.
func (s *Consumer) CountGaps() (gapCount int) {
	for _, t := range s.tiles {
		gapCount += len(t.gaps)
	}
	return gapCount
}

// Poll reads each tile until it has no more, and returns a tile that has not caught up since the last Disconnect, or "".
func (s *Consumer) Poll() (waitReason string) {
	cluster := s.checker.cluster
	for _, route := range cluster.Topology.Routes {
		t := s.tiles[route.ID]
		if t == nil {
			t = &consumedTile{indexes: map[*Request]int{}, isExpired: map[*Write]bool{}}
			s.tiles[route.ID] = t
		}
		s.pollTile(&route, t)
		if t.call == nil || !t.call.decoder.IsCaughtUp() {
			waitReason = fmt.Sprintf("the stream of %s is at %+v", route.Tile, t.cursor)
		}
	}
	return waitReason
}

func (s *Consumer) pollTile(route *topology.Route, t *consumedTile) {
	if t.call == nil || !t.call.server.IsRunning() || t.call.server.StartCount != t.call.startCount {
		server := s.checker.cluster.GetOwner(route.Tile)
		if s.PickServer != nil {
			server = s.PickServer(route.Tile)
		}
		start := changes.Start{Cursor: t.cursor, IsFromNow: s.IsFromNow && !t.hasHadCursor, TrimmedOffset: t.trimmedOffset}
		start.WaitsForReplicas = !s.MayBeTrimmed
		t.call = &changeCall{server: server, startCount: server.StartCount, reader: changes.Reader{Start: start}}
		t.call.decoder.Start = start
	}
	call := t.call
	if call.isPending || !call.server.IsRunning() || call.server.IsForeign() {
		if !call.isPending {
			t.call = nil
		}
		return
	}
	call.isPending = true
	call.server.Submit(func(machine *node.Node) {
		call.isPending = false
		for hasMore := true; hasMore && t.call == call; {
			page, err := machine.ReadChanges(route, &call.reader, s.PageBytes)
			if err == nil && len(page.Data) > 0 {
				err = s.decodePage(route, t, &page)
			}
			if err != nil {
				s.handleFailure(route, t, err)
			}
			hasMore = page.HasMore && len(page.Data) > 0
		}
	})
}

func (s *Consumer) decodePage(route *topology.Route, t *consumedTile, page *changes.Page) error {
	call, cluster := t.call, s.checker.cluster
	isFirst := t.cursor == changes.Cursor{}
	if isFirst && len(t.gaps) == 0 && (call.decoder.IsFromNow || page.Offset > 0) {
		t.gaps = append(t.gaps, changeGap{})
	}
	err := call.decoder.Decode(page, func(change *changes.Change) { s.checkChange(route, t, change) })
	cursor, hasCursor := call.decoder.GetCursor()
	if err != nil || !hasCursor {
		return err
	}
	if parsed, err := changes.ParseCursor(cursor.Append(nil)); err != nil || parsed != cursor {
		cluster.Failf("P15: the cursor %+v is parsed as %+v, with error %v", cursor, parsed, err)
	}
	t.cursor, t.hasHadCursor = cursor, true
	if last := len(t.gaps) - 1; last >= 0 && t.gaps[last].endedAt == 0 {
		t.gaps[last].endedAt = cluster.Now()
	}
	return nil
}

func (s *Consumer) handleFailure(route *topology.Route, t *consumedTile, err error) {
	cluster, server := s.checker.cluster, t.call.server
	cluster.Tracef("consumer", "the stream of %s at %s ends at %+v: %v", route.Tile, server, t.cursor, err)
	t.call = nil
	failure, _ := errors.AsType[*node.Error](err)
	switch isTrimmed := errors.Is(err, retention.ErrTrimmed); {
	case failure != nil && failure.Code == node.CodeUnavailable || isTrimmed && t.cursor == changes.Cursor{}:
		return
	case errors.Is(err, retention.ErrOutOfReach) && s.MayBeTrimmed:
		return
	case isTrimmed && s.MayBeTrimmed:
		t.trimmedOffset = t.cursor.Offset
		s.TrimmedCount++
		s.checker.TrimmedCursorCount++
	default:
		cluster.Failf("P15: %s fails the stream of %s at %+v: %w", server, route.Tile, t.cursor, err)
	}
	t.cursor, t.gaps = changes.Cursor{}, append(t.gaps, changeGap{index: len(t.requests)})
}

func (s *Consumer) checkChange(route *topology.Route, t *consumedTile, change *changes.Change) {
	c := s.checker
	if change.Position <= t.position {
		c.cluster.Failf("P15: the stream of %s has position %d after %d", route.Tile, change.Position, t.position)
		return
	}
	t.position = change.Position
	c.ChangeCount++
	if change.IsExpiry {
		s.checkExpiries(route, t, change)
		return
	}
	request := c.findChangedRequest(route, change)
	if request == nil {
		return
	}
	if _, isRepeated := t.indexes[request]; isRepeated || request.tileID != route.ID {
		c.cluster.Failf("P15: the stream of %s has %v, expected each request once and at its own tile", route.Tile, request)
		return
	}
	t.indexes[request], t.requests = len(t.requests), append(t.requests, request)
	c.checkChangeContent(request, change)
	request.isObserved = true
	c.checkFailedRequest(request)
}

// findChangedRequest returns nil for a request that has only deletes and no token.
func (c *Checker) findChangedRequest(route *topology.Route, change *changes.Change) *Request {
	serial, err := strconv.Atoi(strings.TrimPrefix(change.Token, tokenPrefix))
	if err == nil && serial < len(c.writes) {
		return c.writes[serial].request
	}
	for _, changed := range change.Cells {
		if changed.Value.Kind == cell.KindDeleted {
			continue
		}
		write := c.findWriteByValue(changed.Value)
		if write == nil || c.isOrderedSince(write.request.attempts[0].start) && write.request.hasToken {
			c.cluster.Failf("P15: the stream of %s has %+v, expected a submitted value with its token", route.Tile, *change)
			return nil
		}
		return write.request
	}
	return nil
}

func (c *Checker) checkChangeContent(request *Request, change *changes.Change) {
	isEqual := len(change.Cells) == len(request.Writes) && change.Producer == request.Producer &&
		(request.Producer == "" || change.Sequence == request.Sequence)
	for index := 0; isEqual && index < len(request.Writes); index++ {
		write, changed := request.Writes[index], change.Cells[index]
		isEqual = changed.Key == write.Name && changed.ObservedAtMs == write.ObservedAtMs &&
			(changed.Value == write.value || request.Source != "" && changed.Value.Kind == write.value.Kind) &&
			(changed.Strip == trimQualifier(write.Strip) || changed.Strip == "" && c.mayLackStripName(request, write)) &&
			(changed.Field == trimQualifier(write.Field) || changed.Field == "" && !c.hasField(write.Field)) &&
			(write.streamedTimestamp == 0 || write.streamedTimestamp == changed.Timestamp)
		write.streamedTimestamp = changed.Timestamp
	}
	if !isEqual {
		c.cluster.Failf("P15: the change of %v is %+v, expected its writes, producer %q and sequence %d",
			request, *change, request.Producer, request.Sequence)
	}
}

// mayLackStripName reports that the strip of write has been removed, or that its tile may have joined and left it before the cluster
// version kept the stored ID.
func (c *Checker) mayLackStripName(request *Request, write *Write) bool {
	strip := c.findStrip(write.Strip)
	if strip == nil {
		return true
	}
	beganWithStoredIDs := cmp.Or(c.cluster.Options.ClusterVersion, version.Highest).Supports(version.FormerStoredIDs)
	return !beganWithStoredIDs && slices.ContainsFunc(c.cluster.Topology.Lineage.Strips[topology.NewStripID(strip.Name)].FormerMembers,
		func(former topology.FormerMember) bool { return former.Name == request.Tile && former.StoredID == 0 })
}

// checkExpiries requires that each follows its write in the stream, and is repeated only after a change of the owner.
func (s *Consumer) checkExpiries(route *topology.Route, t *consumedTile, change *changes.Change) {
	c := s.checker
	for _, expired := range change.Cells {
		write := c.findExpiredWrite(t, expired)
		if write == nil {
			if len(t.gaps) == 0 {
				c.cluster.Failf("P15: the stream of %s has the expiry %+v without its write", route.Tile, expired)
			}
			continue
		}
		hasSameOwner := write.request.attempts[0].ownerEpoch == c.GetLatestOwnerEpoch(route.Tile)
		if t.isExpired[write] && hasSameOwner && c.cluster.GetTileID(route.Tile) == route.ID {
			c.cluster.Failf("P15: the stream of %s repeats the expiry of %v without a change of the owner", route.Tile, write)
		}
		t.isExpired[write] = true
		c.StreamedExpiryCount++
	}
}

// findExpiredWrite returns the streamed value with a TTL that has the key and the timestamp of expired, or nil.
// Under a wrong clock, a removed strip or field of the same name may have had such a value too, so the latest counts.
func (c *Checker) findExpiredWrite(t *consumedTile, expired changes.Cell) *Write {
	for _, request := range slices.Backward(t.requests) {
		for _, write := range request.Writes {
			if write.streamedTimestamp == expired.Timestamp && write.Name == expired.Key && !write.IsDelete && c.getField(write.Key).TTL != 0 &&
				(expired.Field == "" || expired.Field == trimQualifier(write.Field)) &&
				(expired.Strip == "" || expired.Strip == trimQualifier(write.Strip)) {
				return write
			}
		}
	}
	return nil
}

// CheckComplete follows a Poll that has caught up after the last request. Each request that took effect must be in the stream of
// its tile, in commit order, unless it may lie in a reported gap.
func (s *Consumer) CheckComplete() {
	c := s.checker
	for _, write := range c.writes {
		request := write.request
		t := s.tiles[request.tileID]
		if t == nil || c.cluster.Topology.RoutesByID[request.tileID] == nil || !request.IsAcknowledged() && !request.isObserved {
			continue
		}
		_, isStreamed := t.indexes[request]
		isIdentifiable := !write.IsDelete || request.hasToken && c.isOrderedSince(request.attempts[0].start)
		if !isStreamed && isIdentifiable && !t.mayLieInGap(request) {
			c.cluster.Failf("P15: the stream of %s lacks %v, and has the gaps %+v", request.Tile, write, t.gaps)
		}
		if isStreamed && write.Version.Timestamp != 0 && write.Version.Timestamp != write.streamedTimestamp {
			c.cluster.Failf("P15: the stream has timestamp %d for %v, expected %d", write.streamedTimestamp, write, write.Version.Timestamp)
		}
	}
	for _, route := range c.cluster.Topology.Routes {
		var latest *Request
		for _, request := range s.tiles[route.ID].requests {
			if latest != nil && request.precedes(latest) {
				c.cluster.Failf("P15: the stream of %s has %v after %v, which has committed later", route.Tile, request, latest)
			}
			if latest == nil || request.earliestCommit > latest.earliestCommit {
				latest = request
			}
		}
	}
}

func (t *consumedTile) mayLieInGap(request *Request) bool {
	for _, gap := range t.gaps {
		followsStart := gap.index == 0 || !request.precedes(t.requests[gap.index-1])
		precedesEnd := request.attempts[0].start <= gap.endedAt && (gap.index == len(t.requests) || !t.requests[gap.index].precedes(request))
		if followsStart && precedesEnd {
			return true
		}
	}
	return false
}

// FindMissingExpiry describes a streamed write that its tile shows as expired, and whose expiry is not in the stream, or returns "".
func (s *Consumer) FindMissingExpiry() string {
	c := s.checker
	for _, route := range c.cluster.Topology.Routes {
		t := s.tiles[route.ID]
		for index, request := range t.requests {
			if len(t.gaps) > 0 && t.gaps[len(t.gaps)-1].index > index {
				continue
			}
			for _, write := range request.Writes {
				if t.isExpired[write] || write.IsDelete || c.getField(write.Key).TTL == 0 || c.findStrip(write.Strip) == nil {
					continue
				}
				cells, _ := c.Inspect(route.Tile, trimQualifier(write.Strip))
				owner, tile := c.getTile(nil, route.Tile)
				if cells == nil || !owner.IsRunning() || write.getOrigin(tile, tile.ID) != write.origin {
					continue
				}
				if entry := findEntry(cells[write.Key], write.origin); entry.IsExpired && entry.Timestamp == write.streamedTimestamp {
					return fmt.Sprintf("the stream of %s lacks the expiry of %v", route.Tile, write)
				}
			}
		}
	}
	return ""
}
