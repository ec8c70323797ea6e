package tile

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/directory"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// expiryOwner implements expiry.Owner.
type expiryOwner struct{ *ownedTile }

func (t expiryOwner) AppendRecord(record []byte, done func(error)) {
	t.Append(record, finishFunc(done))
}

func (t expiryOwner) PublishExpiry(update section.Update) {
	t.endpoints.Join(update, agreement.DeliveryByOverlap)
	t.host.counters.ExpiredCellCount++
}

func (t expiryOwner) GetTTLStart(field *topology.Field) uint64 {
	if start, isRecorded := t.host.ttlStarts[field.TTLStartMs]; isRecorded {
		return start
	}
	return field.TTLStartMs * 1000
}

// recordTTLStarts dates a TTL that the installed topology adds to an owned tile by this node's clock, if the controller's was ahead of that.
func (h *Host) recordTTLStarts() {
	for _, field := range h.Installed.Local.Fields {
		if _, isRecorded := h.ttlStarts[field.TTLStartMs]; isRecorded || field.TTLStartMs*1000 <= h.Clock.Wall {
			continue
		}
		for t := range h.listOwnedTiles() {
			if previous := t.section.Local.FieldsByID[field.ID]; previous != nil && previous.TTL == 0 {
				h.ttlStarts[field.TTLStartMs] = h.Clock.Wall
			}
		}
	}
}

// writerLocateInterval limits the searches for the owner of a tile whose values arrive late.
const writerLocateInterval = 5 * time.Second

// findWriter returns nil if origin is of this tile, or of one that has been removed.
func (t expiryOwner) findWriter(strip *section.Strip, origin cell.TileID) *directory.Entry {
	if member := strip.FindOrigin(origin); member != nil && member.Tile != t.section.ID {
		return t.host.Directory.Get(member.Tile)
	}
	return nil
}

func (t expiryOwner) MeasureClockLead(strip *section.Strip, origin cell.TileID, lag int64) (int64, time.Duration) {
	if entry := t.findWriter(strip, origin); entry != nil {
		return t.host.Logs.MeasureClockLead(entry.Node.ID, lag)
	}
	return 0, t.host.Clock.Now
}

func (t expiryOwner) LocateWriter(strip *section.Strip, origin cell.TileID) {
	if entry := t.findWriter(strip, origin); entry != nil {
		t.host.Directory.Locate(entry, wire.ClassGossip, directory.PriorityRoutine, writerLocateInterval)
	}
}

func (t expiryOwner) ReportOverdueValue(c *section.Cell) {
	t.host.Logs.Logger.Warn("a strip is unsettled, because the wall clock shows a value beyond its TTL, and the tile cannot prove its age; "+
		"write or delete such keys, or wait at most the TTL",
		"tile", t.section.Name, "strip", c.Strip.Name, "field", c.Field.Name, "key", c.Name(), "ttl", c.Field.TTL)
}

// hasOverdueValue reports that a read of strips which began at beganAt must not be agreed; see package expiry.
func (t *ownedTile) hasOverdueValue(beganAt time.Duration, strips ...*topology.LocalStrip) bool {
	return t.expiry.HasUnprovedValues() && slices.ContainsFunc(strips, func(strip *topology.LocalStrip) bool {
		return t.expiry.HasOverdueValue(t.section.Strips[strip.Index], beganAt)
	})
}

func (c *tileContent) loadAges(record *stored.Record) {
	if c.expiry != nil {
		c.expiry.LoadAges(&record.Ages)
	}
}

// maxClientClockLead is how far a client's clock may be ahead of the replicas'. Its ObservedAtMs blocks the later readings of a key for as long.
const maxClientClockLead = 10 * time.Minute

func (t *ownedTile) isFarInFuture(unixMs uint64) (isAhead, isConfirmed bool) {
	return t.IsAheadOfAllClocks((unixMs - min(unixMs, uint64(maxClientClockLead.Milliseconds()))) * 1000)
}

// checkObservationTimes refuses a write that was observed in the future, or before one that it would supersede, which may be of the
// same request.
func (t *ownedTile) checkObservationTimes(request *WriteRequest) *Error {
	var earlierTimes map[Key]uint64
	for index := range request.Writes {
		write := &request.Writes[index]
		if write.ObservedAtMs == 0 {
			continue
		}
		if isAhead, isConfirmed := t.isFarInFuture(write.ObservedAtMs); isAhead && !isConfirmed {
			return NewRefusal(CodeUnavailable, "writes[%d]: observedAtMs is %d, which is over %v ahead of the owner's clock, and no backup has "+
				"reported its clock yet; retry", index, write.ObservedAtMs, maxClientClockLead)
		} else if isAhead {
			return NewRefusal(CodeFailedPrecondition, "writes[%d]: observedAtMs is %d, which is over %v ahead of the clocks of the tile's replicas "+
				"(the owner's is at %d); correct the writer's clock", index, write.ObservedAtMs, maxClientClockLead, t.host.Clock.Wall/1000)
		}
		if latest := max(earlierTimes[write.Key], t.findLatestObservation(write)); write.ObservedAtMs < latest {
			return NewRefusal(CodeFailedPrecondition, "writes[%d]: observedAtMs is %d, but key %q has a write that was observed later, at %d; "+
				"if that time is wrong, write the key once without observedAtMs",
				index, write.ObservedAtMs, write.Name, latest)
		}
		if index < len(request.Writes)-1 {
			if earlierTimes == nil {
				earlierTimes = map[Key]uint64{}
			}
			earlierTimes[write.Key] = write.ObservedAtMs
		}
	}
	return nil
}

// findLatestObservation returns the highest ObservedAtMs among the accepted writes that write would supersede.
func (t *ownedTile) findLatestObservation(write *Write) (observedAtMs uint64) {
	superseded := t.getAcceptedRegister(t.findCell(write.Key))
	if !write.HasPrecondition {
		superseded = write.Strip.SelectSuperseded(t.findField(write.Key), superseded)
	}
	for entry := range superseded.Entries() {
		observedAtMs = max(observedAtMs, entry.ObservedAtMs)
	}
	return observedAtMs
}
