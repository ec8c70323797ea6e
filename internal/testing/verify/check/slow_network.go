package check

import (
	"slices"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// The exception of docs/reference/promises.md: if every round trip of a node has taken slowRoundTrip or more for slowPeriod,
// its tiles show a neighbour's writes to a wide strip before their commit, and a failover within uncommittedPeriod may lack them.
const (
	slowRoundTrip     = 20 * time.Millisecond
	slowPeriod        = 400 * time.Millisecond
	uncommittedPeriod = 30 * time.Second
	// clockRatePercentError is the fault model's limit for a node's monotonic clock.
	clockRatePercentError = 10
)

// computeMinDuration returns the shortest real time in which a node's clock can advance by duration.
func computeMinDuration(duration time.Duration) time.Duration {
	return duration * 100 / (100 + clockRatePercentError)
}

// addWriteLatency extends slowWrites with an acknowledged write.
func (t *tileFacts) addWriteLatency(start, end time.Duration) {
	last := len(t.slowWrites) - 1
	wasSlow := last >= 0 && t.slowWrites[last].to == forever
	if end-start < slowRoundTrip {
		if t.fastWriteAt = max(t.fastWriteAt, start); wasSlow {
			t.slowWrites[last].to = end
		}
	} else if !wasSlow && end > t.fastWriteAt+slowPeriod {
		t.slowWrites = append(t.slowWrites, interval{t.fastWriteAt + slowPeriod, forever})
	}
}

// addCommit extends the owner's fastNetwork with an acknowledged write, which includes a round trip to a backup.
// A request with a producer proves none, because it may be a retry.
func (e *environment) addCommit(record *history.Record, message *sheafv1.WriteRequest) {
	if record.Owner == "" || message.GetProducerId() != "" || len(message.GetWrites()) == 0 || record.End-record.Start >= computeMinDuration(slowRoundTrip) {
		return
	}
	node, span := e.findNode(record.Owner), interval{record.End, record.Start + computeMinDuration(slowPeriod)}
	node.fastNetwork = append(node.fastNetwork, span)
}

// mayHaveBeenSlow reports whether an owner of tile may have had only slow round trips for slowPeriod, at some time from from to to.
// That takes a cause, which is slow writes or a fault that has delayed messages for slowPeriod, and no fast commit of any tile of the node.
func (e *environment) mayHaveBeenSlow(tile *tileFacts, from, to time.Duration) bool {
	isSlowDuring := func(cause interval) bool {
		start, end := max(from, cause.from), min(to, cause.to)
		return start <= end && slices.ContainsFunc(tile.listOwners(start, end), func(name string) bool { return !e.findNode(name).fastNetwork.contains(start, end) })
	}
	return slices.ContainsFunc(tile.slowWrites, isSlowDuring) || slices.ContainsFunc(e.possibleLoss, func(loss interval) bool {
		return isSlowDuring(interval{loss.from + computeMinDuration(slowPeriod), loss.to + faultDelay})
	})
}

// lacksOnlyUncommittedWrites reports that r has all that its tile held of k, except writes that the exception covers.
func (c *checker) lacksOnlyUncommittedWrites(r *read, k *key) bool {
	facts := c.environment.tiles[r.tile]
	span, _ := facts.findSpan(scopeDisks, r.start, r.record.End)
	held := k.findTimelines(r.tile).held[scopeDisks]
	// Each missing sibling needs the exception on its own, and so does what the tile held before it.
	for pending, index := []time.Duration{r.start}, 0; index < len(pending); index++ {
		for _, w := range held.findBefore(pending[index], span) {
			if r.view[k].findMissing(siblings{w}, r.record.End) == nil {
				continue
			}
			shownAt := held[slices.IndexFunc(held, func(entry timelineEntry) bool { return slices.Contains(entry.frontier, w) })].at
			if !c.mayHaveBeenUncommitted(r.tile, w, shownAt) {
				return false
			}
			if !slices.Contains(pending, shownAt) {
				pending = append(pending, shownAt)
			}
		}
	}
	return true
}

// mayHaveBeenUncommitted reports whether the exception covers w, which tile first showed at shownAt.
func (c *checker) mayHaveBeenUncommitted(tile *model.Tile, w *write, shownAt time.Duration) bool {
	facts := c.environment.tiles[tile]
	isFromNeighbour := w.origin != tile.Name && slices.ContainsFunc(tile.Overlaps, func(overlap *model.Overlap) bool {
		return slices.Contains(overlap.Strips, w.key.strip) && slices.Contains(overlap.Tiles[:], c.model.Tiles[w.origin])
	})
	return isFromNeighbour && !facts.keptEpoch(w.sentAt, shownAt+uncommittedPeriod) && c.environment.mayHaveBeenSlow(facts, w.sentAt, shownAt)
}
