package store

import (
	"errors"
	"io/fs"
	"runtime"
	"slices"
	"sync"

	"github.com/parquet-go/parquet-go"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// WriteID identifies a write.
type WriteID struct {
	Strip, Field, Key, Origin string
	Timestamp                 uint64
}

// NewWriteID returns the ID of the cell's value or conflict that has version.
func NewWriteID(cell *sheafv1.Cell, version *sheafv1.Version) WriteID {
	return WriteID{cell.Strip, cell.Field, cell.Key, version.GetOrigin(), version.GetTimestamp()}
}

// ListWrites returns the IDs of the cell's value and conflicts.
func ListWrites(cell *sheafv1.Cell) []WriteID {
	ids := []WriteID{NewWriteID(cell, cell.Version)}
	for _, conflict := range cell.Conflicts {
		ids = append(ids, NewWriteID(cell, conflict.Version))
	}
	return ids
}

// Author describes the request of a write, as in sheafv1.Change.
type Author struct {
	Token, ProducerID string
	Sequence          uint64
}

// authorSearch finds writes by their tiles and timestamps.
type authorSearch struct {
	// timestamps and timestampsByTile are sorted, and hold those of missing at the last call of updateTimestamps.
	timestamps       []uint64
	timestampsByTile map[string][]uint64

	// mutex guards the following fields.
	mutex    sync.Mutex
	missing  map[WriteID]bool
	found    map[WriteID]Author
	warnings []error
}

// findAuthors searches the segments that have the cells' timestamps, nearest to r.segments[index] first. A write is in a later
// segment than its cell if the archiver was catching up.
func (r *Reader) findAuthors(cells []*sheafv1.Cell, index int) map[WriteID]Author {
	s := &authorSearch{missing: map[WriteID]bool{}, found: map[WriteID]Author{}}
	for _, cell := range cells {
		for _, id := range ListWrites(cell) {
			s.missing[id] = true
		}
	}
	s.updateTimestamps()
	var searches sync.WaitGroup
	for step, startedCount := 0, 0; step <= 2*len(r.segments) && len(s.timestamps) > 0; step++ {
		next := index - step/2
		if step%2 == 1 {
			next = index + 1 + step/2
		}
		if next < 0 || next >= len(r.segments) || !r.mayHaveTimestamps(&r.segments[next], s.timestamps) {
			continue
		}
		searches.Go(func() { s.searchSegment(r, r.segments[next].Number) })
		startedCount++
		if startedCount%(4*runtime.GOMAXPROCS(0)) == 0 {
			searches.Wait()
			s.updateTimestamps()
		}
	}
	searches.Wait()
	r.Warnings = append(r.Warnings, s.warnings...)
	return s.found
}

func (s *authorSearch) updateTimestamps() {
	s.timestamps, s.timestampsByTile = nil, map[string][]uint64{}
	for id := range s.missing {
		s.timestamps = append(s.timestamps, id.Timestamp)
		s.timestampsByTile[id.Origin] = append(s.timestampsByTile[id.Origin], id.Timestamp)
	}
	slices.Sort(s.timestamps)
	for _, timestamps := range s.timestampsByTile {
		slices.Sort(timestamps)
	}
}

func (bounds timestampRange) includesAny(sorted []uint64) bool {
	index, _ := slices.BinarySearch(sorted, bounds[0])
	return index < len(sorted) && sorted[index] <= bounds[1]
}

func (r *Reader) mayHaveTimestamps(segment *segmentInfo, sorted []uint64) bool {
	return r.journals[segment.Number] != nil ||
		slices.ContainsFunc(segment.Timestamps, func(bounds timestampRange) bool { return bounds.includesAny(sorted) })
}

func (s *authorSearch) searchSegment(r *Reader, number uint64) {
	var err error
	if j := r.journals[number]; j != nil {
		err = s.searchJournal(j)
	} else {
		err = s.searchTable(r.directory, number)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.warnings = append(s.warnings, err)
	}
}

func (s *authorSearch) searchJournal(j *journal) error {
	var rows []changeRow
	return j.visitRecords(recordChanges, func(tile, body string) (err error) {
		if s.timestampsByTile[tile] != nil {
			rows, _, err = appendChangeRows(rows[:0], tile, body)
			s.matchRows(rows)
		}
		return err
	})
}

func (s *authorSearch) searchTable(d directory, number uint64) error {
	changes, err := d.openTable(changesTable, number)
	if err != nil {
		return err
	}
	defer changes.Close()
	for _, group := range changes.RowGroups() {
		lowest, highest, _ := getColumn(group, "write_timestamp").Bounds()
		for tile, timestamps := range s.timestampsByTile {
			if !(timestampRange{lowest.Uint64(), highest.Uint64()}).includesAny(timestamps) {
				continue
			}
			rows, err := readRows[changeRow](group, tile, "write_timestamp", func(value parquet.Value) bool {
				return timestampRange{value.Uint64(), value.Uint64()}.includesAny(timestamps)
			})
			if err != nil {
				return err
			}
			s.matchRows(rows)
		}
	}
	return nil
}

func (s *authorSearch) matchRows(rows []changeRow) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range rows {
		row := &rows[index]
		if id := (WriteID{row.Strip, row.Field, row.Key, row.Tile, row.WriteTimestamp}); row.Kind != kindExpiry && s.missing[id] {
			s.found[id] = Author{row.Token, row.ProducerID, getValueOrZero(row.Sequence)}
			delete(s.missing, id)
		}
	}
}
