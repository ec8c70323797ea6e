package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// The defaults and the deadline of Watch.
const (
	defaultTimeoutMs           = 100
	defaultHeartbeatIntervalMs = 250
	silenceDeadline            = 500 * time.Millisecond
)

// keysPerWatchEvent bounds the mean cost of judging an event. An overlap with more keys is judged as a whole
// on every few events, and on its changed cells in between, so that the cost follows the size of the history.
const keysPerWatchEvent = 32

// maxClockDrift is the share by which a node's monotonic clock may outrun the checker's. NTP slews each by at
// most 500 ppm.
const maxClockDrift = 0.001

// watch is the state that a client of one stream has accumulated.
type watch struct {
	tile               *model.Tile
	request            *sheafv1.WatchRequest
	openedAt           time.Duration
	timeout, heartbeat time.Duration
	// writtenAfter is the WrittenAfter of the previous response.
	writtenAfter time.Duration
	overlaps     map[*model.Overlap]*watchedOverlap
}

type watchedOverlap struct {
	view view
	// sentAfter is a time before which the last event cannot have been produced.
	sentAfter time.Duration
	// receivedAt is when the last event arrived, and agreed is its status.
	receivedAt time.Duration
	agreed     bool
	// highestVersion is the highest agreed version on the stream.
	highestVersion uint64
	// partialEventCount counts the agreed events since the overlap was last judged as a whole.
	partialEventCount int
}

func (c *checker) openWatch(record *history.Record) {
	request := record.Request.(*sheafv1.WatchRequest)
	if tile := c.model.Tiles[request.GetTile()]; tile != nil {
		c.watches[record.Stream] = &watch{
			tile: tile, request: request, openedAt: record.Start, overlaps: map[*model.Overlap]*watchedOverlap{},
			timeout:   time.Duration(cmp.Or(request.GetTimeoutMs(), defaultTimeoutMs)) * time.Millisecond,
			heartbeat: time.Duration(cmp.Or(request.GetHeartbeatIntervalMs(), defaultHeartbeatIntervalMs)) * time.Millisecond,
		}
	}
}

func (c *checker) closeWatch(record *history.Record) {
	if w := c.watches[record.Stream]; w != nil {
		for overlap, watched := range w.overlaps {
			c.checkWatchDeadlines(record, w, overlap, watched)
		}
		delete(c.watches, record.Stream)
	}
}

func (c *checker) checkWatchEvents(record *history.Record) {
	w := c.watches[record.Stream]
	if w == nil {
		return
	}
	for _, event := range record.Response.(*sheafv1.WatchResponse).GetEvents() {
		c.report.WatchEvents++
		c.countCase(RuleWatch)
		overlap, requested := c.model.Overlaps[event.GetOverlap()], w.request.GetOverlaps()
		if !slices.Contains(w.tile.Overlaps, overlap) || len(requested) > 0 && !slices.Contains(requested, overlap.Name) {
			c.addViolation(RuleWatch, record, "overlap %q is not watched", event.GetOverlap())
			continue
		}
		watched := w.overlaps[overlap]
		if watched == nil {
			if !event.GetSnapshot() {
				c.addViolation(RuleWatch, record, "the first event of overlap %q is not a snapshot", overlap.Name)
			}
			watched = &watchedOverlap{view: view{}, sentAfter: w.openedAt}
			w.overlaps[overlap] = watched
		}
		c.checkWatchDeadlines(record, w, overlap, watched)
		c.checkWatchEvent(record, w, overlap, watched, event)
	}
	w.writtenAfter = record.WrittenAfter
}

// checkWatchEvent holds an agreed event to P3. The client cannot see when the event's read began, so it uses
// the latest bound that it can prove. An event was sent after every write that it lists was sent. It was also
// sent after the stream's previous response was written; its own write may have waited for flow control. The
// read began after the previous event was sent, and at most the timeout before this one was.
func (c *checker) checkWatchEvent(record *history.Record, w *watch, overlap *model.Overlap, watched *watchedOverlap, event *sheafv1.WatchEvent) {
	previousSentAfter := watched.sentAfter
	if event.GetSnapshot() {
		clear(watched.view)
	}
	changed := c.decodeCells(record, w.tile, overlap, event.GetCells())
	for key, listed := range changed {
		watched.view[key] = listed
		for _, listedWrite := range listed {
			watched.sentAfter = max(watched.sentAfter, listedWrite.sentAt)
		}
	}
	watched.receivedAt, watched.agreed = record.End, c.checkStatus(record, overlap, event)
	if !watched.agreed {
		return
	}
	c.report.AgreedWatchEvents++
	if event.GetVersion() < watched.highestVersion {
		c.addViolation(RuleChain, record, "overlap %q went from version %d to %d on one stream", overlap.Name, watched.highestVersion, event.GetVersion())
	}
	watched.highestVersion = max(watched.highestVersion, event.GetVersion())
	sentAfter := max(watched.sentAfter, w.writtenAfter, c.findReportedSendTime(record, w))
	r := &read{record: record, tile: w.tile, start: max(previousSentAfter, sentAfter-w.timeout), view: watched.view}
	watched.partialEventCount++
	complete := event.GetSnapshot() || watched.partialEventCount*keysPerWatchEvent >= len(watched.view)
	if complete {
		r.keys, watched.partialEventCount = c.listKeys(overlap.Strips), 0
	} else {
		r.keys = slices.Collect(maps.Keys(changed))
	}
	c.checkAgreed(r, overlap, event.GetVersion(), complete)
}

// findReportedSendTime returns a time before which the response was not sent, by its elapsed_ms, or 0. Frame
// order says nothing about a response that the node itself held back. This bound does, and no delay in transit
// affects it. It requires that the node ran, since a pause may fall between an event's last check and elapsed_ms.
func (c *checker) findReportedSendTime(record *history.Record, w *watch) time.Duration {
	elapsedMs := float64(record.Response.(*sheafv1.WatchResponse).GetElapsedMs())
	sentAt := min(record.End, w.openedAt+time.Duration(elapsedMs*(1-maxClockDrift))*time.Millisecond)
	if !c.environment.wasResponsive(record.Node, sentAt-timingTolerance, sentAt) {
		return 0
	}
	return sentAt - timingTolerance
}

// checkWatchDeadlines judges the time for which the client has regarded an overlap as agreed: from the last
// event until record.
func (c *checker) checkWatchDeadlines(record *history.Record, w *watch, overlap *model.Overlap, watched *watchedOverlap) {
	if !watched.agreed {
		return
	}
	// Until record.Start the client had read all that the node had sent.
	agreedUntil := record.Start
	if deadline := watched.receivedAt + w.heartbeat + max(w.timeout, silenceDeadline) + timingTolerance; agreedUntil > deadline &&
		c.environment.wasResponsive(record.Node, watched.receivedAt, deadline) {
		c.addViolation(RuleWatch, record, "overlap %q had no event since %v, with a heartbeat interval of %v", overlap.Name, watched.receivedAt, w.heartbeat)
	}
	silences := c.environment.findLink(overlap.FindNeighbour(w.tile).Node, record.Node).certainlySilent
	for _, silence := range silences[silences.findFirstEndingAfter(watched.receivedAt):] {
		if silence.from > agreedUntil {
			break
		}
		c.countCase(RuleWatchSilence)
		deadline := max(silence.from+silenceDeadline+timingTolerance, watched.receivedAt)
		if deadline < min(agreedUntil, silence.to) && c.environment.wasResponsive(record.Node, deadline-silenceDeadline-timingTolerance, deadline) {
			c.addViolation(RuleWatchSilence, record, "overlap %q was still agreed at %v, although its neighbour had been silent since %v",
				overlap.Name, deadline, silence.from)
		}
	}
}
