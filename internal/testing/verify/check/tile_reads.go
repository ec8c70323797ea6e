package check

import (
	"slices"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

func (c *checker) checkReadTile(record *history.Record) {
	request, response := record.Request.(*sheafv1.ReadTileRequest), record.Response.(*sheafv1.ReadTileResponse)
	tile := c.model.Tiles[request.GetTile()]
	if tile == nil {
		return
	}
	c.checkReadService(record, tile)
	if record.Failure != nil {
		c.checkReadError(record)
		return
	}
	c.report.Reads++
	r := &read{record: record, tile: tile, start: record.Start, view: c.decodeCells(record, tile, nil, response.GetCells())}
	wholeStrips := c.resolveTileRead(r, request, response)
	c.checkLocalValues(r, isTileReadConfirmed(request, response))

	agreedVersions := map[*model.Overlap]uint64{}
	for _, state := range response.GetOverlaps() {
		// An attached cluster may have gained overlaps during the run.
		overlap := c.model.Overlaps[state.GetOverlap()]
		if overlap == nil || !slices.Contains(tile.Overlaps, overlap) {
			continue
		}
		c.checkPlainRead(record, state.GetReason())
		if c.checkStatus(record, overlap, state) {
			agreedVersions[overlap] = state.GetVersion()
		}
		if request.GetLocal() && !slices.ContainsFunc(overlap.Strips, func(s *model.Strip) bool { return !slices.Contains(wholeStrips, s) }) {
			c.countNaivePolicy(r, overlap, state)
		}
	}
	if request.GetLocal() {
		c.final.noteLocalRead(c.phase, r)
		if len(agreedVersions) > 0 {
			c.addViolation(RuleSettledFlag, record, "a local read reports an overlap as agreed")
			clear(agreedVersions)
		}
	}
	if len(agreedVersions) > 0 {
		c.report.AgreedReads++
	}
	c.checkSettledFlags(r, agreedVersions)
}

// resolveTileRead sets the keys that r covers, and returns the strips of which it covers every key.
func (c *checker) resolveTileRead(r *read, request *sheafv1.ReadTileRequest, response *sheafv1.ReadTileResponse) []*model.Strip {
	if request.GetPageToken() != "" || response.GetNextPageToken() != "" {
		// A page says nothing about the keys that it does not list.
		for key := range r.view {
			r.keys = append(r.keys, key)
		}
		return nil
	}
	wholeStrips := r.tile.Strips
	if len(request.GetStrips())+len(request.GetKeys()) > 0 {
		wholeStrips = slices.DeleteFunc(slices.Clone(wholeStrips), func(s *model.Strip) bool { return !slices.Contains(request.GetStrips(), s.Name) })
	}
	r.keys = slices.Clip(c.listKeys(wholeStrips))
	for _, requested := range request.GetKeys() {
		key := c.findKey(r.tile, requested.GetStrip(), requested.GetField(), requested.GetKey())
		if key == nil {
			continue
		}
		if _, listed := r.view[key]; !listed {
			c.addViolation(RuleCells, r.record, "%s was requested and has no cell", key)
		}
		r.keys = append(r.keys, key)
	}
	return wholeStrips
}

// checkSettledFlags holds each settled cell to P3, on every overlap of the tile that carries its strip.
func (c *checker) checkSettledFlags(r *read, agreedVersions map[*model.Overlap]uint64) {
	response := r.record.Response.(*sheafv1.ReadTileResponse)
	isListed := func(overlap *model.Overlap) bool {
		return slices.ContainsFunc(response.GetOverlaps(), func(state *sheafv1.OverlapState) bool { return state.GetOverlap() == overlap.Name })
	}
	var settled []*key
	for _, cell := range response.GetCells() {
		if key := c.findKey(r.tile, cell.GetStrip(), cell.GetField(), cell.GetKey()); key != nil && cell.GetSettled() {
			c.countCase(RuleSettledFlag)
			settled = append(settled, key)
		}
	}
	c.checkOrdered(r, settled)
	for _, overlap := range r.tile.Overlaps {
		part := *r
		part.keys = slices.DeleteFunc(slices.Clone(settled), func(k *key) bool { return !slices.Contains(overlap.Strips, k.strip) })
		number, agreed := agreedVersions[overlap]
		if agreed {
			c.checkAgreed(&part, overlap, number, false)
		} else if len(part.keys) > 0 && (isListed(overlap) || !c.mayBeUnknown(r.record, c.added.overlaps[overlap.Name])) {
			c.addViolation(RuleSettledFlag, r.record, "%s is settled, but overlap %q is not agreed", part.keys[0], overlap.Name)
		}
	}
}
