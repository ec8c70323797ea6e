package store

import (
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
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

// border is an overlap after its last event. It keeps no string of a journal, which would keep the whole batch.
type border struct {
	State
	// cells holds encoded cells by the prefix that identifies them.
	cells map[string]string
	// rowCount counts the rows since the last snapshot or checkpoint.
	rowCount int
}

func (b *border) setState(state State) {
	b.Time, b.Version = state.Time, state.Version
	if b.Tile != state.Tile || b.Status != state.Status || b.Reason != state.Reason {
		b.Tile, b.Status, b.Reason = strings.Clone(state.Tile), strings.Clone(state.Status), strings.Clone(state.Reason)
	}
}

func (b *border) applyCell(encoded string, keyLength int, isPurged bool) {
	if isPurged {
		delete(b.cells, encoded[:keyLength])
		return
	}
	encoded = strings.Clone(encoded)
	b.cells[encoded[:keyLength]] = encoded
}

// reduceSnapshot turns a snapshot that removes no cell into an update, and reports whether it has. A watcher that lags gets snapshots,
// and writing them whole would make it lag more. b may be nil. It overwrites the capacity of buffer.
func (b *border) reduceSnapshot(snapshot *event, buffer []borderRow) bool {
	if b == nil {
		return false
	}
	var changed strings.Builder
	keptCount := 0
	_, err := appendEventRows(buffer, "", snapshot, func(encoded string, keyLength int, _ bool) {
		held, isHeld := b.cells[encoded[:keyLength]]
		if isHeld {
			keptCount++
		}
		if held != encoded {
			changed.WriteString(encoded)
		}
	})
	if err != nil || keptCount != len(b.cells) {
		return false
	}
	snapshot.kind, snapshot.cells = kindUpdate, changed.String()
	return true
}

// sealJournal writes the tables and the descriptor.
func (s *sealer) sealJournal(j *journal) (*segmentInfo, error) {
	timestamps := timestampSet{}
	var changes, borders *tableChecksums
	var tables errgroup.Group
	tables.Go(func() (err error) {
		changes, err = writeTable(s.directory.getSegmentPath(changesTable, j.Number), func(w *tableWriter[changeRow]) error {
			return s.writeChanges(w, j, timestamps)
		})
		return err
	})
	tables.Go(func() (err error) {
		borders, err = writeTable(s.directory.getSegmentPath(bordersTable, j.Number), func(w *tableWriter[borderRow]) error {
			return s.writeBorders(w, j)
		})
		return err
	})
	if err := tables.Wait(); err != nil {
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
		var cursor string
		for _, body := range *bodiesByTile[tile] {
			previousCount := len(w.rows)
			w.rows, cursor, err = appendChangeRows(w.rows, tile, body)
			if err != nil {
				return err
			}
			for index := previousCount; index < len(w.rows); index++ {
				if row := &w.rows[index]; row.Kind == kindWrite || row.Kind == kindDelete {
					timestamps.add(row.WriteTimestamp)
				}
			}
			if err := w.flushIfFull(); err != nil {
				return err
			}
		}
		if cursor == "" {
			delete(s.cursors, tile)
		} else {
			s.cursors[strings.Clone(tile)] = []byte(cursor)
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
			bodiesByOverlap[overlap] = new([]string)
		}
	}
	for _, overlap := range slices.Sorted(maps.Keys(bodiesByOverlap)) {
		if held := s.borders[overlap]; held != nil && hasCheckpoint(overlap, j.Number) {
			if err := held.writeCheckpoint(w, overlap); err != nil {
				return err
			}
		}
		for _, body := range *bodiesByOverlap[overlap] {
			if err := s.writeEvent(w, overlap, body); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *sealer) writeEvent(w *tableWriter[borderRow], overlap, body string) error {
	next, err := decodeEvent(body)
	switch {
	case err != nil:
		return err
	case next.Reason == ReasonRemoved:
		delete(s.borders, overlap)
	case next.kind == kindSnapshot && !s.borders[overlap].reduceSnapshot(&next, w.rows[len(w.rows):]):
		s.borders[strings.Clone(overlap)] = &border{cells: map[string]string{}}
	}
	held, visitCell, previousCount := s.borders[overlap], ignoreCell, len(w.rows)
	if held != nil {
		held.setState(next.State)
		visitCell = held.applyCell
	}
	w.rows, err = appendEventRows(w.rows, overlap, &next, visitCell)
	if err != nil {
		return err
	}
	if held != nil && next.kind == kindUpdate {
		held.rowCount += len(w.rows) - previousCount
		if held.rowCount > max(minCheckpointRowCount, len(held.cells)) {
			return held.writeCheckpoint(w, overlap)
		}
	}
	return w.flushIfFull()
}

func (b *border) writeCheckpoint(w *tableWriter[borderRow], overlap string) (err error) {
	checkpoint := event{State: b.State, kind: kindCheckpoint, cells: strings.Join(slices.Sorted(maps.Values(b.cells)), "")}
	b.rowCount = 0
	w.rows, err = appendEventRows(w.rows, overlap, &checkpoint, ignoreCell)
	if err != nil {
		return err
	}
	return w.flushIfFull()
}
