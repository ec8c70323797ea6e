package tile

import (
	"cmp"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A tile shows a neighbour's cell before it has committed it only if its log marks the strip as open towards that
// neighbour, so that its next owner knows whom to ask. A two-tile strip opens with its first learned cell. A wide strip
// opens towards each neighbour separately, and only while the network is so slow that the overlap's readers would time out.

type stripState uint8

const (
	// stripSealed has all of its cells in the log, or in records before a pending RecordSeal.
	stripSealed stripState = iota
	// stripOpening waits for the commit of the marker that opens it, or that adds a neighbour.
	stripOpening
	stripOpen
	// stripUncertain has lost a marker to an abort. Another owner may still adopt that marker.
	stripUncertain
)

// stripLogging says how the learned cells of a strip enter the log.
type stripLogging struct {
	stripDeparture
	earlyOpening
	state       stripState
	isStale     bool
	markerCount uint32
	learnedAt   time.Duration
	// unloggedCount counts the strip's cells in learnedLog.unlogged.
	unloggedCount int
	// wholeViewOrigin is the neighbour of which the loaded log has a whole view, or 0; see whole_views.go.
	wholeViewOrigin cell.TileID
}

// isMarkedOpen reports that the log may mark strip as open towards the neighbour of overlap.
func (c *tileContent) isMarkedOpen(strip *topology.LocalStrip, overlap *topology.LocalOverlap) bool {
	return c.strips[strip.Index].state != stripSealed &&
		(len(strip.Members) < gossip.MinWideStripSize || slices.Contains(c.openNeighbours[strip.Index], overlap.NeighbourID))
}

// mayShow reports that an update from source need not wait for its commit. A broadcast, whose source is nil,
// always waits, because it also reaches a deposed owner.
func (t *ownedTile) mayShow(update section.Update, source *agreement.Endpoint) bool {
	strip := update.Cell.Strip
	if t.strips[strip.Index].state != stripOpen || source == nil {
		return false
	}
	return !isWide(strip) || t.host.Link.IsSlow() && t.isMarkedOpen(strip.LocalStrip, source.Overlap) && isWrittenByNeighbour(update, source)
}

// isWrittenByNeighbour reports that update adds no live write of a tile other than the neighbour of source, and is no purge,
// which names no tile. A third tile's write is shown only after its commit, whoever relays it (P7).
func isWrittenByNeighbour(update section.Update, source *agreement.Endpoint) bool {
	strip, joined := update.Cell.Strip, update.GetJoined()
	origin := strip.Members[strip.MemberIndexes[source.Overlap.NeighbourID]].Origin
	for entry := range joined.OmitKnown(update.Cell.Register()).Entries() {
		if entry.IsLive() && entry.Origin != origin {
			return false
		}
	}
	return !joined.IsEmpty()
}

// openStrip lets the following cells from source on the strip of update be shown at once, if that is worth a marker.
func (t *ownedTile) openStrip(update section.Update, source *agreement.Endpoint) {
	strip := update.Cell.Strip
	switch logging := &t.strips[strip.Index]; {
	case source == nil || !t.mayOpen(strip):
	case !isWide(strip):
		if logging.state == stripSealed || logging.state == stripUncertain {
			t.appendMarker(strip, stored.Record{Type: stored.RecordOpen}, stripOpening)
		}
	// A wide strip must be sealed after an abort, since the log may then lack any of its neighbours.
	case logging.state != stripUncertain && t.host.Link.IsSlow() && source.HasShortTimeout() &&
		!t.isMarkedOpen(strip.LocalStrip, source.Overlap) && isWrittenByNeighbour(update, source):
		if isSealPending := logging.state == stripSealed && len(t.openNeighbours[strip.Index]) > 0; !isSealPending {
			logging.learnedAt = t.host.Clock.Now
			t.addOpenNeighbour(strip, source.Overlap.NeighbourID)
			t.appendMarker(strip, stored.Record{Type: stored.RecordOpenTowards, Neighbour: source.Overlap.NeighbourID}, stripOpening)
		}
	}
}

func (t *ownedTile) mayOpen(strip *section.Strip) bool {
	logging := &t.strips[strip.Index]
	// An owner with an outdated definition may have missed the departure that has sealed the strip.
	return !t.isClosing() && !logging.isSealing && (logging.state == stripOpen || t.hasCurrentDefinition())
}

func (t *ownedTile) sealStrip(strip *section.Strip) {
	t.appendMarker(strip, stored.Record{Type: stored.RecordSeal}, stripSealed)
	t.logWholeView(strip)
}

func (t *ownedTile) appendMarker(strip *section.Strip, marker stored.Record, state stripState) {
	logging := &t.strips[strip.Index]
	logging.state, logging.markerCount, marker.Strip = state, logging.markerCount+1, strip.StoredID
	markerCount := logging.markerCount
	t.Append(marker.Append(nil), finishFunc(func(err error) {
		switch {
		case err != nil:
			logging.state = stripUncertain
		case logging.markerCount != markerCount:
		case logging.state == stripOpening:
			logging.state = stripOpen
		default:
			delete(t.openNeighbours, strip.Index)
		}
		if t.isActive && logging.state != stripSealed {
			t.logTimer.SetNoLaterThan(t.host.Clock.Now + logInterval)
			t.scheduleProbes()
		}
	}))
}

func (c *tileContent) addOpenNeighbour(strip *section.Strip, neighbour cell.TileID) {
	if !slices.Contains(c.openNeighbours[strip.Index], neighbour) {
		c.openNeighbours[strip.Index] = append(c.openNeighbours[strip.Index], neighbour)
	}
}

// loadMarker applies a stored.RecordOpen, stored.RecordOpenTowards or stored.RecordSeal.
func (c *tileContent) loadMarker(strip *section.Strip, marker *stored.Record) {
	c.strips[strip.Index].state = stripOpen
	switch {
	case marker.Type == stored.RecordOpenTowards:
		c.addOpenNeighbour(strip, marker.Neighbour)
	case marker.Type != stored.RecordOpen:
		c.strips[strip.Index].state = stripSealed
		delete(c.openNeighbours, strip.Index)
	case isWide(strip):
		// The strip had two members then, and is sealed before they part, so the marker means the neighbour which joined first.
		getJoinRevision := func(overlap *topology.LocalOverlap) uint64 {
			return strip.Members[strip.MemberIndexes[overlap.NeighbourID]].JoinRevision
		}
		first := slices.MinFunc(strip.Overlaps, func(a, b *topology.LocalOverlap) int { return cmp.Compare(getJoinRevision(a), getJoinRevision(b)) })
		for _, overlap := range strip.Overlaps {
			if getJoinRevision(overlap) == getJoinRevision(first) {
				c.addOpenNeighbour(strip, overlap.NeighbourID)
			}
		}
	}
}

// restateMarkers appends the markers of an open strip for a log rewrite.
func (t *ownedTile) restateMarkers(strip *section.Strip) {
	if !isWide(strip) {
		t.logRewriter.logMarker(stored.Record{Type: stored.RecordOpen, Strip: strip.StoredID})
		return
	}
	for _, neighbour := range t.openNeighbours[strip.Index] {
		t.logRewriter.logMarker(stored.Record{Type: stored.RecordOpenTowards, Strip: strip.StoredID, Neighbour: neighbour})
	}
}
