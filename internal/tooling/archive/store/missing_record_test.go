package store

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

func TestReplayNamesADamagedJournal(t *testing.T) {
	h := newHistory(t)
	h.now = time.Now().Add(-time.Minute).UnixMicro()
	h.startRun(1 << 20)
	h.appendBatches(20, 2)
	h.crash()
	path := directory(h.path).getSegmentPath(journalDirectory, 1)
	data, err := os.ReadFile(path)
	checkNoError(t, err)
	data[len(data)/4] ^= 1
	checkNoError(t, os.WriteFile(path, data, 0o600))
	checkWarning := func(expected string) {
		t.Helper()
		reader, err := OpenReader(h.path)
		checkNoError(t, err)
		border, err := reader.Replay("a", time.UnixMicro(h.now), 0)
		checkNoError(t, err)
		if border.Status != StatusUnknown || !strings.Contains(fmt.Sprint(reader.Warnings), expected) {
			t.Errorf("the state is %+v with the warnings %v, expected unknown and one that names %s", border.State, reader.Warnings, expected)
		}
	}
	checkWarning(path)

	writer, err := Open(h.path, newOptions(0))
	checkNoError(t, err)
	checkNoError(t, writer.Close())
	checkWarning(filepath.Join(h.path, damagedDirectory, "0000000001-"))
}

func TestZeroIsNullOnlyWhereTheColumnDoesNotApply(t *testing.T) {
	h := newHistory(t)
	h.startRun(1 << 20)
	writes := []*sheafv1.ChangedCell{{Strip: "a", Field: "f", Key: "k", Deleted: true, Timestamp: 1}}
	h.batch.AddChanges(h.now, &sheafv1.TileChanges{Tile: "west", Cursor: []byte("2"), Changes: []*sheafv1.Change{
		{Position: 1, ProducerId: "p", Writes: writes}, {Position: 2, Writes: writes},
	}})
	h.addEvent("a", false, []*sheafv1.Cell{{Key: "equal readings", WithinTolerance: true}, {Key: "one reading"}})
	h.appendBatch()
	checkNoError(t, h.writer.Close())

	type columns struct {
		Key      string   `parquet:"key,optional"`
		Position uint64   `parquet:"position"`
		Sequence *uint64  `parquet:"sequence,optional"`
		Spread   *float64 `parquet:"spread,optional"`
	}
	for table, expected := range map[string]int{changesTable: 2, bordersTable: 2} {
		rows, err := parquet.ReadFile[columns](directory(h.path).getSegmentPath(table, 1))
		checkNoError(t, err)
		cellCount := 0
		for _, row := range rows {
			if (row.Sequence != nil) != (row.Position == 1) || (row.Spread != nil) != (row.Key == "equal readings") {
				t.Errorf("%s has the row %+v, expected a sequence only with a producer, and a spread only with two readings", table, row)
			}
			cellCount += min(len(row.Key), 1)
		}
		if cellCount != expected {
			t.Errorf("%s has %d cells, expected %d", table, cellCount, expected)
		}
	}
}

func TestReplayNamesAnOverlapWithoutAnyRecord(t *testing.T) {
	h := newHistory(t)
	h.startRun(1 << 10)
	h.appendBatches(20, 2)
	h.now += time.Minute.Microseconds()
	h.appendBatches(1, 1)
	checkNoError(t, h.writer.Close())
	for overlap, expectsWarning := range map[string]bool{"quite": true, "quiet": false} {
		reader, err := OpenReader(h.path)
		checkNoError(t, err)
		border, err := reader.Replay(overlap, time.UnixMicro(h.now+1), 0)
		checkNoError(t, err)
		if hasWarning := strings.Contains(fmt.Sprint(reader.Warnings), "at any time; check its name"); hasWarning != expectsWarning || border.Reason != ReasonNoRecord {
			t.Errorf("%s is %+v with the warnings %v, expected no record, and a warning only for the misspelled name", overlap, border.State, reader.Warnings)
		}
	}
}
