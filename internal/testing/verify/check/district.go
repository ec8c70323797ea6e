package check

// The watch of a district has one copy for each overlap, private strip and wide strip. An agreed event is held to P3 on the strips
// whose cells it delivers. On a wide strip, an overlap's agreed event also needs the strip's copy to be as fresh as P3(b) requires.

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// district is the state that the client of one such stream has accumulated.
type district struct {
	request      *sheafv1.WatchRequest
	openedAt     time.Duration
	overlapViews map[*model.Overlap]view
	stripViews   map[*model.Strip]view
}

func (c *checker) openDistrict(record *history.Record, request *sheafv1.WatchRequest) {
	c.districts[record.Stream] = &district{request, record.Start, map[*model.Overlap]view{}, map[*model.Strip]view{}}
}

func (d *district) hasTile(tile *model.Tile) bool {
	return slices.Contains(d.request.GetTiles(), tile.Name)
}

func (d *district) hasStrip(strip *model.Strip) bool {
	return len(d.request.GetStrips()) == 0 || slices.Contains(d.request.GetStrips(), strip.Name)
}

// findReporter returns the tile that reports overlap.
func (d *district) findReporter(overlap *model.Overlap) *model.Tile {
	if d.hasTile(overlap.Tiles[0]) {
		return overlap.Tiles[0]
	}
	return overlap.Tiles[1]
}

func (c *checker) checkDistrictEvents(record *history.Record, d *district) {
	start, didClocksRun := c.findDistrictReadStart(record, d)
	for _, event := range record.Response.(*sheafv1.WatchResponse).GetEvents() {
		c.report.WatchEvents++
		c.countCase(RuleDistrict)
		tile, strip := c.model.Tiles[event.GetTile()], c.model.Strips[event.GetStrip()]
		overlap := c.model.Overlaps[cmp.Or(event.GetOverlap(), event.GetSourceOverlap())]
		r := &read{record: record, tile: tile, start: start}
		switch {
		case tile == nil || !d.hasTile(tile) || overlap != nil && !d.hasTile(d.findReporter(overlap)) || strip != nil && !d.hasStrip(strip):
			c.addViolation(RuleDistrict, record, "the event {%v} is outside the district", event)
		case strip != nil && overlap != nil:
			c.checkWideStripEvent(r, d, strip, overlap, event, didClocksRun)
		case strip != nil:
			r.view, r.keys = applyDistrictEvent(c, d.stripViews, strip, r, nil, event), c.listKeys([]*model.Strip{strip})
			if event.GetStatus() == sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED && didClocksRun {
				c.checkReadYourWrites(r)
			}
		case overlap != nil && tile == d.findReporter(overlap):
			c.checkDistrictOverlapEvent(r, d, overlap, event, didClocksRun)
		case event.GetOverlap() != "" || event.GetStrip() != "" || event.GetStatus() != sheafv1.OverlapStatus_OVERLAP_STATUS_UNSETTLED:
			c.addViolation(RuleDistrict, record, "the event {%v} is of no strip and of no overlap that its tile reports", event)
		}
	}
}

// findDistrictReadStart is findReportedSendTime less the timeout. Any node may serve a part of a district.
func (c *checker) findDistrictReadStart(record *history.Record, d *district) (start time.Duration, didClocksRun bool) {
	drift, didClocksRun := maxClockDrift, true
	elapsedMs := float64(record.Response.(*sheafv1.WatchResponse).GetElapsedMs())
	for _, node := range c.model.File.Nodes {
		state := c.environment.findNode(node.Name)
		if state.slewedClock.intersects(d.openedAt, record.End) {
			drift = maxSlewedClockDrift
		}
		didClocksRun = didClocksRun && !state.frozenClock.intersects(d.openedAt-maxLeaseDuration, record.End)
	}
	sentAt := min(record.End, d.openedAt+time.Duration(elapsedMs*(1-drift))*time.Millisecond)
	if !c.environment.wasResponsive(record.Node, sentAt-timingTolerance, sentAt) {
		return d.openedAt, didClocksRun
	}
	timeout := time.Duration(cmp.Or(d.request.GetTimeoutMs(), defaultTimeoutMs)) * time.Millisecond
	return max(d.openedAt, sentAt-timingTolerance-time.Duration(float64(timeout)/(1-drift))), didClocksRun
}

// applyDistrictEvent returns the copy of subject after event, whose cells are in the coordinates of r.tile.
func applyDistrictEvent[Subject comparable](
	c *checker, views map[Subject]view, subject Subject, r *read, overlap *model.Overlap, event *sheafv1.WatchEvent,
) view {
	if event.GetSnapshot() {
		views[subject] = view{}
		c.checkNoAbsentCell(r.record, event.GetCells())
	}
	if views[subject] == nil {
		if event.GetReason() != sheafv1.UnsettledReason_UNSETTLED_REASON_NODE_UNREACHABLE {
			c.addViolation(RuleDistrict, r.record, "the first event of %q is not a snapshot", event.GetOverlap()+event.GetStrip())
		}
		return view{}
	}
	for key, listed := range c.decodeCells(r.record, r.tile, overlap, event.GetCells()) {
		views[subject][key] = listed
	}
	return views[subject]
}

func (c *checker) checkDistrictVersion(r *read, overlap *model.Overlap, version uint64, didClocksRun bool) {
	c.report.AgreedWatchEvents++
	if didClocksRun {
		c.checkAgreed(r, overlap, version, false)
	} else {
		c.checkVersionContent(r, overlap, version, false)
	}
}

// checkWideStripEvent judges the event as one of the source's own tile.
func (c *checker) checkWideStripEvent(r *read, d *district, strip *model.Strip, source *model.Overlap, event *sheafv1.WatchEvent, didClocksRun bool) {
	reference, moved := r.tile, proto.CloneOf(event)
	r.tile = d.findReporter(source)
	for _, cell := range moved.GetCells() {
		key := c.findKey(r.tile, cell.GetStrip(), cell.GetField(), cell.GetKey())
		if key == nil || key.strip != strip || !slices.Contains(strip.Tiles, reference) {
			c.addViolation(RuleDistrict, r.record, "cell {%v} is not of strip %q at tile %q", cell, strip.Name, reference.Name)
			return
		}
		values := []*sheafv1.Value{cell.GetValue()}
		for _, conflict := range cell.GetConflicts() {
			values = append(values, conflict.GetValue())
		}
		for _, listed := range values {
			if integer, isInteger := listed.GetKind().(*sheafv1.Value_Integer); isInteger {
				integer.Integer = key.toRootValue(reference, listed).transform(key.toRoot[r.tile].Invert(), key.field).integer
			}
		}
	}
	r.view, r.keys = applyDistrictEvent(c, d.stripViews, strip, r, nil, moved), c.listKeys([]*model.Strip{strip})
	if c.checkStatus(r.record, source, event) {
		c.checkDistrictVersion(r, source, event.GetVersion(), didClocksRun)
	}
}

func (c *checker) checkDistrictOverlapEvent(r *read, d *district, overlap *model.Overlap, event *sheafv1.WatchEvent, didClocksRun bool) {
	r.view = applyDistrictEvent(c, d.overlapViews, overlap, r, overlap, event)
	if !c.checkStatus(r.record, overlap, event) {
		return
	}
	var delivered []*model.Strip
	for _, strip := range overlap.Strips {
		switch {
		case !d.hasStrip(strip):
		case len(strip.Tiles) <= 2:
			delivered = append(delivered, strip)
		case didClocksRun:
			c.checkCopyIsFresh(r, overlap, strip, d.stripViews[strip])
		}
	}
	r.keys = c.listKeys(delivered)
	c.checkDistrictVersion(r, overlap, event.GetVersion(), didClocksRun)
}

// checkCopyIsFresh also accepts the overlap's own copy, which has the strip until a generation makes that wide.
func (c *checker) checkCopyIsFresh(r *read, overlap *model.Overlap, strip *model.Strip, copied view) {
	inOverlap := &read{record: r.record, tile: r.tile, start: r.start, view: r.view, keys: c.listKeys([]*model.Strip{strip})}
	inStrip := *inOverlap
	inStrip.view = copied
	for _, tile := range overlap.Tiles {
		if missing := inStrip.findUnseenAcknowledged(tile); missing != nil && inOverlap.findUnseenAcknowledged(tile) != nil {
			c.addViolation(RuleDistrict, r.record, "overlap %q is agreed while the copy has %v for %s, which lacks %s: acknowledged at %v, before %v",
				overlap.Name, copied[missing.key], missing.key, missing, missing.request.acknowledgedAt, r.start)
		}
	}
}
