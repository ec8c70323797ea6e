package promise

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/snapshot"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/restorer"
)

// A completed restore makes each live entry of the snapshot an acknowledged write of this cluster, to which every other check
// then applies. The checker derives those writes from the file by names, without the production translation. It also requires:
//
//   - no write is acknowledged by a tile that the restore replaces, before or after that;
//   - no tile that takes the snapshot answers before the restore is complete, and then each answer includes all restored cells;
//   - at completion each value is on two machines, later versions exceed the saved cluster's, and later writes its cutoffs.

// restoreHistory holds what is known about the restores of a cluster.
type restoreHistory struct {
	expectedSnapshots []expectedSnapshot
	// restoredWrites lists the writes of the latest attempt, and restoredCells its registers.
	restoredWrites []*Write
	restoredCells  Cells
	// restoredCutoffs is by the qualified name of a strip.
	restoredCutoffs map[string]uint64
	// replacedTiles holds the time at which a restore replaced each tile.
	replacedTiles map[cell.TileID]time.Duration
}

type expectedSnapshot struct {
	*restorer.Source
	// checker is that of the cluster which was saved.
	checker *Checker
}

// ExpectRestore permits a restore of source, a snapshot of the cluster of sourceChecker. It must precede the first write.
func (c *Checker) ExpectRestore(source *restorer.Source, sourceChecker *Checker) {
	c.expectedSnapshots = append(c.expectedSnapshots, expectedSnapshot{source, sourceChecker})
	// Each value holds the serial number of its write, so this cluster's own writes begin after those of the source.
	for len(c.writes) < len(sourceChecker.writes) {
		c.writes = append(c.writes, &Write{request: &Request{isRuledOut: true}, serial: len(c.writes)})
	}
}

// replacesTiles reports that a restore has given state other tiles than previous has.
func replacesTiles(previous, state *clusterstate.State) bool {
	return previous != nil && state.Restore.TileRevision != previous.Restore.TileRevision
}

// followRestore runs for each new revision, after recordGeneration.
func (c *Checker) followRestore(previous, state *clusterstate.State) {
	if replacesTiles(previous, state) {
		c.recordReplacedTiles(previous)
		c.readSnapshot(c.findSnapshot(state))
	}
	if state.Restore.Phase == clusterstate.RestoreComplete && previous.IsRestoring() && c.cluster.Err() == nil {
		c.adoptRestoredWrites(c.findSnapshot(state))
	}
}

func (c *Checker) findSnapshot(state *clusterstate.State) (found expectedSnapshot) {
	for _, expected := range c.expectedSnapshots {
		if binary.LittleEndian.Uint64(expected.Reader.Checksum[:]) == state.Restore.FileDigest {
			return expected
		}
	}
	panic("the cluster restores a snapshot that ExpectRestore has not received")
}

func (c *Checker) recordReplacedTiles(previous *clusterstate.State) {
	if c.replacedTiles == nil {
		c.replacedTiles = map[cell.TileID]time.Duration{}
	}
	for _, placement := range previous.Placements.ToSlice()[1:] {
		c.replacedTiles[placement.Tile] = c.cluster.Now()
	}
	for _, write := range c.writes {
		c.checkNotReplaced(write.request)
	}
}

// checkNotReplaced refuses a request that has taken effect at a tile which a restore has replaced.
func (c *Checker) checkNotReplaced(request *Request) {
	if _, isReplaced := c.replacedTiles[request.tileID]; isReplaced && (request.IsAcknowledged() || request.isObserved) {
		c.cluster.Failf("P1: %v took effect, but a restore has replaced its tile", request)
	}
}

// checkNotReplacedBefore refuses an answer that only a present tile may give, for a read that began at start.
func (c *Checker) checkNotReplacedBefore(tile *topology.LocalTile, start time.Duration, answer string) {
	if replacedAt, isReplaced := c.replacedTiles[tile.ID]; isReplaced && replacedAt < start {
		c.cluster.Failf("P14: %s gives %s for a read that began at %v, but a restore replaced it at %v",
			tile.Name, answer, start, replacedAt)
	}
}

// readSnapshot registers the values of a snapshot, so that the checker notes the disks that they reach.
func (c *Checker) readSnapshot(expected expectedSnapshot) {
	c.restoredWrites, c.restoredCells, c.restoredCutoffs = nil, Cells{}, map[string]uint64{}
	source, err := expected.State.Document.Compile()
	if err != nil {
		c.cluster.Failf("P14: the topology of the restored snapshot is invalid: %w", err)
		return
	}
	stripsByID := map[topology.StripID]*topology.Strip{}
	for _, tile := range source.DefineTiles(isAnyTile, 0) {
		for _, strip := range tile.Strips {
			stripsByID[strip.ID] = strip.Strip
		}
	}
	err = expected.Reader.VisitStrips(func(part snapshot.StripPart) error {
		strip := stripsByID[part.ID]
		c.restoredCutoffs[c.QualifyKey(Key{Strip: strip.Name}).Strip] = part.Cutoff
		for encoded, register := range part.Cells() {
			field := source.FieldsByID[topology.FieldID(binary.LittleEndian.Uint32(encoded))]
			c.readRestoredCell(strip, c.QualifyKey(Key{strip.Name, field.Name, string(encoded[section.FieldIDSize:])}), register)
		}
		return nil
	})
	if err != nil {
		c.cluster.Failf("the snapshot cannot be read: %w", err)
	}
}

func (c *Checker) readRestoredCell(strip *topology.Strip, key Key, register cell.Register) {
	var entries [][]byte
	for entry := range register.Entries() {
		request := &Request{}
		encoded := []byte(register.Filter(func(other cell.Entry) bool { return other.Origin == entry.Origin }))
		if member := strip.FindOrigin(entry.Origin); member != nil {
			request.Tile = member.Name
			if !member.IsFormer() {
				request.tileID = c.latestTiles[member.Name].ID
				entry.Origin = request.tileID
			}
		}
		binary.LittleEndian.PutUint64(encoded, uint64(entry.Origin))
		entries = append(entries, encoded)
		if entry.IsLive() {
			c.addRestoredWrite(request, key, entry)
		}
	}
	slices.SortFunc(entries, func(a, b []byte) int {
		return cmp.Compare(binary.LittleEndian.Uint64(a), binary.LittleEndian.Uint64(b))
	})
	c.restoredCells[key] = cell.Register(bytes.Join(entries, nil))
}

func (c *Checker) addRestoredWrite(request *Request, key Key, entry cell.Entry) {
	write := &Write{
		Key: key, IsDelete: entry.Value == cell.Deleted, Version: entry.Version, request: request, origin: entry.Origin, value: entry.Value,
		ObservedAtMs: entry.ObservedAtMs,
	}
	request.Writes, request.tile = []*Write{write}, c.getTileHistory(request.tileID)
	c.restoredWrites = append(c.restoredWrites, write)
	if !write.IsDelete {
		write.serial = readSerial(entry.Value)
		c.writes[write.serial] = write
	}
}

// adoptRestoredWrites acknowledges the writes of the snapshot.
func (c *Checker) adoptRestoredWrites(expected expectedSnapshot) {
	for _, write := range c.restoredWrites {
		history := c.getKey(write.Key)
		write.history, write.request.acknowledgedAt = history, c.cluster.Now()-1
		write.request.attempts = []*Attempt{{Outcome: OutcomeAcknowledged, owner: c.cluster.Nodes[0]}}
		history.writes, history.acknowledged = append(history.writes, write), append(history.acknowledged, write)
		history.writesByVersion[write.Version] = append(history.writesByVersion[write.Version], write)
		isOnOtherMachine := func(n *sim.Node) bool { return n.Machine != write.syncedOn[0].Machine }
		if !write.IsDelete && write.request.tileID != 0 && !slices.ContainsFunc(write.syncedOn, isOnOtherMachine) {
			c.cluster.Failf("P14: the restore is complete, and %v is synced on %v, expected two machines", write, write.syncedOn)
		}
	}
	for name, saved := range expected.checker.chains {
		if len(saved.reports) > 0 && expected.Topology.File.Generation == expected.checker.latestTopology.File.Generation {
			versions := c.getChain(name)
			versions.reports = append(versions.reports, report{version: saved.reports[len(saved.reports)-1].version})
		}
	}
	c.RestoreCount++
}

// checkRestoredCells requires that cells, which tile shows for keys, include what a restore gave it.
func (c *Checker) checkRestoredCells(tile *topology.LocalTile, keys []*keyHistory, cells Cells) {
	state := c.latestState
	if state == nil || state.Restore.TileRevision == 0 || tile.IdentityRevision == 0 || tile.IdentityRevision > state.Restore.TileRevision {
		return
	}
	if state.IsRestoring() || tile.IdentityRevision != state.Restore.TileRevision {
		c.cluster.Failf("P14: %s shows cells, although its restore is not complete", tile.Name)
	}
	for _, history := range listKeysWithField(keys) {
		isFounder := tile.StripsByName[trimQualifier(history.Strip)].GetMember().JoinRevision == 0
		if restored := c.restoredCells[history.Key]; isFounder && !history.includes(cells[history.Key], restored) {
			c.cluster.Failf("P14: %s shows %s = %s, which lacks the restored %s",
				tile.Name, history.Key, c.formatRegister(cells[history.Key]), c.formatRegister(restored))
		}
	}
}

// checkAboveRestoredCutoff requires that a new write follows everything that the saved cluster may have purged.
func (c *Checker) checkAboveRestoredCutoff(write *Write, version cell.Version) {
	if cutoff := c.restoredCutoffs[write.Strip]; version.Timestamp <= cutoff {
		c.cluster.Failf("P14: %v has version %s, expected a timestamp above the restored cutoff %d",
			write, c.formatVersion(version), cutoff)
	}
}

// MayHaveWrites reports that a request to this cluster may have taken effect.
func (c *Checker) MayHaveWrites() bool {
	return slices.ContainsFunc(c.writes, func(write *Write) bool {
		return write.request.mayTakeEffect() && !slices.Contains(c.restoredWrites, write)
	})
}
