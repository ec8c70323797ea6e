package store

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/parquet-go/parquet-go"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/testing/protocmp"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
)

const startTime = 1_800_000_000_000_000

var testCluster = Cluster{ID: "metro", Identity: "1f"}

func checkNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func checkError(t testing.TB, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("the error is %v, expected one with %q", err, expected)
	}
}

func newOptions(segmentBytes int) Options {
	return Options{Cluster: testCluster, SegmentDuration: time.Hour, SegmentBytes: segmentBytes, Logger: slog.New(slog.DiscardHandler)}
}

// history writes random changes and events, and keeps what a replay must return.
type history struct {
	t      testing.TB
	path   string
	random *rand.Rand
	writer *Writer
	batch  Batch
	now    int64
	// position is that of the last change of the only tile, and also its cursor.
	position uint64
	cells    map[string]map[string]*sheafv1.Cell
	expected []expectation
	// omitsSnapshots makes changeCell add only differences, which depend on all earlier events of their overlap.
	omitsSnapshots bool
}

type expectation struct {
	overlap string
	State
	cells []*sheafv1.Cell
}

func newHistory(t testing.TB) *history {
	h := &history{t: t, path: filepath.Join(t.TempDir(), "archive"), random: rand.New(rand.NewPCG(1, 2)), now: startTime}
	h.cells = map[string]map[string]*sheafv1.Cell{"a": {}, "b": {}, "quiet": {}}
	return h
}

// startRun adds a snapshot of each overlap.
func (h *history) startRun(segmentBytes int) {
	var err error
	h.writer, err = Open(h.path, newOptions(segmentBytes))
	checkNoError(h.t, err)
	h.now += 1000
	h.appendBatch()
	for _, overlap := range slices.Sorted(maps.Keys(h.cells)) {
		h.addEvent(overlap, true, h.listCells(overlap))
	}
}

func (h *history) listCells(overlap string) (cells []*sheafv1.Cell) {
	for _, key := range slices.Sorted(maps.Keys(h.cells[overlap])) {
		cells = append(cells, h.cells[overlap][key])
	}
	return cells
}

func (h *history) addEvent(overlap string, isSnapshot bool, cells []*sheafv1.Cell) {
	h.now += 10
	state := State{Time: h.now, Tile: "west", Status: StatusAgreed, Version: uint64(h.now)}
	if h.random.IntN(4) == 0 {
		state.Status, state.Reason, state.Version = StatusUnsettled, "timeout", 0
	}
	h.batch.AddEvent(overlap, state, isSnapshot, cells)
	h.expected = append(h.expected, expectation{overlap, state, h.listCells(overlap)})
}

// addWrite returns a conflict with a new version, whose author's sequence is its timestamp.
func (h *history) addWrite(overlap, key string) *sheafv1.Conflict {
	h.position++
	values := []*sheafv1.Value{nil, client.Integer(0), client.Integer(-7), client.Number(0), client.Number(2.5), client.Text(""), client.Text("ü\x00")}
	value := values[h.random.IntN(len(values))]
	// The writes of a clock that is an hour ahead lie in a second range.
	timestamp := uint64(h.now+h.random.Int64N(2)*time.Hour.Microseconds()) + h.position
	write := &sheafv1.ChangedCell{Strip: overlap, Field: "f", Key: key, Value: value, Deleted: value == nil, Timestamp: timestamp}
	change := &sheafv1.Change{Position: h.position, Token: "gate", ProducerId: "p", Sequence: timestamp, Writes: []*sheafv1.ChangedCell{write}}
	part := &sheafv1.TileChanges{Tile: "west", Changes: []*sheafv1.Change{change}, Cursor: fmt.Append(nil, h.position)}
	h.batch.AddChanges(h.now, part)
	return &sheafv1.Conflict{
		Value: value, OverlapValue: value, Deleted: value == nil, Version: &sheafv1.Version{Origin: "west", Timestamp: timestamp},
		Expired: h.random.IntN(3) == 0, ObservedAtMs: h.random.Uint64N(2),
	}
}

func (h *history) changeCell(overlap string) {
	cell := &sheafv1.Cell{Strip: overlap, Field: "f", Key: fmt.Sprint("key-", h.random.IntN(6))}
	if h.random.IntN(8) == 0 {
		delete(h.cells[overlap], cell.Key)
	} else {
		shown := h.addWrite(overlap, cell.Key)
		cell.Value, cell.OverlapValue, cell.Deleted, cell.Version = shown.Value, shown.OverlapValue, shown.Deleted, shown.Version
		cell.Expired, cell.ObservedAtMs = shown.Expired, shown.ObservedAtMs
		for range h.random.IntN(3) {
			cell.Conflicts, cell.Spread, cell.WithinTolerance = append(cell.Conflicts, h.addWrite(overlap, cell.Key)), 1.5, true
		}
		h.cells[overlap][cell.Key] = cell
	}
	if h.random.IntN(5) == 0 && len(h.expected) < 1000 && !h.omitsSnapshots {
		h.addEvent(overlap, true, h.listCells(overlap))
	} else {
		h.addEvent(overlap, false, []*sheafv1.Cell{cell})
	}
}

func (h *history) appendBatch() {
	h.now += 5
	checkNoError(h.t, h.writer.Append(&h.batch, h.now))
	h.batch.Reset()
}

func (h *history) appendBatches(batchCount, eventCount int) {
	for range batchCount {
		for range eventCount {
			h.changeCell([]string{"a", "b"}[h.random.IntN(2)])
		}
		h.appendBatch()
	}
}

// crash leaves the open journal unsealed.
func (h *history) crash() {
	checkNoError(h.t, errors.Join(h.writer.abandonJournal(nil), h.writer.Close()))
}

func (h *history) replay(overlap string, at int64) (*Border, error) {
	reader, err := OpenReader(h.path)
	if err != nil {
		return nil, err
	}
	return reader.Replay(overlap, time.UnixMicro(at), 0)
}

func (h *history) checkBorder(expected expectation, actual *Border, requiresAuthors bool) {
	h.t.Helper()
	isEqual := func(a, b *sheafv1.Cell) bool { return proto.Equal(a, b) }
	if actual.State != expected.State || !slices.EqualFunc(expected.cells, actual.Cells, isEqual) {
		h.t.Fatalf("%s is %+v, expected %+v; cells: %s",
			expected.overlap, actual.State, expected.State, cmp.Diff(expected.cells, actual.Cells, protocmp.Transform()))
	}
	for _, cell := range actual.Cells {
		for _, id := range ListWrites(cell) {
			if author, isKnown := actual.Authors[id]; (isKnown || requiresAuthors) && author != (Author{"gate", "p", id.Timestamp}) {
				h.t.Fatalf("the author of %v is %v, expected the sequence %d", id, author, id.Timestamp)
			}
		}
	}
}

// checkReplays replays one event in every step.
func (h *history) checkReplays(step int) {
	h.t.Helper()
	for index := 0; index < len(h.expected); index += step {
		actual, err := h.replay(h.expected[index].overlap, h.expected[index].Time+int64(index%2*4))
		checkNoError(h.t, err)
		h.checkBorder(h.expected[index], actual, true)
	}
}

func (h *history) checkUnknown(overlap string, at int64, reason string) {
	h.t.Helper()
	actual, err := h.replay(overlap, at)
	checkNoError(h.t, err)
	if actual.Status != StatusUnknown || actual.Reason != reason || len(actual.Cells) > 0 {
		h.t.Fatalf("%s is %+v with %d cells, expected unknown for the reason %s", overlap, actual.State, len(actual.Cells), reason)
	}
}

// checkChangesMatchCursor requires each change up to the archive's cursor exactly once, and returns that cursor.
func (h *history) checkChangesMatchCursor() (position uint64) {
	h.t.Helper()
	writer, err := Open(h.path, newOptions(0))
	checkNoError(h.t, err)
	checkNoError(h.t, writer.Close())
	paths, _ := filepath.Glob(filepath.Join(h.path, "changes", "*"))
	for _, path := range paths {
		rows, err := parquet.ReadFile[changeRow](path)
		checkNoError(h.t, err)
		for _, row := range rows {
			position++
			if row.Position != position {
				h.t.Fatalf("%s has position %d, expected %d", path, row.Position, position)
			}
		}
	}
	if cursor := string(writer.Cursors["west"]); position > 0 && cursor != fmt.Sprint(position) || position == 0 && cursor != "" {
		h.t.Fatalf("the cursor is %q, expected %d", cursor, position)
	}
	return position
}

func TestReplayReturnsEveryStateFromJournalsAndTables(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	h.startRun(1000)
	h.changeCell("quiet")
	quiet := h.expected[len(h.expected)-1]
	h.appendBatches(2*maxReplaySegmentCount+20, 3)
	h.checkReplays(23)
	actual, err := h.replay("quiet", h.now)
	checkNoError(t, err)
	if h.writer.number <= maxReplaySegmentCount {
		t.Fatalf("the archive has %d segments, expected more than a replay reads", h.writer.number)
	}
	h.checkBorder(quiet, actual, true)
	h.crash()
	stopTime := h.now
	h.startRun(1 << 20)
	h.appendBatches(3, 5)
	h.checkReplays(29)
	checkNoError(t, h.writer.Close())
	h.checkReplays(31)
	for _, at := range []int64{0, startTime, stopTime + 1, h.now + 1} {
		h.checkUnknown("a", at, ReasonNoRecord)
	}
	h.checkUnknown("other", h.now, ReasonNoRecord)
	if position := h.checkChangesMatchCursor(); position != h.position {
		t.Errorf("the archive has %d changes, expected %d", position, h.position)
	}
}

func TestBusyOverlapIsReplayedAcrossRowGroups(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	h.startRun(0)
	h.appendBatches(3, maxGroupRowCount)
	checkNoError(t, h.writer.Close())
	h.checkReplays(9973)
}

func copyDirectory(t testing.TB, source string) string {
	path := filepath.Join(t.TempDir(), "copy")
	checkNoError(t, os.CopyFS(path, os.DirFS(source)))
	return path
}

func TestEveryPrefixOfAJournalResumesWithoutGapOrDuplicate(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	h.startRun(0)
	h.appendBatches(4, 2)
	h.crash()
	original := h.path
	data, err := os.ReadFile(directory(original).getSegmentPath(journalDirectory, 1))
	checkNoError(t, err)
	positions := map[uint64]bool{}
	for length := len(data); length >= 0; length -= 97 {
		h.path = copyDirectory(t, original)
		torn := append(slices.Clone(data[:length]), make([]byte, length%2*512)...)
		checkNoError(t, os.WriteFile(directory(h.path).getSegmentPath(journalDirectory, 1), torn, 0o600))
		positions[h.checkChangesMatchCursor()] = true
	}
	if len(positions) != 5 || !positions[h.position] {
		t.Errorf("the prefixes end at the positions %v, expected those of 0 to 4 batches", positions)
	}
}

// leaveJournals writes three journals that are not sealed, and returns the position at the end of each batch.
func (h *history) leaveJournals() (positions []uint64) {
	h.startRun(0)
	for range 3 {
		for range 2 {
			h.appendBatches(1, 3)
			positions = append(positions, h.position)
		}
		checkNoError(h.t, h.writer.abandonJournal(nil))
		h.writer.number++
	}
	checkNoError(h.t, h.writer.Close())
	return positions
}

func TestCrashAtEachStepOfSealingLosesAndRepeatsNothing(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	h.leaveJournals()
	unsealed := h.path
	h.path = copyDirectory(t, unsealed)
	h.checkChangesMatchCursor()
	sealed := directory(h.path)
	steps := []string{changesTable, bordersTable, descriptorDirectory}
	for stepCount := range len(steps) + 1 {
		h.path = copyDirectory(t, unsealed)
		for _, name := range steps[:stepCount] {
			checkNoError(t, os.Link(sealed.getSegmentPath(name, 1), directory(h.path).getSegmentPath(name, 1)))
		}
		checkNoError(t, os.WriteFile(filepath.Join(h.path, changesTable, temporaryPrefix+"1"), []byte("PAR1"), 0o600))
		h.checkReplays(3)
		if position := h.checkChangesMatchCursor(); position != h.position {
			t.Errorf("after %d steps the archive has %d changes, expected %d", stepCount, position, h.position)
		}
		h.checkReplays(3)
	}
}

func TestNothingContinuesAcrossALostBatch(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		damage         func(data []byte) []byte
		lastBatchIndex int
	}{
		"flipped bit": {func(data []byte) []byte { data[len(data)-1] ^= 1; return data }, 2},
		"cut at a frame": {func(data []byte) []byte {
			_, rest, _ := cutFrame(data, 2)
			return data[:len(data)-len(rest)]
		}, 2},
		"emptied": {func([]byte) []byte { return nil }, 1},
	} {
		h := newHistory(t)
		h.omitsSnapshots = true
		positions := h.leaveJournals()
		editFile(t, directory(h.path).getSegmentPath(journalDirectory, 2), test.damage)
		h.checkUnknown("a", h.now, ReasonNoRecord)
		h.checkUnknown("quiet", h.now, ReasonNoRecord)
		if position := h.checkChangesMatchCursor(); position != positions[test.lastBatchIndex] {
			t.Errorf("%s: the archive has %d changes, expected %d", name, position, positions[test.lastBatchIndex])
		}
		if kept, _ := filepath.Glob(filepath.Join(h.path, damagedDirectory, "*3-*")); len(kept) != 1 {
			t.Errorf("%s: the kept copies of the last journal are %v, expected one", name, kept)
		}
	}
}

func editFile(t testing.TB, path string, edit func([]byte) []byte) (original []byte) {
	original, err := os.ReadFile(path)
	checkNoError(t, err)
	checkNoError(t, os.WriteFile(path, edit(slices.Clone(original)), 0o600))
	return original
}

func TestDamagedOrMissingFileNeverGivesAWrongAnswer(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	h.startRun(1500)
	h.appendBatches(6, 4)
	checkNoError(t, h.writer.Close())
	paths, _ := filepath.Glob(filepath.Join(h.path, "*", "*"))
	refusedCount := 0
	for _, path := range append(paths, filepath.Join(h.path, catalogName)) {
		for round := range 8 {
			original := editFile(t, path, func(data []byte) []byte {
				if round == 1 {
					return data[:len(data)/2]
				}
				data[h.random.IntN(len(data))] ^= 1 << h.random.IntN(8)
				return data
			})
			if round == 0 {
				checkNoError(t, os.Remove(path))
			}
			expected := h.expected[h.random.IntN(len(h.expected))]
			switch actual, err := h.replay(expected.overlap, expected.Time); {
			case filepath.Base(path) == catalogName:
				checkNoError(t, err)
				h.checkBorder(expected, actual, true)
			case err != nil:
				checkError(t, err, path+" is damaged")
				refusedCount++
			case actual.Status != StatusUnknown:
				h.checkBorder(expected, actual, false)
			}
			checkNoError(t, os.WriteFile(path, original, 0o600))
		}
	}
	if refusedCount == 0 {
		t.Error("no replay has met a damaged file")
	}
}

func TestTimeOfTwoRunsIsAmbiguous(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	for range 2 {
		h.now = startTime
		h.startRun(0)
		h.appendBatches(2, 3)
		checkNoError(t, h.writer.Close())
	}
	last := h.expected[len(h.expected)-1]
	h.checkUnknown(last.overlap, last.Time, ReasonAmbiguous)
	reader, err := OpenReader(h.path)
	checkNoError(t, err)
	actual, err := reader.Replay(last.overlap, time.UnixMicro(last.Time), 2)
	checkNoError(t, err)
	h.checkBorder(last, actual, true)
}

func TestOpenRefusesWhatItWouldHarm(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	checkRefusal := func(path string, options Options, expected string) {
		t.Helper()
		_, err := Open(path, options)
		checkError(t, err, expected)
	}
	h.startRun(0)
	h.appendBatches(1, 3)
	checkRefusal(h.path, newOptions(0), "another archiver uses it")
	checkNoError(t, h.writer.Close())
	restored := newOptions(0)
	restored.Cluster.Identity = "2e"
	checkRefusal(h.path, restored, "needs a new directory")
	checkRefusal(filepath.Dir(h.path), newOptions(0), "expected an archive or an empty directory")
	descriptorPath := directory(h.path).getSegmentPath(descriptorDirectory, 1)
	editFile(t, descriptorPath, func(data []byte) []byte { return data[:len(data)-1] })
	checkRefusal(h.path, newOptions(0), "it has the cursors")
	checkNoError(t, os.Remove(descriptorPath))
	checkRefusal(h.path, newOptions(0), "has no descriptor")
}
