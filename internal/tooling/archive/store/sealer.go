package store

import (
	"bytes"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

const (
	// checkpointPeriod trades the rows that repeat unchanged cells against the segments that a replay reads.
	checkpointPeriod = 32
	// An overlap also gets a checkpoint once it has had more rows than minCheckpointRowCount and than cells.
	minCheckpointRowCount = 16 << 10
)

// sealer converts journals to tables, in order.
type sealer struct {
	directory directory
	// cursors are those after the last sealed segment.
	cursors map[string][]byte
	// borders holds each overlap of which the sealer has seen a snapshot.
	borders map[string]*border
}

// border is an overlap after its last event.
type border struct {
	State
	// cells holds encoded cells by strip, field and key.
	cells map[string]*[]byte
	// rowCount counts the rows since the last snapshot or checkpoint.
	rowCount int
	// key is the buffer of applyCell.
	key []byte
}

func (b *border) applyCell(cell *sheafv1.Cell, encoded []byte) {
	b.key = append(appendString(appendString(b.key[:0], cell.Strip), cell.Field), cell.Key...)
	switch held := b.cells[string(b.key)]; {
	case cell.Version == nil:
		delete(b.cells, string(b.key))
	case held == nil:
		b.cells[string(b.key)] = new(bytes.Clone(encoded))
	default:
		*held = append((*held)[:0], encoded...)
	}
}

// sealJournal writes the tables and the descriptor.
func (s *sealer) sealJournal(j *journal) (*segmentInfo, error) {
	timestamps := timestampSet{}
	changes, err := writeTable(s.directory.getSegmentPath(changesTable, j.Number), func(w *tableWriter[changeRow]) error {
		return s.writeChanges(w, j, timestamps)
	})
	if err != nil {
		return nil, err
	}
	borders, err := writeTable(s.directory.getSegmentPath(bordersTable, j.Number), func(w *tableWriter[borderRow]) error {
		return s.writeBorders(w, j)
	})
	if err != nil {
		return nil, err
	}
	described := &descriptor{j.segmentInfo, map[string]*tableChecksums{changesTable: changes, bordersTable: borders}}
	described.Timestamps = timestamps.listRanges()
	return &described.segmentInfo, s.directory.writeDescriptor(described, s.cursors)
}

func (s *sealer) writeChanges(w *tableWriter[changeRow], j *journal, timestamps timestampSet) error {
	bodiesByTile, err := j.groupRecords(recordChanges)
	if err != nil {
		return err
	}
	for _, tile := range slices.Sorted(maps.Keys(bodiesByTile)) {
		for _, body := range *bodiesByTile[tile] {
			time, part, err := decodeChanges(body)
			if err != nil {
				return err
			}
			s.cursors[tile] = part.Cursor
			if part.Gap == sheafv1.Gap_GAP_TILE_REMOVED {
				delete(s.cursors, tile)
			}
			for _, change := range part.Changes {
				for _, write := range change.Writes {
					timestamps.add(write.Timestamp)
				}
			}
			w.rows = appendChangeRows(w.rows, time, part)
			if err := w.flushIfFull(); err != nil {
				return err
			}
		}
	}
	return nil
}

func hasCheckpoint(overlap string, segment uint64) bool {
	return (xxh3.HashString(overlap)+segment)%checkpointPeriod == 0
}

func (s *sealer) writeBorders(w *tableWriter[borderRow], j *journal) error {
	bodiesByOverlap, err := j.groupRecords(recordEvent)
	if err != nil {
		return err
	}
	for overlap := range s.borders {
		if bodiesByOverlap[overlap] == nil && hasCheckpoint(overlap, j.Number) {
			bodiesByOverlap[overlap] = new([][]byte)
		}
	}
	var event encodedEvent
	for _, overlap := range slices.Sorted(maps.Keys(bodiesByOverlap)) {
		if held := s.borders[overlap]; held != nil && hasCheckpoint(overlap, j.Number) {
			if err := held.writeCheckpoint(w, overlap); err != nil {
				return err
			}
		}
		for _, body := range *bodiesByOverlap[overlap] {
			if err := event.decode(body); err != nil {
				return err
			}
			if err := s.writeEvent(w, overlap, &event); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *sealer) writeEvent(w *tableWriter[borderRow], overlap string, event *encodedEvent) (err error) {
	switch {
	case event.Reason == ReasonRemoved:
		delete(s.borders, overlap)
	case event.isSnapshot:
		s.borders[overlap] = &border{cells: make(map[string]*[]byte, len(event.cells))}
	}
	held, visitCell, previousCount := s.borders[overlap], ignoreCell, len(w.rows)
	if held != nil {
		held.State, visitCell = event.State, held.applyCell
	}
	w.rows, err = appendEventRows(w.rows, overlap, event.getKind(), event, visitCell)
	if err != nil {
		return err
	}
	if held != nil && !event.isSnapshot {
		held.rowCount += len(w.rows) - previousCount
		if held.rowCount > max(minCheckpointRowCount, len(held.cells)) {
			return held.writeCheckpoint(w, overlap)
		}
	}
	return w.flushIfFull()
}

func (b *border) writeCheckpoint(w *tableWriter[borderRow], overlap string) (err error) {
	event := encodedEvent{State: b.State}
	for _, key := range slices.Sorted(maps.Keys(b.cells)) {
		event.cells = append(event.cells, *b.cells[key])
	}
	b.rowCount = 0
	w.rows, err = appendEventRows(w.rows, overlap, kindCheckpoint, &event, ignoreCell)
	if err != nil {
		return err
	}
	return w.flushIfFull()
}
