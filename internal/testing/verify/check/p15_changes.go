package check

import (
	"cmp"
	"slices"
	"strings"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

const fullDiskFault = "full-disk"

type streamedTileID struct {
	stream uint64
	tile   *model.Tile
}

// streamedTile is what one consumer has received of one tile.
type streamedTile struct {
	position uint64
	// since is when the stream began, or went on after a gap. Earlier requests may be missing.
	since      time.Duration
	isStreamed map[*request]bool
	// latest is the streamed request that was first sent last.
	latest *request
	// unchecked holds the tile's acknowledged requests that no catch-up has covered, in order of acknowledgement.
	unchecked []*request
}

func (c *checker) checkChanges(record *history.Record) {
	for _, part := range record.Response.(*sheafv1.StreamChangesResponse).GetTiles() {
		tile := c.model.Tiles[part.GetTile()]
		if tile == nil {
			c.addViolation(RuleChanges, record, "the stream has the unknown tile %q", part.GetTile())
			continue
		}
		// A tile whose owner is late begins with its oldest change. That precedes the writers.
		isLateStart := part.GetGap() == sheafv1.Gap_GAP_BEFORE_START && c.streamedTiles[streamedTileID{record.Stream, tile}] == nil
		streamed := c.findStreamedTile(record, tile)
		if part.GetGap() != sheafv1.Gap_GAP_UNSPECIFIED && !isLateStart {
			// A node that is short of disk space drops its retained logs.
			if part.GetGap() != sheafv1.Gap_GAP_TRIMMED || !c.header.ExternalFaults && c.report.Faults[fullDiskFault] == 0 {
				c.addViolation(RuleChanges, record, "the stream of tile %q reports %v", tile.Name, part.GetGap())
			}
			streamed.since = record.End
		}
		for _, change := range part.GetChanges() {
			c.checkChange(record, tile, streamed, change)
		}
		if part.GetCaughtUp() {
			c.checkCaughtUp(record, tile, streamed)
		}
	}
}

func (c *checker) findStreamedTile(record *history.Record, tile *model.Tile) *streamedTile {
	id := streamedTileID{record.Stream, tile}
	if c.streamedTiles[id] == nil {
		added := &streamedTile{since: record.End, isStreamed: map[*request]bool{}}
		for _, r := range c.requests.all {
			if r.tile == tile && r.isAcknowledged() && len(r.writes) > 0 {
				added.unchecked = append(added.unchecked, r)
			}
		}
		slices.SortFunc(added.unchecked, func(a, b *request) int { return cmp.Compare(a.acknowledgedAt, b.acknowledgedAt) })
		c.streamedTiles[id] = added
	}
	return c.streamedTiles[id]
}

func (c *checker) checkChange(record *history.Record, tile *model.Tile, streamed *streamedTile, change *sheafv1.Change) {
	c.countCase(RuleChanges)
	if change.GetPosition() <= streamed.position {
		c.addViolation(RuleChanges, record, "the stream of tile %q has position %d after %d", tile.Name, change.GetPosition(), streamed.position)
	}
	streamed.position = change.GetPosition()
	// decodeListedWrite requires that each was sent with its value, and not refused.
	var writes []*write
	for _, changed := range change.GetWrites() {
		key := c.findKey(tile, changed.GetStrip(), changed.GetField(), changed.GetKey())
		if key == nil {
			continue // It is of a strip or a field of the branch.
		}
		version := &sheafv1.Version{Timestamp: changed.GetTimestamp(), Origin: tile.Name}
		if known := key.writes[toVersion(version)]; changed.GetDeleted() && (known == nil || !known.hasValue) {
			continue // A delete that was never acknowledged has no value by which to find its request.
		}
		listed := &sheafv1.Conflict{Value: changed.GetValue(), Deleted: changed.GetDeleted(), Version: version}
		writes = append(writes, c.decodeListedWrite(record, tile, nil, key, listed))
	}
	// The Go client merges calls into one request, so its changes may hold several of the history's.
	mayBeMerged := strings.HasPrefix(change.GetProducerId(), "@")
	for len(writes) > 0 {
		r := writes[0].request
		if r == nil || !r.isAcknowledged() {
			writes = writes[1:]
			continue
		}
		count := min(len(r.writes), len(writes))
		if !slices.Equal(writes[:count], r.writes) || count < len(writes) && !mayBeMerged || streamed.isStreamed[r] {
			c.addViolation(RuleChanges, record, "the stream of tile %q has %v, expected the request %v once", tile.Name, writes, r.writes)
		}
		c.checkStreamOrder(record, streamed, r)
		writes = writes[count:]
	}
}

func (c *checker) checkStreamOrder(record *history.Record, streamed *streamedTile, r *request) {
	if latest := streamed.latest; latest != nil && r.acknowledgedAt < latest.start {
		c.addViolation(RuleChanges, record, "the stream of tile %q has %v, acknowledged at %v, after %v, which was first sent at %v",
			r.tile.Name, r.writes, r.acknowledgedAt, latest.writes, latest.start)
	}
	if streamed.latest == nil || r.start > streamed.latest.start {
		streamed.latest = r
	}
	streamed.isStreamed[r] = true
}

// checkCaughtUp requires each request that was acknowledged before the call began.
func (c *checker) checkCaughtUp(record *history.Record, tile *model.Tile, streamed *streamedTile) {
	for len(streamed.unchecked) > 0 && streamed.unchecked[0].acknowledgedAt < record.Start {
		r := streamed.unchecked[0]
		streamed.unchecked = streamed.unchecked[1:]
		if r.start > streamed.since && !streamed.isStreamed[r] {
			c.addViolation(RuleChanges, record, "the stream of tile %q has caught up without %v, acknowledged at %v",
				tile.Name, r.writes, r.acknowledgedAt)
		}
	}
}
