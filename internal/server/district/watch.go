// Package district merges the watches of many tiles into one stream, in which each change appears once.
//
// The called node runs one feed for each tile, which follows that tile's owner like a forwarded watch. A feed has the tile's
// private strips and its overlaps, except those that another tile of the district coordinates. It has no cells of wide strips.
// The first event that mentions such a strip starts one more feed, its source, which has its cells from one overlap:
//
//	tile A     overlap A-B: the border's cells, and what A has seen of the line   \
//	tile B     overlap B-C: the same                                               > client
//	source     the line's cells as A-B agrees on them, and how complete they are  /
//
// Invariants:
//
//  1. Each overlap keeps its own status and expiry. A failure of one feed unsettles only its own events.
//  2. An overlap is sent as agreed only once the client's copy of each of its wide strips includes that version; see package
//     coverage. Its event waits briefly for the source, and is then unsettled or repeated; see coverage_wait.go.
//  3. If a copy is replaced by one that may lack something, the overlaps that relied on it are unsettled first.
//  4. Each copy has one sender at a time; see subject.go.
//
// A feed waits until its response has been written, so a slow client makes the owners coalesce, as with one tile.
// The goroutine of Run owns all state (journal/decisions/district-watch.md).
package district

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
)

const (
	// maxResponseBytes is the size up to which the responses of several feeds are sent as one.
	maxResponseBytes = 64 << 10
	// The tiles start in batches, since thousands of new calls at once would keep a one-core node from its own tiles.
	startBatchSize, startInterval = 32, 25 * time.Millisecond
)

// SendFunction writes one response, whose events have about size bytes. It may unsettle them and split a large one.
type SendFunction func(events []codec.WatchEvent, size int) error

// Config holds the request of a watch, and what it uses of its node.
type Config struct {
	Request *sheafv1.WatchRequest
	// Tiles is the result of codec.ResolveDistrict, and TileIDs is parallel to it.
	Tiles   []string
	TileIDs []uint64
	// FollowOwner runs a forward.Watch until that fails.
	FollowOwner func(ctx context.Context, request *sheafv1.WatchRequest, part *sheafv1.DistrictPart, send SendFunction) error
	// ReserveFeeds counts the memory of further feeds until the call ends.
	ReserveFeeds func(count int) error
	Send         SendFunction
	// Now returns the node time.
	Now func() time.Duration
}

type watch struct {
	Config
	timeout, heartbeatInterval time.Duration
	feeds                      sync.WaitGroup
	submissions                chan *submission
	// hasEnded is closed once Run no longer uses the events of any submission.
	hasEnded chan struct{}
	// pending holds the submissions that have been received and not sent, at most one of each feed.
	pending []*submission
	// omitted holds the overlaps whose last heartbeat was not sent.
	omitted map[*watchedOverlap]struct{}
	strips  map[string]*wideStrip
	// sendersBySubject is by the name of an overlap, or of a strip with topology.PrivatePrefix.
	sendersBySubject map[string]*subjectSenders
	// stripDigests holds the resume points of the strips.
	stripDigests map[string]uint64
	// unansweredCount counts the tiles without a manifest, and unmatchedStrips lists the requested strips that none has had.
	unansweredCount int
	unmatchedStrips []string
	sentAt          time.Duration
	clockID         uint64
}

// feed is one call of FollowOwner.
type feed struct {
	// tile is the one in whose coordinates the values are.
	tile string
	// source is nil in the feed of a tile.
	source     *wideStrip
	cancel     context.CancelFunc
	startDelay time.Duration
	// overlaps has those of the last manifest, and is nil before the first.
	overlaps map[string]*watchedOverlap
	isSent   chan struct{}
}

// submission is one response of a feed, or its end.
type submission struct {
	feed   *feed
	events []codec.WatchEvent
	size   int
	err    error
	// deadline ends the wait for the sources.
	deadline time.Duration
}

// Run serves a watch until ctx ends, a send fails, or a feed is refused.
func Run(ctx context.Context, config Config) (err error) {
	w := &watch{Config: config, submissions: make(chan *submission), strips: map[string]*wideStrip{}, stripDigests: map[string]uint64{}}
	w.unansweredCount, w.unmatchedStrips = len(config.Tiles), slices.Clone(config.Request.Strips)
	w.sentAt, w.clockID, w.sendersBySubject = -time.Hour, rand.Uint64()|1, map[string]*subjectSenders{}
	w.omitted = map[*watchedOverlap]struct{}{}
	if w.timeout, w.heartbeatInterval, err = codec.ResolveWatchDurations(config.Request); err != nil {
		return err
	}
	if err := w.ReserveFeeds(len(w.Tiles)); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer w.feeds.Wait()
	defer cancel()
	w.hasEnded = make(chan struct{})
	defer close(w.hasEnded)
	w.startTiles(ctx)
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for {
		if err := w.receiveSubmissions(ctx, timer.C); err != nil {
			return err
		}
		if err := w.sendSubmissions(); err != nil {
			return err
		}
		if err := w.sendDueWithdrawals(); err != nil {
			return err
		}
		if deadline := w.findNextDeadline(); deadline != noDeadline {
			timer.Reset(deadline - w.Now())
		}
	}
}

func (w *watch) startTiles(ctx context.Context) {
	digestsByTile := map[string]map[string]uint64{}
	for _, point := range w.Request.ResumePoints {
		if digestsByTile[point.Tile] == nil {
			digestsByTile[point.Tile] = map[string]uint64{}
		}
		name := point.Overlap
		if point.Strip != "" {
			name, w.stripDigests[point.Strip] = topology.PrivatePrefix+point.Strip, point.Digest
		}
		digestsByTile[point.Tile][name] = point.Digest
	}
	part := &sheafv1.DistrictPart{TileIds: w.TileIDs, Strips: w.Request.Strips, ClockId: w.clockID}
	for index, tile := range w.Tiles {
		request := w.newRequest(tile)
		request.ResumeDigests, request.ResumeWithChanges = digestsByTile[tile], w.Request.ResumeWithChanges
		w.startFeed(ctx, &feed{tile: tile, startDelay: time.Duration(index/startBatchSize) * startInterval}, request, part)
	}
}

func (w *watch) newRequest(tile string) *sheafv1.WatchRequest {
	return &sheafv1.WatchRequest{Tile: tile, TimeoutMs: w.Request.TimeoutMs, HeartbeatIntervalMs: w.Request.HeartbeatIntervalMs}
}

func (w *watch) startFeed(ctx context.Context, started *feed, request *sheafv1.WatchRequest, part *sheafv1.DistrictPart) {
	ctx, cancel := context.WithCancel(ctx)
	started.cancel, started.isSent = cancel, make(chan struct{}, 1)
	submit := func(next *submission) error {
		select {
		case w.submissions <- next:
		case <-ctx.Done():
			return ctx.Err()
		}
		select {
		case <-started.isSent:
			return nil
		case <-w.hasEnded:
			return context.Canceled
		}
	}
	w.feeds.Go(func() {
		defer cancel()
		for delay := started.startDelay; wait.Sleep(ctx, delay) == nil; delay = w.heartbeatInterval {
			err := w.FollowOwner(ctx, request, part, func(events []codec.WatchEvent, size int) error {
				return submit(&submission{feed: started, events: events, size: size})
			})
			// A transient error means that the feed has found no first owner.
			if submit(&submission{feed: started, err: err}) != nil || !forward.IsTransient(err) {
				return
			}
		}
	})
}

// receiveSubmissions waits for one submission or a timeout, and takes all others that are ready.
func (w *watch) receiveSubmissions(ctx context.Context, timeout <-chan time.Time) error {
	var next *submission
	select {
	case next = <-w.submissions:
	case <-timeout:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for next != nil {
		if err := w.admitSubmission(ctx, next); err != nil {
			return err
		}
		select {
		case next = <-w.submissions:
		default:
			next = nil
		}
	}
	return nil
}

func (w *watch) admitSubmission(ctx context.Context, next *submission) error {
	from := next.feed
	switch {
	case from.source != nil && from.source.feed != from:
	case next.err == nil:
	case from.source != nil && (forward.IsTransient(next.err) || isNotFound(next.err)):
		next.events = from.source.detachFeed()
	case !forward.IsTransient(next.err):
		return next.err
	case from.overlaps == nil:
		next.events = []codec.WatchEvent{codec.NewUnreachableEvent("", 0, false)}
	}
	for index := range next.events {
		event := &next.events[index]
		if event.District != nil && event.District.Manifest != nil {
			if err := w.applyManifest(from, event.District.Manifest); err != nil {
				return err
			}
		} else if overlap := from.overlaps[event.Overlap.Name]; overlap != nil && from.source == nil {
			if err := w.applyRequirements(ctx, overlap, event); err != nil {
				return err
			}
		}
	}
	next.deadline = w.computeWaitDeadline(next.events)
	w.pending = append(w.pending, next)
	return nil
}

func isNotFound(err error) bool {
	code, _ := codec.ClassifyError(err)
	return code == connect.CodeNotFound
}

func (w *watch) applyManifest(from *feed, manifest *sheafv1.DistrictDetail) error {
	if from.overlaps == nil && from.source == nil {
		w.unansweredCount--
	}
	for _, overlap := range from.overlaps {
		overlap.leaveStrips()
		delete(w.omitted, overlap)
	}
	from.tile, from.overlaps = manifest.Tile, make(map[string]*watchedOverlap, len(manifest.Overlaps))
	for _, name := range manifest.Overlaps {
		from.overlaps[name] = &watchedOverlap{tile: manifest.Tile, name: name}
	}
	w.unmatchedStrips = slices.DeleteFunc(w.unmatchedStrips, func(strip string) bool { return slices.Contains(manifest.Strips, strip) })
	if w.unansweredCount == 0 && len(w.unmatchedStrips) > 0 {
		return &node.Error{Code: node.CodeNotFound, IsRefused: true, Message: fmt.Sprintf("none of the tiles has the strip %.80q", w.unmatchedStrips[0])}
	}
	return nil
}

// sendSubmissions sends those of the sources, and then those that need to wait no longer.
func (w *watch) sendSubmissions() error {
	if err := w.sendSelected(func(next *submission) bool { return next.feed.source != nil }); err != nil {
		return err
	}
	now := w.Now()
	return w.sendSelected(func(next *submission) bool { return now >= next.deadline || next.isCovered() })
}

func (w *watch) sendSelected(isSelected func(*submission) bool) error {
	var selected []*submission
	w.pending = slices.DeleteFunc(w.pending, func(next *submission) bool {
		if !isSelected(next) {
			return false
		}
		selected = append(selected, next)
		return true
	})
	for len(selected) > 0 {
		count, size := 1, selected[0].size
		for ; count < len(selected) && size+selected[count].size < maxResponseBytes; count++ {
			size += selected[count].size
		}
		if err := w.sendResponse(selected[:count], size); err != nil {
			return err
		}
		selected = selected[count:]
	}
	return nil
}

// outgoingEvent links an event of a response to that of its feed, which needs to know what became of it.
type outgoingEvent struct {
	index    int
	original *codec.WatchEvent
	feed     *feed
}

func (w *watch) sendResponse(batch []*submission, size int) error {
	var events []codec.WatchEvent
	var links []outgoingEvent
	for _, next := range batch {
		for index := range next.events {
			event := &next.events[index]
			if !next.isForClient(event) {
				continue
			}
			isAdmitted, isContested, err := w.admitEvent(next.feed, event)
			if err != nil {
				return err
			}
			if !isAdmitted {
				if source := next.feed.source; source != nil {
					source.copy.SkipReport()
				}
				continue
			}
			if isContested && event.Status == node.StatusAgreed {
				event.Withhold()
			}
			if source := next.feed.source; source != nil {
				events = append(events, source.applyEvent(event)...)
			} else if overlap := next.feed.overlaps[event.Overlap.Name]; overlap != nil {
				if overlap.checkCoverage(event); w.omitHeartbeat(overlap, event) {
					continue
				}
			}
			links = append(links, outgoingEvent{len(events), event, next.feed})
			events = append(events, next.feed.labelEvent(*event))
		}
	}
	if now := w.Now(); len(events) > 0 || now-w.sentAt >= w.heartbeatInterval/2 {
		w.sentAt = now
		if err := w.Send(events, size); err != nil {
			return err
		}
	}
	for _, link := range links {
		events[link.index].District = link.original.District
		*link.original = events[link.index]
		link.feed.recordSent(link.original, w.sentAt)
	}
	for _, next := range batch {
		next.feed.isSent <- struct{}{}
	}
	return nil
}

// isForClient is false for a manifest, and for what an earlier manifest or source has left.
func (s *submission) isForClient(event *codec.WatchEvent) bool {
	if s.err != nil {
		return true
	}
	return s.feed.overlaps[event.Overlap.Name] != nil && (s.feed.source == nil || s.feed.source.feed == s.feed)
}

// labelEvent returns event as the client gets it.
func (f *feed) labelEvent(event codec.WatchEvent) codec.WatchEvent {
	label := &codec.DistrictEvent{Tile: f.tile}
	if event.District != nil {
		label.Coordinates = event.District.Coordinates
	}
	if strip, isPrivate := strings.CutPrefix(event.Overlap.Name, topology.PrivatePrefix); isPrivate {
		label.Strip = strip
	} else if f.source != nil {
		label.Strip = f.source.name
	}
	event.District = label
	return event
}

func (f *feed) recordSent(event *codec.WatchEvent, now time.Duration) {
	if f.source != nil {
		f.source.recordSent(f, event, now)
	} else if overlap := f.overlaps[event.Overlap.Name]; overlap != nil {
		overlap.isAgreed, overlap.digest, overlap.sentAt = event.Status == node.StatusAgreed, event.ResumeDigest(), now
	}
}
