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

const (
	// maxClockDrift is the share by which a node's monotonic clock may differ from the checker's. NTP slews each by
	// at most 500 ppm. maxSlewedClockDrift is the same during an injected slew.
	maxClockDrift       = 0.001
	maxSlewedClockDrift = 0.1
	// maxLeaseDuration is how long after its clock has resumed an owner may still rely on a lease from before.
	maxLeaseDuration = time.Second
)

// resumePoint identifies the cells that a watch of one side of an overlap has received.
type resumePoint struct {
	overlapSide
	digest uint64
}

// watch is the state that a client of one stream has accumulated.
type watch struct {
	tile               *model.Tile
	request            *sheafv1.WatchRequest
	openedAt           time.Duration
	timeout, heartbeat time.Duration
	// writtenAfter is the WrittenAfter of the previous response.
	writtenAfter time.Duration
	// servedAt is when the stream began, or last had an event from the owner.
	servedAt time.Duration
	overlaps map[*model.Overlap]*watchedOverlap
}

type watchedOverlap struct {
	view   view
	digest uint64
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
	if len(request.GetTiles()) > 0 {
		c.openDistrict(record, request)
	} else if tile := c.model.Tiles[request.GetTile()]; tile != nil {
		c.watches[record.Stream] = &watch{
			tile: tile, request: request, openedAt: record.Start, servedAt: record.Start, overlaps: map[*model.Overlap]*watchedOverlap{},
			timeout:   time.Duration(cmp.Or(request.GetTimeoutMs(), defaultTimeoutMs)) * time.Millisecond,
			heartbeat: time.Duration(cmp.Or(request.GetHeartbeatIntervalMs(), defaultHeartbeatIntervalMs)) * time.Millisecond,
		}
	}
}

func (c *checker) closeWatch(record *history.Record) {
	delete(c.districts, record.Stream)
	if w := c.watches[record.Stream]; w != nil {
		for overlap, watched := range w.overlaps {
			c.checkWatchDeadlines(record, w, overlap, watched)
			if watched.digest != 0 {
				c.resumableViews[resumePoint{overlapSide{overlap, w.tile}, watched.digest}] = watched.view
			}
		}
		c.checkWatchService(record, w, false)
		delete(c.watches, record.Stream)
	}
}

func (c *checker) checkWatchEvents(record *history.Record) {
	if d := c.districts[record.Stream]; d != nil {
		c.checkDistrictEvents(record, d)
	}
	w := c.watches[record.Stream]
	if w == nil {
		return
	}
	events := record.Response.(*sheafv1.WatchResponse).GetEvents()
	c.checkWatchService(record, w, slices.ContainsFunc(events, func(event *sheafv1.WatchEvent) bool {
		return event.GetReason() != reasonUnconfirmed && event.GetReason() != sheafv1.UnsettledReason_UNSETTLED_REASON_NODE_UNREACHABLE
	}))
	for _, event := range events {
		c.report.WatchEvents++
		c.countCase(RuleWatch)
		overlap, requested := c.model.Overlaps[event.GetOverlap()], w.request.GetOverlaps()
		if !slices.Contains(w.tile.Overlaps, overlap) || len(requested) > 0 && !slices.Contains(requested, overlap.Name) {
			c.addViolation(RuleWatch, record, "overlap %q is not watched", event.GetOverlap())
			continue
		}
		watched := w.overlaps[overlap]
		if watched == nil && isLibraryNotice(record, event) {
			continue
		}
		if watched == nil {
			watched = &watchedOverlap{view: c.findInitialView(record, w, overlap, event), sentAfter: w.openedAt}
			w.overlaps[overlap] = watched
		}
		c.checkWatchDeadlines(record, w, overlap, watched)
		c.checkWatchEvent(record, w, overlap, watched, event)
	}
	w.writtenAfter = record.WrittenAfter
}

// findInitialView requires an overlap's first event to be a snapshot, or to have the digest that the request
// resumes from or the changes since. It returns the cells to which the event applies.
func (c *checker) findInitialView(record *history.Record, w *watch, overlap *model.Overlap, event *sheafv1.WatchEvent) view {
	initial := view{}
	if event.GetSnapshot() {
		return initial
	}
	if digest := w.request.GetResumeDigests()[overlap.Name]; digest != 0 && (digest == event.GetDigest() || w.request.GetResumeWithChanges() && len(event.GetCells()) > 0) {
		maps.Copy(initial, c.resumableViews[resumePoint{overlapSide{overlap, w.tile}, digest}])
	} else {
		c.addViolation(RuleWatch, record, "the first event of overlap %q is not a snapshot and does not resume an earlier watch", overlap.Name)
	}
	return initial
}

// checkWatchEvent holds an agreed event to P3. The client cannot see when the event's read began, so it uses
// the latest bound that it can prove. An event was sent after every write that it lists was sent. It was also
// sent after the stream's previous response was written; its own write may have waited for flow control. That
// says nothing about a forwarded event. The read began after the previous event was sent, and at most the timeout
// before this one was.
func (c *checker) checkWatchEvent(record *history.Record, w *watch, overlap *model.Overlap, watched *watchedOverlap, event *sheafv1.WatchEvent) {
	previousSentAfter := watched.sentAfter
	if event.GetSnapshot() {
		clear(watched.view)
		c.checkNoAbsentCell(record, event.GetCells())
	}
	changed := c.decodeCells(record, w.tile, overlap, event.GetCells())
	for key, listed := range changed {
		watched.view[key] = listed
		for _, listedWrite := range listed {
			watched.sentAfter = max(watched.sentAfter, listedWrite.sentAt)
		}
	}
	watched.receivedAt, watched.digest, watched.agreed = record.End, event.GetDigest(), c.checkStatus(record, overlap, event)
	if !watched.agreed {
		return
	}
	c.report.AgreedWatchEvents++
	if record.IsLibraryCall() {
		c.report.AgreedLibraryEvents++
	}
	// The Go client may resume at a deposed owner, whose lease a frozen clock prolongs.
	if event.GetVersion() < watched.highestVersion && (!record.IsLibraryCall() || c.didClocksRun(record, w, overlap, w.openedAt)) {
		c.addViolation(RuleChain, record, "overlap %q went from version %d to %d on one stream", overlap.Name, watched.highestVersion, event.GetVersion())
	}
	watched.highestVersion = max(watched.highestVersion, event.GetVersion())
	tile, drift := c.environment.tiles[w.tile], c.findClockDrift(record, w)
	sentAfter := max(watched.sentAfter, c.findReportedSendTime(record, w, drift))
	if slices.Equal(tile.listServingNodes(record, w.openedAt, record.End), []string{record.Node}) {
		sentAfter = max(sentAfter, w.writtenAfter)
	}
	start := max(previousSentAfter, sentAfter-time.Duration(float64(w.timeout)/(1-drift)))
	r := &read{record: record, tile: w.tile, start: start, view: watched.view}
	watched.partialEventCount++
	complete := event.GetSnapshot() || watched.partialEventCount*keysPerWatchEvent >= len(watched.view)
	if complete {
		r.keys, watched.partialEventCount = c.listKeys(overlap.Strips), 0
	} else {
		r.keys = slices.Collect(maps.Keys(changed))
		c.checkOrderedEvent(r, overlap)
	}
	// Unlike an explicit read, an event may rely on the clocks of both owners.
	if c.didClocksRun(record, w, overlap, start) {
		c.checkAgreed(r, overlap, event.GetVersion(), complete)
	} else {
		c.checkVersionContent(r, overlap, event.GetVersion(), complete)
	}
}

// didClocksRun reports that no clock on which an event may rely was frozen from a lease before start until record.
func (c *checker) didClocksRun(record *history.Record, w *watch, overlap *model.Overlap, start time.Duration) bool {
	e := c.environment
	return all(slices.Concat(e.tiles[w.tile].replicas, e.tiles[overlap.FindNeighbour(w.tile)].replicas, c.listCalledNodes(record)), func(name string) bool {
		return !e.findNode(name).frozenClock.intersects(start-maxLeaseDuration, record.End)
	})
}

// findClockDrift returns the share by which the clock of a node that served the watch until record may be wrong.
func (c *checker) findClockDrift(record *history.Record, w *watch) float64 {
	if all(append(c.listCalledNodes(record), c.environment.tiles[w.tile].replicas...), func(name string) bool {
		return !c.environment.findNode(name).slewedClock.intersects(w.openedAt, record.End)
	}) {
		return maxClockDrift
	}
	return maxSlewedClockDrift
}

// wasWatchResponsive reports whether the called node and the tile's owner certainly ran from from to to.
func (c *checker) wasWatchResponsive(record *history.Record, w *watch, from, to time.Duration) bool {
	return c.environment.wasResponsive(record.Node, from, to) &&
		c.environment.wereResponsive(c.environment.tiles[w.tile].listServingNodes(record, from, to), from, to)
}

// findReportedSendTime returns a time before which the response was not sent, by its elapsed_ms, or 0. Frame
// order says nothing about a response that the node itself held back. This bound does, and no delay in transit
// affects it. It requires that the node ran, since a pause may fall between an event's last check and elapsed_ms.
func (c *checker) findReportedSendTime(record *history.Record, w *watch, drift float64) time.Duration {
	if record.IsLibraryCall() {
		return c.findLibrarySendTime(record, w, drift)
	}
	elapsedMs := float64(record.Response.(*sheafv1.WatchResponse).GetElapsedMs())
	sentAt := min(record.End, w.openedAt+time.Duration(elapsedMs*(1-drift))*time.Millisecond)
	if !c.wasWatchResponsive(record, w, sentAt-timingTolerance, sentAt) {
		return 0
	}
	return sentAt - timingTolerance
}

// checkWatchDeadlines judges the time for which the client has regarded an overlap as agreed: from the last
// event until record.
func (c *checker) checkWatchDeadlines(record *history.Record, w *watch, overlap *model.Overlap, watched *watchedOverlap) {
	if !watched.agreed || record.IsLibraryCall() {
		return
	}
	// Until record.Start the client had read all that the node had sent.
	agreedUntil := record.Start
	// A pause at one end of the gap does not excuse the other.
	if maxGap := w.heartbeat + max(w.timeout, silenceDeadline) + timingTolerance; agreedUntil-watched.receivedAt > maxGap &&
		(c.wasWatchResponsive(record, w, watched.receivedAt, watched.receivedAt+maxGap) || c.wasWatchResponsive(record, w, agreedUntil-maxGap, agreedUntil)) {
		c.addViolation(RuleWatch, record, "overlap %q had no event since %v, with a heartbeat interval of %v", overlap.Name, watched.receivedAt, w.heartbeat)
	}
	// Every pair of possible owners must be silent, so any one of them yields the candidates.
	e := c.environment
	servingNodes := e.tiles[w.tile].listServingNodes(record, watched.receivedAt, watched.receivedAt)
	neighbours := e.tiles[overlap.FindNeighbour(w.tile)].listOwners(watched.receivedAt, watched.receivedAt)
	silences := e.findLink(neighbours[0], servingNodes[0]).certainlySilent
	for _, silence := range silences[silences.findFirstEndingAfter(watched.receivedAt):] {
		if silence.from > agreedUntil {
			break
		}
		deadline := max(silence.from+silenceDeadline+timingTolerance, watched.receivedAt)
		from := deadline - silenceDeadline - timingTolerance
		if !all(e.tiles[overlap.FindNeighbour(w.tile)].listOwners(from, deadline), func(neighbour string) bool {
			return all(e.tiles[w.tile].listServingNodes(record, from, deadline), func(node string) bool {
				return e.findLink(neighbour, node).certainlySilent.contains(from, deadline)
			})
		}) {
			continue
		}
		c.countCase(RuleWatchSilence)
		if deadline < agreedUntil && c.wasWatchResponsive(record, w, from, deadline) {
			c.addViolation(RuleWatchSilence, record, "overlap %q was still agreed at %v, although its neighbour had been silent since %v",
				overlap.Name, deadline, silence.from)
		}
	}
}
