package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
)

// A node's defaults for a WatchRequest.
const (
	defaultHeartbeatIntervalMs = 250
	defaultReadTimeoutMs       = 100
)

// resumePointOverheadBytes exceeds the encoding of a point without its names. It also keeps a request's elements below a node's limit.
const resumePointOverheadBytes = 40

// Watch calls handle with each event of the requested overlaps, one at a time. It returns when ctx
// ends, handle returns an error, or the node rejects the request, and never returns nil.
//
// When the connection fails or the tile changes its owner, handle receives for each overlap an unsettled event with the
// reason NODE_UNREACHABLE, as it does for any overlap that misses two heartbeats. Watch resumes at a new owner at once.
// It reconnects if the connection has failed, or if no event follows within RetryTimeout (with DisableRetries
// it returns instead). The caller keeps an overlap's cells until a snapshot replaces them; none comes if
// they are unchanged, and one may come at any time if handle is slow. A cell without a Version reports that
// its key was purged: the caller drops it.
//
// A watch of all overlaps gains those that a later topology adds; a removed one stays unsettled. If the tile or
// a named overlap is removed, Watch reports each overlap as unsettled and returns not_found.
//
// With Tiles or Strips, one node serves the whole district, and each event is about its Overlap or else its Strip.
// Watch moves to another node if that one fails, is silent, or reaches few of the tiles.
//
// An agreed event that has waited for longer than both the heartbeat interval and the timeout, in transit, in a suspend
// or behind a slow handle, is delivered as unsettled with the reason TIMEOUT. The wait includes the transit of the
// stream's request, so a round trip above both needs a larger TimeoutMs. Watch replaces
// a stream whose events stay late for 2 s, or whose node's clock falls behind.
func (c *Client) Watch(ctx context.Context, request *sheafv1.WatchRequest, handle func(*sheafv1.WatchEvent) error) error {
	handleEvent := func(event *sheafv1.WatchEvent, _ func() time.Duration) error { return handle(event) }
	return c.WatchWithMaxAge(ctx, request, math.MaxInt64, handleEvent)
}

// WatchWithMaxAge is Watch, except that an agreed event is also late once it is older than maxAge, whatever the heartbeat interval.
// getAge returns an upper bound of the time since the node sent the event. It is valid only during that call of handle, and returns
// math.MaxInt64 for an event that the client has generated.
func (c *Client) WatchWithMaxAge(
	ctx context.Context, request *sheafv1.WatchRequest, maxAge time.Duration,
	handle func(event *sheafv1.WatchEvent, getAge func() time.Duration) error,
) error {
	if maxAge <= 0 {
		return newCodedError(connect.CodeInvalidArgument, "maxAge is %v, expected a positive duration", maxAge)
	}
	heartbeatInterval := toDuration(cmp.Or(request.HeartbeatIntervalMs, defaultHeartbeatIntervalMs))
	readTimeout := toDuration(cmp.Or(request.TimeoutMs, defaultReadTimeoutMs))
	maxDelay := min(max(heartbeatInterval, readTimeout), maxAge)
	// A heartbeat is a read, which a node does not shorten to less than the default timeout.
	silenceTimeout := heartbeatInterval + max(heartbeatInterval, min(readTimeout, toDuration(defaultReadTimeoutMs)))
	route, err := c.newWatchRoute(ctx, request)
	if err != nil {
		return err
	}
	w := watch{client: c, route: route, request: proto.CloneOf(request), silenceTimeout: silenceTimeout, handle: handle}
	w.getResponseAge = func() time.Duration { return w.clock.getAge(w.readClock()) }
	w.overlaps = map[subject]*watchedOverlap{}
	for _, overlap := range request.Overlaps {
		w.getOverlap(subject{overlap: overlap})
	}
	for _, point := range request.ResumePoints {
		*w.getOverlap(subject{overlap: point.Overlap, strip: point.Strip}) = watchedOverlap{tile: point.Tile, digest: point.Digest}
	}
	w.request.ResumeWithChanges = request.ResumeWithChanges || isDistrict(request) && len(request.ResumePoints) == 0
	ctx, w.cancel = context.WithCancel(ctx)
	defer w.stopDelivery()
	for redirectDeadline := c.computeRetryDeadline(); ; {
		called := route.getTarget(ctx)
		w.clock = newWatchClock(maxDelay)
		err := w.receiveEvents(ctx, called, c.config.ResponseTimeout)
		for err == nil {
			err = w.receiveEvents(ctx, called, 0)
		}
		if errors.Is(err, errNoOwner) {
			continue // The overlaps that are agreed stay so until they expire, or a strip is replaced.
		}
		if stopError := cmp.Or(w.getHandlerError(), c.checkContext(ctx)); stopError != nil {
			return stopError
		}
		if !isTransient(err) && !w.hasEvents {
			return err
		}
		route.reportFailure(called, err)
		if handlerError := w.reportUnreachable(); handlerError != nil || !isTransient(err) {
			return cmp.Or(handlerError, err)
		}
		if c.config.DisableRetries && (!isMisrouted(err) || c.hasExpired(redirectDeadline, called)) {
			return err
		}
		w.backoff.waitForRetry(ctx, called)
	}
}

type watch struct {
	client *Client
	route  watchRoute
	// request is a copy, whose ResumeDigests each stream updates.
	request        *sheafv1.WatchRequest
	hasEvents      bool
	backoff        backoff
	silenceTimeout time.Duration
	clock          watchClock
	// getResponseAge is the getAge of the events that a node has sent.
	getResponseAge func() time.Duration
	// cancel ends the watch after an error of handle.
	cancel context.CancelFunc

	// mutex serializes the calls of handle, which timers make too, and guards the following fields.
	mutex        sync.Mutex
	handle       func(event *sheafv1.WatchEvent, getAge func() time.Duration) error
	handlerError error
	overlaps     map[subject]*watchedOverlap
	// earlierOverlaps holds the overlaps whose last event is from an earlier stream.
	earlierOverlaps map[subject]bool
	// nextExpiry is no later than the expiry of any overlap, or zero if none has one. expiryTimer outlasts the streams.
	nextExpiry  time.Time
	expiryTimer *time.Timer
}

// subject is what an event is about. One field is set, and tile only for a tile of a district that has never answered.
type subject struct{ overlap, strip, tile string }

func getSubject(event *sheafv1.WatchEvent) subject {
	if event.Overlap == "" && event.Strip == "" {
		return subject{tile: event.Tile}
	}
	return subject{overlap: event.Overlap, strip: event.Strip}
}

func compareSubjects(a, b subject) int {
	return cmp.Or(cmp.Compare(a.strip, b.strip), cmp.Compare(a.overlap, b.overlap))
}

// watchedOverlap is what the caller has last been told of an overlap, or of a strip of a district.
type watchedOverlap struct {
	tile          string
	digest        uint64
	isUnreachable bool
	// expiry is when the overlap will have missed two heartbeats. It is zero unless the overlap is agreed.
	expiry time.Time
}

func (w *watch) getOverlap(key subject) *watchedOverlap {
	overlap := w.overlaps[key]
	if overlap == nil {
		overlap = &watchedOverlap{digest: w.request.ResumeDigests[key.overlap]}
		w.overlaps[key] = overlap
	}
	return overlap
}

// readClock returns a time that includes suspends of this machine. Only differences of its results have a meaning.
func (w *watch) readClock() time.Time { return time.Unix(0, 0).Add(w.client.clock.Now()) }

func (w *watch) updateResumeDigests() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	request := w.request
	if !isDistrict(request) && request.ResumeDigests == nil {
		// Every later digest is from an event that the caller has had, so the changes since are an ordinary event.
		request.ResumeDigests, request.ResumeWithChanges = map[string]uint64{}, true
	}
	request.ResumePoints = nil
	// The caller's digest of an overlap stays until that has had an event.
	maps.DeleteFunc(request.ResumeDigests, func(overlap string, _ uint64) bool { return w.overlaps[subject{overlap: overlap}] != nil })
	// A subject that does not fit gets a snapshot. The strips, whose snapshots are the largest, come first.
	remainingBytes := maxRequestBytes - proto.Size(request)
	for _, key := range slices.Backward(slices.SortedFunc(maps.Keys(w.overlaps), compareSubjects)) {
		overlap := w.overlaps[key]
		size := resumePointOverheadBytes + len(overlap.tile) + len(key.overlap) + len(key.strip)
		if overlap.digest == 0 || size > remainingBytes {
			continue
		}
		remainingBytes -= size
		if isDistrict(request) {
			point := &sheafv1.ResumePoint{Tile: overlap.tile, Overlap: key.overlap, Strip: key.strip, Digest: overlap.digest}
			request.ResumePoints = append(request.ResumePoints, point)
		} else {
			request.ResumeDigests[key.overlap] = overlap.digest
		}
	}
}

// receiveEvents runs one stream until it fails. It returns nil if the stream must be replaced at once,
// and errNoOwner if it should move to another node.
//
// Silence is reported at once, but the stream is kept: an overloaded node would have to send every
// snapshot again on a new one. What follows a silence may have waited in transit, so it counts as
// unsettled until a response's elapsed_ms shows that the stream has caught up.
func (w *watch) receiveEvents(ctx context.Context, called *target, openTimeout time.Duration) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(called.ctx, cancel)()
	monitor := startWatchMonitor(w.silenceTimeout, openTimeout, w.client.config.RetryTimeout, cancel, func() {
		shouldMove := w.route.reportSilence()
		if w.reportUnreachable() != nil || shouldMove || w.client.config.DisableRetries {
			cancel()
		}
	})
	defer monitor.pause()
	convertError := func(err error) error {
		if called.ctx.Err() != nil {
			return newReplacedError(called)
		} else if ctx.Err() != nil {
			return newCodedError(connect.CodeUnavailable, "node at %s missed two heartbeats", called.address)
		}
		return cmp.Or(normalizeError(ctx, err), newCodedError(connect.CodeUnavailable, "node at %s ended the watch", called.address))
	}

	w.updateResumeDigests()
	w.recordEarlierOverlaps()
	// The request leaves only once it has a connection, and over HTTP/1.1 each stream opens its own.
	var requestTime atomic.Pointer[time.Time]
	recordRequestTime := func(httptrace.GotConnInfo) {
		now := w.readClock()
		requestTime.Store(&now)
	}
	recordRequestTime(httptrace.GotConnInfo{})
	streamContext := withProgressHandler(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: recordRequestTime}), monitor.postponeReconnect)
	stream, err := openStream(streamContext, w.client, called.endpoint, multiplex.KindWatch, w.request, sheafv1connect.SheafServiceClient.Watch)
	if err != nil {
		return convertError(err)
	}
	defer func() {
		cancel()
		_ = stream.Close()
	}()
	w.clock.startStream(*requestTime.Load(), w.readClock())
	parts := partialEvents{}
	for stream.Receive() {
		events := parts.joinEvents(stream.Msg().Events)
		if len(events) == 0 && len(stream.Msg().Events) > 0 {
			monitor.postponeReconnect()
			continue
		}
		if monitor.pause(); ctx.Err() != nil {
			break
		}
		now, elapsed := w.readClock(), time.Duration(stream.Msg().ElapsedMs)*time.Millisecond
		needsBaseline := w.clock.recordResponse(now, elapsed, len(parts) > 0 || slices.ContainsFunc(events, (*sheafv1.WatchEvent).GetSnapshot))
		w.backoff = backoff{}
		shouldMove := w.route.observeEvents(called, events)
		if err := w.deliverEvents(events, now); err != nil {
			return err
		}
		if shouldMove {
			return errNoOwner
		}
		if needsBaseline {
			return nil
		}
		monitor.resume()
	}
	return convertError(stream.Err())
}

// partialEvents holds, by overlap, the parts of a large event that have arrived.
type partialEvents map[subject]*sheafv1.WatchEvent

// joinEvents returns the complete events, in the storage of events. A forwarding node may report between two parts that
// the tile's owner is silent. Either the remaining parts follow, or a snapshot that replaces the earlier ones.
func (p partialEvents) joinEvents(events []*sheafv1.WatchEvent) []*sheafv1.WatchEvent {
	complete := events[:0]
	for _, event := range events {
		if event.Reason == sheafv1.UnsettledReason_UNSETTLED_REASON_NODE_UNREACHABLE && len(event.Cells) == 0 {
			event.Partial, complete = false, append(complete, event)
			continue
		}
		if earlier := p[getSubject(event)]; earlier != nil && !event.Snapshot {
			event.Cells, event.Snapshot = append(earlier.Cells, event.Cells...), earlier.Snapshot
		}
		if event.Partial {
			p[getSubject(event)] = event
			continue
		}
		delete(p, getSubject(event))
		complete = append(complete, event)
	}
	return complete
}
