package promise

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// A purge removes the entries from which the other checks would see that a write is dead. These rules use the
// history of the key instead: a write may be absent only if a delete can have followed it and a log holds a purge that
// covers it, and none that an acknowledged write has superseded, directly or not, may be live beside or after that write.

// recordPurges notes the watermark or the purged cells of a record, and checks its expiries.
func (c *Checker) recordPurges(record *stored.Record) {
	if record.Type == stored.RecordWatermark || record.Type == stored.RecordJoin {
		c.watermarks[record.Strip] = max(c.watermarks[record.Strip], record.Watermark)
	}
	for d := (codec.Decoder{Input: record.Cells}); d.HasMore(); {
		strip, key, register := c.stripsByStoredID[topology.StripID(d.ReadFixed())], d.ReadBytes(), cell.Register(d.ReadBytes())
		if strip == nil || register.GetFloor() == 0 && !hasExpiredValue(register) {
			continue
		}
		purged := Key{Strip: c.qualifyStrip(strip), Field: c.fields.names[topology.FieldID(binary.LittleEndian.Uint32(key))], Name: string(key[section.FieldIDSize:])}
		c.checkNotExpiredEarly(purged, register)
		for _, history := range c.keys {
			// The purge of a withdrawn reading keeps the other readings.
			if history.Key == purged && (register.IsEmpty() || history.hasReadings) {
				history.purgedTimestamp = max(history.purgedTimestamp, register.GetFloor())
			}
		}
	}
}

// checkPurgeIsRecorded requires that a member of the latest generation has a watermark that covers each purged delete of the key.
func (c *Checker) checkPurgeIsRecorded(history *keyHistory) {
	strip := c.latestTopology.GetStrip(trimQualifier(history.Strip))
	if history.purgedTimestamp == 0 || strip == nil || c.qualifyStrip(strip) != history.Strip {
		return
	}
	var watermark uint64
	for _, member := range strip.Members {
		watermark = max(watermark, c.watermarks[member.StoredID])
	}
	for _, write := range history.acknowledged {
		if timestamp := write.Version.Timestamp; write.IsDelete && watermark < timestamp && timestamp <= history.purgedTimestamp {
			c.cluster.Failf("P11: the delete of %s at timestamp %d is purged, but the highest watermark of a remaining tile is %d", history.Key, timestamp, watermark)
		}
	}
}

// mayBePurged reports that a delete at or after version may have taken effect, and been purged.
func (k *keyHistory) mayBePurged(version cell.Version) bool {
	return version.Timestamp <= k.purgedTimestamp && slices.ContainsFunc(k.writes, func(write *Write) bool {
		if write.request.IsAcknowledged() {
			return write.IsDelete && write.Version.Timestamp >= version.Timestamp
		}
		return write.IsDelete && write.request.mayTakeEffect()
	})
}

// covers reports that register lists the write with version, or that the write may be dead in it.
func (k *keyHistory) covers(register cell.Register, version cell.Version) bool {
	entry := findEntry(register, version.Origin)
	if k.hasReadings && !entry.IsLive() && !k.mayEndReading(version) {
		return false
	}
	return entry.Timestamp >= version.Timestamp || !entry.IsLive() && (register.GetFloor() >= version.Timestamp || k.mayBePurged(version))
}

func isLiveIn(register cell.Register, version cell.Version) bool {
	entry := findEntry(register, version.Origin)
	return entry.Version == version && entry.IsLive()
}

// hasLiveAncestor reports that register lists a write which w has superseded, directly or through acknowledged writes.
func (w *Write) hasLiveAncestor(register cell.Register) bool {
	writes := map[cell.Version]*Write{}
	for _, write := range w.history.acknowledged {
		writes[write.Version] = write
	}
	for pending := slices.Clone(w.Supersedes); len(pending) > 0; pending = pending[1:] {
		if isLiveIn(register, pending[0]) {
			return true
		}
		if ancestor := writes[pending[0]]; ancestor != nil {
			delete(writes, pending[0])
			pending = append(pending, ancestor.Supersedes...)
		}
	}
	return false
}

// revives reports that register lists a write which one of the earlier spans listed and the last of them did not.
func revives(register cell.Register, earlier []span) bool {
	for entry := range register.Entries() {
		isListed := func(s span) bool { return isLiveIn(s.register, entry.Version) }
		if entry.IsLive() && len(earlier) > 1 && !isListed(earlier[len(earlier)-1]) && slices.ContainsFunc(earlier, isListed) {
			return true
		}
	}
	return false
}

// FindUnpurged describes a deleted key that a tile still shows or stores, or returns "".
func (c *Checker) FindUnpurged() string {
	cellCounts := map[*sim.Node]uint64{}
	for _, route := range c.cluster.Topology.Routes {
		owner, tile := c.getTile(nil, route.Tile)
		if tile == nil {
			return fmt.Sprintf("tile %s has no owner", route.Tile)
		}
		cells, _ := c.Inspect(route.Tile, listStripNames(tile.Strips)...)
		cellCounts[owner] += uint64(len(cells))
		for _, history := range c.listKeys(tile.Strips) {
			summary := cells[history.Key].Summarize()
			if summary.DeleteCount > 0 && (summary.DeleteCount == summary.LiveCount || history.hasReadings) {
				return fmt.Sprintf("tile %s shows %s = %s", route.Tile, history.Key, c.formatRegister(cells[history.Key]))
			}
		}
	}
	for _, n := range c.cluster.Nodes {
		if count, isOwner := cellCounts[n]; isOwner && n.StateMachine().Summarize().CellCount != count {
			return fmt.Sprintf("%s stores %d cells and shows %d", n, n.StateMachine().Summarize().CellCount, count)
		}
	}
	return ""
}
