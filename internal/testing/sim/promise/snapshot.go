package promise

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/snapshot"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/restorer"
)

// P14 is checked from what the clients saw, once every request has an outcome. A snapshot must include a request if:
//
//   - it was acknowledged before the save began;
//   - the snapshot lists one of its writes as live, or has its receipt;
//   - its tile committed it before another that the snapshot must include (P3(d)).
//
// Each write of such a request must be live, or superseded through a chain of writes that ends at a live one or at a purged delete.
// Nothing that it has superseded may be live. Only the strips and fields that the snapshot's topology lacks are exempt, and that
// topology must be no older than the save.

// savedSnapshot is the content of a file by the checker's keys.
type savedSnapshot struct {
	*restorer.Source
	beganAt time.Duration
	cells   Cells
	// strips and fields are by qualified name.
	strips map[string]snapshot.Strip
	fields map[string]bool
}

// StartSave starts a save. CheckConvergedState checks its file. done may be nil.
func (c *Checker) StartSave(pageBytes uint64, timeout time.Duration, done func(*sim.Saver)) *sim.Saver {
	saver := c.cluster.StartSave(pageBytes, timeout)
	minRevision := uint64(0)
	if c.cluster.State != nil {
		minRevision = c.cluster.State.Document.Revision
	}
	saver.OnDone = func() {
		c.SaveRecopyCount += saver.RecopyCount
		c.SaveRestartCount += saver.RestartCount
		if saver.Err == nil {
			c.recordSnapshot(saver, minRevision)
		}
		if done != nil {
			done(saver)
		}
	}
	return saver
}

func (c *Checker) recordSnapshot(saver *sim.Saver, minRevision uint64) {
	source, err := sim.OpenSnapshot(saver.File)
	if err != nil {
		c.cluster.Failf("P14: the snapshot of %v cannot be opened: %w", saver.BeganAt, err)
		return
	}
	if revision := source.State.Document.Revision; revision < minRevision {
		c.cluster.Failf("P14: the snapshot of %v has the topology of revision %d, expected at least %d", saver.BeganAt, revision,
			minRevision)
	}
	saved := &savedSnapshot{Source: source, beganAt: saver.BeganAt, cells: Cells{}, strips: map[string]snapshot.Strip{},
		fields: map[string]bool{}}
	for _, field := range source.Topology.Fields {
		saved.fields[c.fields.names[field.ID]] = true
	}
	compiled, err := source.State.Document.Compile()
	if err != nil {
		c.cluster.Failf("P14: the topology of the snapshot of %v is invalid: %w", saver.BeganAt, err)
		return
	}
	for _, tile := range compiled.DefineTiles(isAnyTile, 0) {
		for _, strip := range tile.Strips {
			saved.strips[c.qualifyStrip(strip.Strip)] = snapshot.Strip{}
		}
	}
	err = source.Reader.VisitStrips(func(part snapshot.StripPart) error {
		saved.strips[c.strips.names[part.ID]] = part.Strip
		for key, register := range part.Cells() {
			field := topology.FieldID(binary.LittleEndian.Uint32(key))
			saved.cells[Key{c.strips.names[part.ID], c.fields.names[field], string(key[section.FieldIDSize:])}] = register
		}
		return nil
	})
	if err != nil {
		c.cluster.Failf("P14: the snapshot of %v cannot be read: %w", saver.BeganAt, err)
	}
	c.checkCells("the snapshot", saved.cells)
	c.uncheckedSnapshots = append(c.uncheckedSnapshots, saved)
}

func (c *Checker) checkSnapshots() {
	for _, saved := range c.uncheckedSnapshots {
		c.checkSnapshot(saved)
		c.SnapshotCount++
	}
	c.uncheckedSnapshots = nil
}

func (c *Checker) checkSnapshot(saved *savedSnapshot) {
	var requests, evident []*Request
	for _, write := range c.writes {
		if request := write.request; len(request.attempts) > 0 && write == request.Writes[0] {
			requests = append(requests, request)
		}
	}
	reasons := map[*Request]string{}
	for _, request := range requests {
		hasReceipt, mayHaveReceipt := c.findReceipt(saved, request)
		switch {
		case request.IsAcknowledged() && request.acknowledgedAt < saved.beganAt:
			reasons[request] = "it was acknowledged before"
		case slices.ContainsFunc(request.Writes, saved.isLive):
			reasons[request] = "the snapshot has a part of its request"
		case hasReceipt:
			reasons[request] = "the snapshot has its receipt"
		default:
			continue
		}
		evident = append(evident, request)
		if !mayHaveReceipt {
			c.cluster.Failf("P14: the snapshot of %v must include %v, since %s, but would commit its retry again", saved.beganAt, request,
				reasons[request])
		}
	}
	for _, request := range requests {
		if reasons[request] == "" && slices.ContainsFunc(evident, request.isCommittedBefore) {
			reasons[request] = "the snapshot has a later request of its tile"
		}
		for _, write := range request.Writes {
			if reasons[request] != "" && saved.defines(write.Key) {
				c.checkSavedWrite(saved, write, reasons[request])
			}
		}
	}
}

// isCommittedBefore reports that the clients know that one tile committed r before later. A retry's position is later than its commit.
func (r *Request) isCommittedBefore(later *Request) bool {
	if r.tileID != later.tileID || !r.IsAcknowledged() {
		return false
	}
	return r.acknowledgedAt < later.attempts[0].start || later.IsAcknowledged() && len(later.attempts) == 1 && r.position < later.position
}

// findReceipt reports whether the snapshot has the receipt of request, and whether it would at least refuse to commit it again.
func (c *Checker) findReceipt(saved *savedSnapshot, request *Request) (hasReceipt, mayHaveReceipt bool) {
	if request.Producer == "" || saved.Topology.RoutesByID[request.tileID] == nil {
		return false, true
	}
	var isKnown, hasForgotten bool
	err := saved.Reader.VisitTile(request.tileID, func(encoded []byte) error {
		var record stored.Record
		err := record.Decode(encoded)
		hasForgotten = hasForgotten || record.Type == stored.RecordForget
		for _, receipt := range record.Receipts {
			if request.isCountedAs(record.Producer) {
				isKnown, mayHaveReceipt = true, mayHaveReceipt || receipt.Sequence >= request.Sequence
				hasReceipt = hasReceipt || receipt.Sequence == request.Sequence && request.hasResults(receipt.Results)
			}
		}
		return err
	})
	if err != nil {
		c.cluster.Failf("P14: the snapshot of %v cannot be read: %w", saved.beganAt, err)
	}
	return hasReceipt, mayHaveReceipt || !isKnown && hasForgotten
}

// hasResults tells r from another request with its sequence.
func (r *Request) hasResults(results stored.Results) bool {
	for version := range results.All() {
		return r.IsAcknowledged() && version.Timestamp == r.Writes[0].Version.Timestamp
	}
	return false
}

func (s *savedSnapshot) defines(key Key) bool {
	_, hasStrip := s.strips[key.Strip]
	return hasStrip && s.fields[key.Field]
}

func (s *savedSnapshot) isLive(write *Write) bool {
	return write.Version != cell.Version{} && isLiveIn(s.cells[write.Key], write.Version)
}

func (c *Checker) checkSavedWrite(saved *savedSnapshot, write *Write, reason string) {
	register := saved.cells[write.Key]
	switch {
	case !saved.includes(write, map[*Write]bool{}):
		c.cluster.Failf("P14: the snapshot of %v has %s, which neither holds nor supersedes %v with version %s, although %s",
			saved.beganAt, c.formatRegister(register), write, c.formatVersion(write.Version), reason)
	case write.hasLiveAncestor(register):
		c.cluster.Failf("P14: the snapshot of %v has %s, which revives what %v has superseded, although %s",
			saved.beganAt, c.formatRegister(register), write, reason)
	}
}

// includes reports that a chain of superseding writes leads from write to a live one, or to a delete that was purged.
func (s *savedSnapshot) includes(write *Write, isVisited map[*Write]bool) bool {
	if isVisited[write] {
		return false
	}
	isVisited[write] = true
	if s.isLive(write) || write.IsDelete && s.mayHoldOrHavePurged(write) {
		return true
	}
	return slices.ContainsFunc(write.history.writes, func(other *Write) bool {
		return (other.maySupersede(write) || other.isLaterReading(write)) && s.includes(other, isVisited)
	})
}

// mayHoldOrHavePurged allows for a delete whose version no client has seen.
func (s *savedSnapshot) mayHoldOrHavePurged(deletion *Write) bool {
	register, timestamp := s.cells[deletion.Key], max(deletion.Version.Timestamp, 1)
	if entry := findEntry(register, deletion.origin); entry.Value == cell.Deleted && deletion.mayBeTombstone(entry.Version) {
		return true
	}
	// A tail may hold a write that follows a purge.
	isCovered := timestamp <= s.strips[deletion.Strip].Watermark || timestamp < register.Summarize().MaxTimestamp
	return isCovered && timestamp <= deletion.history.purgedTimestamp
}
