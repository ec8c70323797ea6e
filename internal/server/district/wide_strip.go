package district

import (
	"context"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/coverage"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// A source is replaced by an overlap that is agreed, if it has not been agreed itself for the watch's timeout, or if most
// overlaps have cells that it lacks, as on the smaller side of a partition. Each replacement may cost a snapshot, so the next
// must wait, and twice as long each time until a source works.
const minSwitchInterval, maxSwitchInterval = 500 * time.Millisecond, 30 * time.Second

// watchedOverlap is an overlap or a private strip in the feed of a tile.
type watchedOverlap struct {
	tile, name string
	// isAgreed, digest and sentAt are those of the last event that the client has got.
	isAgreed bool
	digest   uint64
	sentAt   time.Duration
	// requirements has an entry for each wide strip. isWithheld is set if the last agreed event failed one of them.
	requirements map[*wideStrip]*coverage.State
	isWithheld   bool
}

// wideStrip is the client's copy of a wide strip.
type wideStrip struct {
	name string
	// feed is nil while the strip has no source. overlap is that of the last one.
	feed    *feed
	overlap string
	// copy is what the sent events prove. digest resumes from them, and resumesWithChanges is as in the request.
	copy                         coverage.State
	digest                       uint64
	resumesWithChanges, hasEvent bool
	// overlaps holds those that require the strip, of which withheldCount have isWithheld.
	overlaps      map[*watchedOverlap]bool
	withheldCount int
	// isAgreed is the status of the last event, which was sent at sentAt. workedAt is when the source was last agreed and
	// served most overlaps.
	isAgreed                   bool
	sentAt, workedAt           time.Duration
	switchedAt, switchInterval time.Duration
}

func (o *watchedOverlap) leaveStrips() {
	o.setWithheld(false)
	for strip := range o.requirements {
		delete(strip.overlaps, o)
	}
}

func (o *watchedOverlap) setWithheld(isWithheld bool) {
	if isWithheld == o.isWithheld {
		return
	}
	o.isWithheld = isWithheld
	for strip := range o.requirements {
		if isWithheld {
			strip.withheldCount++
		} else {
			strip.withheldCount--
		}
	}
}

// applyRequirements takes the reports of an event that has arrived, and gives each of their strips a source that works.
func (w *watch) applyRequirements(ctx context.Context, overlap *watchedOverlap, event *codec.WatchEvent) error {
	for _, report := range event.Coverage {
		strip := w.strips[report.Strip]
		if strip == nil {
			if err := w.ReserveFeeds(1); err != nil {
				return err
			}
			strip = &wideStrip{name: report.Strip, overlaps: map[*watchedOverlap]bool{}}
			strip.digest, strip.resumesWithChanges = w.stripDigests[strip.name], w.Request.ResumeWithChanges
			w.strips[strip.name] = strip
		}
		if overlap.requirements == nil {
			overlap.requirements = map[*wideStrip]*coverage.State{}
		}
		if !strip.overlaps[overlap] {
			overlap.setWithheld(false)
			overlap.requirements[strip], strip.overlaps[overlap] = new(coverage.State), true
		}
		overlap.requirements[strip].Apply(report)
		if strip.feed == nil || event.Status == node.StatusAgreed && w.isBetterSource(overlap, strip) {
			w.startSource(ctx, strip, overlap)
		}
	}
	return nil
}

func (w *watch) isBetterSource(candidate *watchedOverlap, strip *wideStrip) bool {
	now := w.Now()
	if candidate.name == strip.overlap || now < strip.switchedAt+strip.switchInterval {
		return false
	}
	if !strip.isAgreed || now > strip.sentAt+w.heartbeatInterval+w.timeout {
		return now > strip.workedAt+w.timeout
	}
	return candidate.isWithheld && now > strip.workedAt+2*w.heartbeatInterval && strip.lacksMajority()
}

func (s *wideStrip) lacksMajority() bool { return 2*s.withheldCount > len(s.overlaps) }

func (w *watch) startSource(ctx context.Context, strip *wideStrip, overlap *watchedOverlap) {
	if strip.feed != nil {
		strip.feed.cancel()
	}
	strip.feed, strip.overlap = &feed{tile: overlap.tile, source: strip}, overlap.name
	strip.switchedAt, strip.switchInterval = w.Now(), min(max(2*strip.switchInterval, minSwitchInterval), maxSwitchInterval)
	request := w.newRequest(overlap.tile)
	request.Overlaps, request.ResumeWithChanges = []string{overlap.name}, strip.resumesWithChanges || strip.hasEvent
	if strip.digest != 0 {
		request.ResumeDigests = map[string]uint64{overlap.name: strip.digest}
	}
	w.startFeed(ctx, strip.feed, request, &sheafv1.DistrictPart{TileIds: w.TileIDs, SourceStrip: strip.name, ClockId: w.clockID})
}

// detachFeed follows the end of the source, and returns the event that tells the client. The next report starts another.
func (s *wideStrip) detachFeed() []codec.WatchEvent {
	hasAnswered := s.feed.overlaps != nil
	s.feed.cancel()
	s.feed, s.isAgreed = nil, false
	if !hasAnswered {
		return nil
	}
	return []codec.WatchEvent{codec.NewUnreachableEvent(s.overlap, s.digest, false)}
}

// applyEvent takes an event of the source that is about to be sent, and returns the events that must precede it.
func (s *wideStrip) applyEvent(event *codec.WatchEvent) (withdrawals []codec.WatchEvent) {
	if len(event.Coverage) == 0 {
		return nil
	}
	report := event.Coverage[0]
	switch mayHaveParts := event.IsPartial() || event.Size >= maxResponseBytes; {
	case mayHaveParts && (event.IsSnapshot || report.IsFirst):
		s.copy.Suspend()
	case report.IsFirst:
		s.copy.Apply(report)
	default:
		return nil
	}
	for overlap := range s.overlaps {
		if overlap.isAgreed && !s.copy.Includes(overlap.requirements[s]) {
			withdrawals = append(withdrawals, overlap.withdrawAgreement())
		}
	}
	return withdrawals
}

func (s *wideStrip) recordSent(from *feed, event *codec.WatchEvent, now time.Duration) {
	if from != s.feed {
		return
	}
	isAgreed := event.Status == node.StatusAgreed
	if isAgreed && !s.lacksMajority() {
		s.workedAt, s.switchInterval = now, min(s.switchInterval, minSwitchInterval)
	} else if s.isAgreed && !isAgreed {
		s.workedAt = now
	}
	s.digest, s.hasEvent, s.isAgreed, s.sentAt = event.ResumeDigest(), true, isAgreed, now
	switch {
	case len(event.Coverage) == 0:
	case event.IsPartial():
		s.switchedAt = now // Another source would begin again.
	default:
		s.copy.Apply(event.Coverage[0])
	}
}

func (o *watchedOverlap) isCovered() bool {
	for strip, required := range o.requirements {
		if !strip.copy.Includes(required) {
			return false
		}
	}
	return true
}

// checkCoverage unsettles an agreed event that is about to be sent, if the client lacks cells of its version.
func (o *watchedOverlap) checkCoverage(event *codec.WatchEvent) {
	o.setWithheld(event.Status == node.StatusAgreed && !o.isCovered())
	if o.isWithheld {
		event.Withhold()
	}
}

// isCovered reports that checkCoverage would unsettle none of the events.
func (s *submission) isCovered() bool {
	for index := range s.events {
		event := &s.events[index]
		if overlap := s.feed.overlaps[event.Overlap.Name]; overlap != nil && event.Status == node.StatusAgreed && !overlap.isCovered() {
			return false
		}
	}
	return true
}
