package promise

import (
	"fmt"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// storedLog is the checker's copy of one replica, from which it reads the records that reach a disk.
type storedLog struct {
	// data holds the bytes from the offset start on, of which decompressor has read readLength.
	start        uint64
	data         []byte
	readLength   int
	decompressor stored.Decompressor
	// record is the one that was read last, and refers to decompressed.
	record       stored.Record
	decompressed []byte
}

// apply performs an entry. After a trim or a truncation the log is read again from its start, as a new owner would read it.
func (l *storedLog) apply(entry *stored.Entry) error {
	if entry.Type == stored.EntryInstall && entry.Offset == entry.Start {
		*l = storedLog{start: entry.Start}
	}
	switch end := l.start + uint64(len(l.data)); {
	case entry.Type == stored.EntryTrim && l.start <= entry.Start && entry.Start <= end:
		*l = storedLog{start: entry.Start, data: l.data[entry.Start-l.start:]}
	case entry.Type == stored.EntryTrim || entry.Offset < l.start || entry.Offset > end:
		return fmt.Errorf("an entry of type %d with start %d and offset %d does not fit [%d, %d)", entry.Type, entry.Start, entry.Offset, l.start, end)
	case entry.Offset < end:
		*l = storedLog{start: l.start, data: l.data[:entry.Offset-l.start]}
	}
	l.data = append(l.data, entry.Data...)
	return nil
}

// readRecords calls visit with each further whole record.
func (l *storedLog) readRecords(visit func(*stored.Record)) error {
	for {
		frame, rest, err := codec.SplitFrame(l.data[l.readLength:])
		if err != nil {
			return nil //nolint:nilerr // The rest of the record comes with a later entry.
		}
		if l.decompressed, err = l.decompressor.Append(l.decompressed[:0], frame); err == nil {
			err = l.record.Decode(l.decompressed)
		}
		if err != nil {
			return fmt.Errorf("the record at offset %d: %w", l.start+uint64(l.readLength), err)
		}
		l.readLength = len(l.data) - len(rest)
		visit(&l.record)
	}
}

func changesLog(entry *stored.Entry) bool {
	return entry.Type == stored.EntryInstall || entry.Type == stored.EntryAppend || entry.Type == stored.EntryTrim
}

func (c *Checker) getStoredLog(n *sim.Node, tile cell.TileID) *storedLog {
	id := replicaID{n, tile}
	if c.storedLogs[id] == nil {
		c.storedLogs[id] = new(storedLog)
	}
	return c.storedLogs[id]
}

// followLog requires that a tile's log can still be read after entry, and notes its purges.
func (c *Checker) followLog(n *sim.Node, entry *stored.Entry) {
	c.checkEntryCompatibility(n, entry)
	if entry.Tile == topology.StateTile || !changesLog(entry) {
		return
	}
	log := c.getStoredLog(n, entry.Tile)
	err := log.apply(entry)
	if err == nil {
		err = log.readRecords(func(record *stored.Record) {
			c.checkRecordCompatibility(n, record)
			c.recordPurges(record)
		})
	}
	if err != nil {
		c.cluster.Failf("P1: the replica of %s on %s cannot be read: %w", c.cluster.DescribeTile(entry.Tile), n, err)
	}
}

// followReplay resets the logs to what a starting node reads, which may be an older disk.
func (c *Checker) followReplay(n *sim.Node, block []byte) {
	c.visitEntries(n, block, func(entry *stored.Entry) {
		c.followLog(n, entry)
		c.recordReplayedHeader(n, entry)
	})
}

// resolveStagedData prepends to entry.Data the staged bytes that entry refers to.
func (c *Checker) resolveStagedData(n *sim.Node, entry *stored.Entry) error {
	if entry.Type != stored.EntryStage && entry.Type != stored.EntryInstall {
		return nil
	}
	id := replicaID{n, entry.Tile}
	area := c.stagingAreas[id]
	if entry.StagedLength > uint64(len(area)) {
		return fmt.Errorf("an entry of type %d refers to %d staged bytes, expected at most %d", entry.Type, entry.StagedLength, len(area))
	}
	if entry.Data = append(area[:entry.StagedLength], entry.Data...); entry.Type == stored.EntryStage {
		c.stagingAreas[id] = entry.Data
	} else {
		delete(c.stagingAreas, id)
	}
	return nil
}

func (c *Checker) visitEntries(n *sim.Node, block []byte, visit func(*stored.Entry)) {
	err := codec.VisitFrames(block, func(frame []byte) error {
		var entry stored.Entry
		err := entry.Decode(frame)
		if err == nil {
			err = c.resolveStagedData(n, &entry)
		}
		// Staged bytes count as stored only with the entry that installs them.
		if err == nil && entry.Type != stored.EntryStage {
			visit(&entry)
		}
		return err
	})
	if err != nil {
		c.cluster.Failf("%s wrote a block that does not decode: %w", n, err)
	}
}
