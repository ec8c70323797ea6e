package tile

import (
	"fmt"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/claim"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// takeoverInterval is the time between two checks of a takeover, during which the strip grants no claim.
const takeoverInterval = 20 * time.Millisecond

// claimTakeover logs what package claim needs to know of the tile's past.
type claimTakeover struct {
	// startedAt is the node time at which the owner epoch began, and so after the last claim of an earlier deciding tile.
	startedAt    time.Duration
	pendingCount int
	timer        timer.Timer
	// maxTimestamps holds earlier results of findMaxClaimTimestamp, which never falls.
	maxTimestamps map[claimScope]uint64
}

type claimScope struct {
	strip topology.StripID
	field topology.FieldID
}

func (c *tileContent) loadClaimRecord(record *stored.Record) {
	if record.Type == stored.RecordClaimsLost || c.section.StripsByStoredID[record.Strip] != nil {
		c.authority.ApplyRecord(record)
	}
}

func (t *ownedTile) startTakeover() {
	h := t.host
	t.takeover.startedAt = h.Clock.Now
	h.Clock.Init(&t.takeover.timer, t.advanceTakeover)
	for _, strip := range t.section.Strips {
		if t.authority.NeedsTakeover(strip.LocalStrip) {
			t.GetTree(strip).CollectClaims()
			t.purger.Schedule()
		}
	}
	t.collectFutureWrites()
	t.advanceTakeover()
}

// computeTakeoverAgeMs returns the least age of a claim that an earlier deciding tile may have committed.
func (t *ownedTile) computeTakeoverAgeMs() uint64 {
	return uint64((t.host.Clock.Now - t.takeover.startedAt).Milliseconds())
}

// makeLostClaimsRecord returns nil if the cluster has no claims.
func (t *ownedTile) makeLostClaimsRecord() *stored.Record {
	installed := t.host.Installed
	if !topology.HasExclusiveField(installed.Local.Fields) {
		return nil
	}
	return &stored.Record{Type: stored.RecordClaimsLost, Revision: installed.State.Revision}
}

func (t *ownedTile) advanceTakeover() {
	mayAppend, isWaiting := t.takeover.pendingCount == 0 && t.CheckWritable() == nil, false
	for _, strip := range t.section.Strips {
		if !t.authority.NeedsTakeover(strip.LocalStrip) {
			continue
		}
		isWaiting = true
		if mayAppend && t.holdsAllClaims(strip) {
			covered := claim.ComputeCoveredTime(t.findMaxClaimTimestamp(strip, nil), strip.TakeoverCount)
			issueTime := t.producers.ComputeIssueTimeBound(covered/1000, t.host.Clock.Wall)
			t.appendClaimRecord(&stored.Record{Type: stored.RecordTakeover, Strip: strip.StoredID, Watermark: issueTime})
		}
	}
	if isWaiting {
		t.takeover.timer.SetAfter(takeoverInterval)
	}
}

// holdsAllClaims need not wait for the learned cells to be logged: a later owner refuses writes until it has them again (P4).
func (t *ownedTile) holdsAllClaims(strip *section.Strip) bool {
	return t.GetTree(strip).FindOverlapWithMissingClaims() == nil && !t.purger.IsJoining(strip) && !t.host.Installed.State.IsRestoring()
}

// DescribeTakeover returns "" unless the node owns tile, and that refuses a strip's claims while it waits for a neighbour.
func (h *Host) DescribeTakeover(tile cell.TileID) string {
	t := h.tiles[tile]
	if t == nil || !t.takeover.timer.IsArmed() {
		return ""
	}
	for _, strip := range t.section.Strips {
		if !t.authority.NeedsTakeover(strip.LocalStrip) {
			continue
		}
		if overlap := t.GetTree(strip).FindOverlapWithMissingClaims(); overlap != nil {
			return fmt.Sprintf("it has become the deciding tile of strip %q, and grants no claim until the earlier ones arrive through "+
				"overlap %q; reconnect the strip's tiles on that side", strip.Name, overlap.Name)
		}
	}
	return ""
}

// isCoveredByNextTakeover reports that the next successor refuses a producer of that time, whatever the timestamp of its claim of c.
// Only the cells of the same field count, since another may be removed before that takeover.
func (t *ownedTile) isCoveredByNextTakeover(producerTime uint64, c *section.Cell) bool {
	if c.Strip.TakeoverCount == 0 {
		return false
	}
	key := claimScope{c.Strip.StoredID, c.Field.ID}
	isCovered := func() bool {
		return producerTime <= claim.ComputeCoveredTime(t.takeover.maxTimestamps[key], c.Strip.TakeoverCount+1)
	}
	if isCovered() {
		return true
	}
	if t.takeover.maxTimestamps == nil {
		t.takeover.maxTimestamps = map[claimScope]uint64{}
	}
	t.takeover.maxTimestamps[key] = t.findMaxClaimTimestamp(c.Strip, c.Field)
	return isCovered()
}

// findMaxClaimTimestamp includes the keys that were purged. A nil field stands for all exclusive ones.
func (t *ownedTile) findMaxClaimTimestamp(strip *section.Strip, field *topology.Field) uint64 {
	timestamp := t.purger.GetMinTimestamp(strip)
	for _, c := range strip.ListCellsFrom(0) {
		if c.Field.IsExclusive && (field == nil || c.Field.ID == field.ID) {
			timestamp = max(timestamp, c.Register().ComputeNextTimestamp(0))
		}
	}
	return timestamp
}

func (t *ownedTile) appendClaimRecord(record *stored.Record) {
	t.takeover.pendingCount++
	t.Append(record.Append(nil), finishFunc(func(err error) {
		t.takeover.pendingCount--
		if err == nil {
			t.authority.ApplyRecord(record)
		}
	}))
}
