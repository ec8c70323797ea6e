package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/parquet-go/parquet-go"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// maxReplaySegmentCount covers a last checkpoint that is after the time, and the journals that were sealed without checkpoints after a crash.
const maxReplaySegmentCount = 2*checkpointPeriod + 2*(maxWaitingJournalCount+2)

// The reasons for StatusUnknown that are not stored.
const (
	// ReasonNoRecord means that no archiver has recorded the overlap at the time, or that the segment is deleted.
	ReasonNoRecord = "no_record"
	// ReasonAmbiguous means that several runs have a record, since the archiver's clock went back.
	ReasonAmbiguous = "ambiguous"
)

// Border is an overlap at one time.
type Border struct {
	// State has the time of the last event before. Unless HasCells, only Reason and Runs are set besides.
	State
	// Runs lists the runs that have a record.
	Runs []uint64
	// Cells is sorted by strip, field and key.
	Cells []*sheafv1.Cell
	// Authors has the request of each value and conflict, unless that is not in the archive.
	Authors map[WriteID]Author
}

// Reader reads an archive as it was at OpenReader. It takes no lock.
type Reader struct {
	directory directory
	// segments is in ascending order. journals has those that were not sealed.
	segments []segmentInfo
	journals map[uint64]*journal
	// Warnings explains why something is unknown: a damaged file, or an overlap without any record.
	Warnings []error
}

// OpenReader reads the catalog and the open segments of the archive at path.
func OpenReader(path string) (*Reader, error) {
	r := &Reader{directory: directory(path), journals: map[uint64]*journal{}}
	if _, err := r.directory.readManifest(); err != nil {
		return nil, err
	}
	// A journal is deleted after its segment is sealed, so this order misses none.
	numbers, err := r.directory.listSegments(journalDirectory)
	if err != nil {
		return nil, err
	}
	for _, number := range numbers {
		j, err := r.directory.readJournal(number)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if err == nil && j.hasInvalidEnd {
			r.warn(fmt.Errorf("%s has an interrupted or damaged part, so the times from there on are unknown", r.directory.getSegmentPath(journalDirectory, number)))
		}
		if err == nil && len(j.batches) > 0 {
			r.journals[number] = j
		}
	}
	r.segments, err = r.directory.listSealedSegments(false, r.warn)
	for _, number := range slices.Sorted(maps.Keys(r.journals)) {
		if len(r.segments) > 0 && number <= r.segments[len(r.segments)-1].Number {
			delete(r.journals, number)
		} else {
			r.segments = append(r.segments, r.journals[number].segmentInfo)
		}
	}
	return r, err
}

func (r *Reader) warn(err error) { r.Warnings = append(r.Warnings, err) }

// GetLastTime returns the end of the last segment, or the zero time.
func (r *Reader) GetLastTime() time.Time {
	for _, segment := range slices.Backward(r.segments) {
		if segment.End > segment.Start {
			return time.UnixMicro(segment.End)
		}
	}
	return time.Time{}
}

// Replay returns the overlap at a time on the archiver's clock. Unless run is 0, it ignores all other runs.
func (r *Reader) Replay(overlap string, at time.Time, run uint64) (*Border, error) {
	result, microseconds := &Border{State: State{Status: StatusUnknown, Reason: ReasonNoRecord}}, at.UnixMicro()
	var runs []uint64
	var resultIndex int
	for index := range r.segments {
		segment := &r.segments[index]
		if microseconds <= segment.Start || microseconds > segment.End || run != 0 && segment.Run != run {
			continue
		}
		rows, err := r.readRowsFromSnapshot(overlap, microseconds, index)
		switch {
		case err != nil:
			return nil, fmt.Errorf("read segment %d or one before: %w", segment.Number, err)
		case len(rows) == 0:
		case rows[len(rows)-1].getState().HasCells():
			result, resultIndex, runs = buildBorder(rows), index, append(runs, segment.Run)
		case len(runs) == 0:
			result.Reason = rows[len(rows)-1].Reason
		}
	}
	if len(runs) > 1 {
		result = &Border{State: State{Status: StatusUnknown, Reason: ReasonAmbiguous}}
	}
	if result.Reason == ReasonNoRecord {
		r.explainMissingRecord(overlap, microseconds)
	}
	result.Runs, result.Authors = runs, r.findAuthors(result.Cells, resultIndex)
	return result, nil
}

// readRowsFromSnapshot returns the overlap's rows from its last snapshot or checkpoint up to a time in r.segments[index].
// It returns none unless it has them all.
func (r *Reader) readRowsFromSnapshot(overlap string, at int64, index int) ([]borderRow, error) {
	var parts [][]borderRow
	isComplete := false
	prepend := func(rows []borderRow) (continues bool) {
		start := len(rows)
		for ; start > 0 && !isComplete; start-- {
			isComplete = rows[start-1].startsSnapshot()
		}
		parts = append(parts, rows[start:])
		return !isComplete
	}
	for firstIndex := max(index-maxReplaySegmentCount, 0); ; index-- {
		err := r.visitRowsBackwards(r.segments[index].Number, overlap, at, prepend)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return nil, nil
		case err != nil:
			return nil, err
		case isComplete:
			slices.Reverse(parts)
			return slices.Concat(parts...), nil
		case index == firstIndex || !r.segments[index].continues(&r.segments[index-1]):
			return nil, nil
		}
	}
}

// visitRowsBackwards calls visit with the overlap's rows up to a time, in parts from the last to the first, until it returns false.
func (r *Reader) visitRowsBackwards(number uint64, overlap string, at int64, visit func([]borderRow) bool) error {
	if j := r.journals[number]; j != nil {
		return j.visitRowsBackwards(overlap, at, visit)
	}
	borders, err := r.directory.openTable(bordersTable, number)
	if err != nil {
		return err
	}
	defer borders.Close()
	for _, group := range slices.Backward(borders.RowGroups()) {
		if earliest, _, hasBounds := getColumn(group, "time").Bounds(); hasBounds && earliest.Int64() > at {
			continue
		}
		rows, err := readRows[borderRow](group, overlap, "time", func(value parquet.Value) bool { return value.Int64() <= at })
		if err != nil || !visit(rows) {
			return err
		}
	}
	return nil
}

func (j *journal) visitRowsBackwards(overlap string, at int64, visit func([]borderRow) bool) error {
	var bodies []string
	err := j.visitRecords(recordEvent, func(name, body string) error {
		if name == overlap {
			bodies = append(bodies, body)
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, body := range slices.Backward(bodies) {
		decoded, err := decodeEvent(body)
		if err != nil {
			return err
		}
		if decoded.Time > at {
			continue
		}
		rows, err := appendEventRows(nil, overlap, &decoded, ignoreCell)
		if err != nil || !visit(rows) {
			return err
		}
	}
	return nil
}

type cellKey struct{ strip, field, key string }

// buildBorder applies rows that begin with a snapshot.
func buildBorder(rows []borderRow) *Border {
	lastIndexes := map[cellKey]int{}
	for index := range rows {
		row := &rows[index]
		if row.Content != "" && row.ConflictIndex == 0 {
			lastIndexes[cellKey{row.Strip, row.Field, row.Key}] = index
		}
	}
	result := &Border{State: rows[len(rows)-1].getState()}
	for _, index := range lastIndexes {
		if rows[index].Content != contentPurged {
			result.Cells = append(result.Cells, buildCell(rows[index:]))
		}
	}
	slices.SortFunc(result.Cells, func(a, b *sheafv1.Cell) int {
		return cmp.Or(cmp.Compare(a.Strip, b.Strip), cmp.Compare(a.Field, b.Field), cmp.Compare(a.Key, b.Key))
	})
	return result
}

// buildCell returns the cell with which rows begins.
func buildCell(rows []borderRow) *sheafv1.Cell {
	row, shown := &rows[0], rows[0].getEntry()
	cell := &sheafv1.Cell{
		Strip: row.Strip, Field: row.Field, Key: row.Key, Spread: getValueOrZero(row.Spread), WithinTolerance: row.WithinTolerance,
		Value: shown.Value, OverlapValue: shown.OverlapValue, Version: shown.Version,
		Deleted: shown.Deleted, Expired: shown.Expired, ObservedAtMs: shown.ObservedAtMs,
	}
	for index := 1; index < len(rows) && rows[index].ConflictIndex > 0; index++ {
		cell.Conflicts = append(cell.Conflicts, rows[index].getEntry())
	}
	return cell
}
