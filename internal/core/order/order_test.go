package order

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// testTile is the first member of a line. It is its tracker's Owner.
type testTile struct {
	t       testing.TB
	clock   timer.Clock
	store   *section.Store
	strip   *section.Strip
	tracker *Tracker
	// log holds the committed records, and pending those after them.
	log              [][]byte
	pending          []testRecord
	hasUnloggedCells bool
	lossCount        int
}

type testRecord struct {
	data    []byte
	pending Pending
}

type finishFunc func(error)

func (f finishFunc) Finish(err error) { f(err) }

func compileLine(t testing.TB, tileCount int) *topology.Local {
	file := generate.NewFile("line")
	getName := func(index int) string { return fmt.Sprint("t", index%tileCount) }
	for index := range tileCount {
		name := getName(index)
		file.Nodes = append(file.Nodes, topology.NodeSpec{
			Name: name, Machine: name, Backups: []string{getName(index + 1), getName(index + 2)},
			PeerAddress: fmt.Sprint("127.0.0.1:", 7000+index), ClientAddress: fmt.Sprint("127.0.0.1:", 8000+index),
		})
		file.Tiles = append(file.Tiles, topology.TileSpec{Name: name, Node: name})
		overlap := topology.OverlapSpec{Name: name, Tiles: []string{name, getName(index + 1)}, Strips: []topology.StripSpec{{Name: "line"}}}
		file.Overlaps = append(file.Overlaps, overlap)
	}
	compiled, err := topology.Compile(file)
	if err != nil {
		t.Fatal(err)
	}
	local, err := compiled.Localize("t0")
	if err != nil {
		t.Fatal(err)
	}
	return local
}

// startTile loads log, and enables the marks.
func startTile(t testing.TB, local *topology.Local, log [][]byte) *testTile {
	tile := &testTile{t: t, log: slices.Clone(log)}
	tile.store = section.NewStore(local, &tile.clock)
	content := tile.store.NewTile(local.TilesByName["t0"])
	tile.strip, tile.tracker = content.Strips[0], NewTracker(content)
	for _, data := range log {
		var record stored.Record
		decodeErr := record.Decode(data)
		updates, cellsErr := section.DecodeStoredCells(nil, content, record.Cells)
		if err := errors.Join(decodeErr, cellsErr, tile.tracker.Load(content, updates, record.Marks)); err != nil {
			t.Fatal(err)
		}
		for _, update := range updates {
			tile.store.Load(update)
		}
	}
	tile.tracker.Start(tile, &tile.clock)
	tile.tracker.EnableWideStrips()
	return tile
}

func (*testTile) OwnerEpoch() uint64                     { return 1 }
func (*testTile) CheckWritable() error                   { return nil }
func (*testTile) MayHaveWritten(*section.Strip) bool     { return false }
func (*testTile) IsRejoining(*section.Strip) bool        { return false }
func (*testTile) CollectAllViews(*section.Strip)         {}
func (*testTile) HasAllViews(*section.Strip) bool        { return false }
func (*testTile) HandleProgress(*section.Strip)          {}
func (*testTile) PushMarks(*section.Strip)               {}
func (*testTile) RequestMarks(*section.Strip)            {}
func (t *testTile) SuspectLoss(*section.Strip)           { t.lossCount++ }
func (t *testTile) HasUnloggedCells(*section.Strip) bool { return t.hasUnloggedCells }
func (t *testTile) AppendEmptyRecord()                   { t.LearnWithheld(t.strip, nil, nil) }

func (t *testTile) LearnWithheld(_ *section.Strip, updates []section.Update, marks Marks) {
	record := testRecord{data: []byte{byte(stored.RecordCells)}}
	for _, update := range updates {
		record.data = section.AppendStoredCell(record.data, update.Cell, update.Register)
	}
	record.pending = finishFunc(func(err error) {
		if err == nil {
			t.joinCells(updates, marks)
		}
	})
	t.tracker.Accept(updates, Groups{{Strip: t.strip, Marks: marks}})
	if t.tracker.HasUnloggedMarks() {
		record.data, record.pending = t.tracker.TakeRecord(nil, record.data, record.pending)
	}
	t.pending = append(t.pending, record)
}

func (t *testTile) joinCells(updates []section.Update, marks Marks) {
	for _, update := range updates {
		previous, _ := t.store.Join(update)
		t.getSequences().RecordJoin(update.Cell, previous, marks)
	}
	t.getSequences().RecordComplete(marks)
}

func (t *testTile) getSequences() *Strip { return t.tracker.Find(t.strip) }

// finishRecords commits or aborts the first count pending records.
func (t *testTile) finishRecords(count int, err error) {
	for _, record := range t.pending[:count] {
		if err == nil {
			t.log = append(t.log, record.data)
		}
		record.pending.Finish(err)
	}
	t.pending = t.pending[count:]
}

func (t *testTile) advance(duration time.Duration) {
	t.clock.Now += duration
	t.clock.RunDueTimers()
}

// getOrigin returns that of the member at a distance from the tile.
func (t *testTile) getOrigin(distance int) cell.TileID {
	return t.strip.Members[(t.strip.MemberIndex+distance)%len(t.strip.Members)].Origin
}

// write names one key of one request. Each has a key of its own.
type write struct {
	origin   cell.TileID
	sequence uint64
	part     int
}

func (t *testTile) makeUpdate(w write) section.Update {
	field := t.strip.Section.Local.FieldsByName[generate.FieldPosition]
	key := section.AppendKey(nil, field, fmt.Sprint(w))
	c := t.strip.FindCell(key)
	if c == nil {
		c = t.strip.CreateCell(field, key)
	}
	register, _ := cell.Register("").Write(w.origin, 1, cell.NewInteger(1))
	return section.Update{Cell: c, Register: register}
}

func (t *testTile) holds(w write) bool { return t.makeUpdate(w).Cell.Register() != "" }

// Requests have the sequences from firstSequence on, and partCount writes each.
const firstSequence, partCount = 10, 2

func getPreviousSequence(sequence uint64) uint64 {
	if sequence == firstSequence {
		return 0
	}
	return sequence - 1
}

func (t *testTile) receiveBroadcast(w write) {
	b := Broadcast{
		Strip: t.strip, Updates: []section.Update{t.makeUpdate(w)}, Origin: w.origin, PartIndex: w.part, PartCount: partCount,
		Marks: Marks{{Origin: w.origin, Seen: w.sequence, After: getPreviousSequence(w.sequence), Complete: w.sequence}},
	}
	if marks, isWithheld := t.tracker.Withhold(b); !isWithheld {
		t.LearnWithheld(t.strip, b.Updates, marks)
	}
	t.advance(0)
}

// holdsPrefixes reports whether the cells satisfy P3(d).
func (t *testTile) holdsPrefixes(writes []write) bool {
	for _, held := range writes {
		lacksEarlier := func(w write) bool { return w.origin == held.origin && w.sequence <= held.sequence && !t.holds(w) }
		if t.holds(held) && slices.ContainsFunc(writes, lacksEarlier) {
			return false
		}
	}
	return true
}

func (t *testTile) listWrites(originCount, requestCount int) (writes []write) {
	for index := range originCount * requestCount * partCount {
		request := index / partCount
		writes = append(writes, write{t.getOrigin(1 + request/requestCount), firstSequence + uint64(request%requestCount), index % partCount})
	}
	return writes
}

// Broadcasts alone never open a gap. Parts of exchanges and merged intervals may, but never without the tile or its successor knowing.
func TestStripWithoutAGapHoldsPrefixes(t *testing.T) {
	local := compileLine(t, 4)
	rapid.Check(t, func(r *rapid.T) {
		tile := startTile(t, local, nil)
		writes, hasOnlyBroadcasts := tile.listWrites(2, 3), rapid.Bool().Draw(r, "hasOnlyBroadcasts")
		for range rapid.IntRange(20, 120).Draw(r, "stepCount") {
			w := rapid.SampledFrom(writes).Draw(r, "write")
			switch step := rapid.IntRange(0, 9).Draw(r, "step"); {
			case step == 0:
				tile.finishRecords(len(tile.pending), errors.New("aborted"))
			case step == 1:
				tile = startTile(t, local, tile.log)
			case step <= 4:
				tile.finishRecords(min(len(tile.pending), step-1), nil)
			case step == 5 && !hasOnlyBroadcasts:
				tile.LearnWithheld(tile.strip, []section.Update{tile.makeUpdate(w)}, Marks{{Origin: w.origin, Seen: w.sequence}})
			case step == 6 && !hasOnlyBroadcasts:
				updates := []section.Update{tile.makeUpdate(write{w.origin, w.sequence, 0}), tile.makeUpdate(write{w.origin, w.sequence, 1})}
				tile.LearnWithheld(tile.strip, updates, Marks{{w.origin, w.sequence, getPreviousSequence(w.sequence), w.sequence}})
			default:
				tile.receiveBroadcast(w)
			}
			hasGap := tile.getSequences().HasGap()
			if hasGap && hasOnlyBroadcasts || !hasGap && !tile.holdsPrefixes(writes) {
				r.Fatalf("HasGap is %t, and holdsPrefixes is %t", hasGap, tile.holdsPrefixes(writes))
			}
		}
	})
}

func TestBroadcastsInAnyOrderAreAllShown(t *testing.T) {
	local := compileLine(t, 4)
	rapid.Check(t, func(r *rapid.T) {
		tile := startTile(t, local, nil)
		writes := rapid.Permutation(tile.listWrites(2, 4)).Draw(r, "writes")
		for _, w := range writes {
			tile.receiveBroadcast(w)
		}
		tile.finishRecords(len(tile.pending), nil)
		if slices.ContainsFunc(writes, func(w write) bool { return !tile.holds(w) }) || tile.getSequences().LacksPrefix() {
			r.Fatal("the tile lacks a write or a prefix, expected all of them")
		}
	})
}

func TestBroadcastWaitsForTheConcurrentWriteThatItLists(t *testing.T) {
	tile := startTile(t, compileLine(t, 4), nil)
	root, third := tile.getOrigin(1), tile.getOrigin(2)
	update := tile.makeUpdate(write{third, firstSequence, 0})
	own, _ := cell.Register("").Write(root, 1, cell.NewInteger(2))
	update.Register = cell.Join(update.Register, own)
	marks := Merge(Marks{{root, firstSequence, 0, firstSequence}}, Marks{{Origin: third, Seen: firstSequence}})
	if _, isWithheld := tile.tracker.Withhold(Broadcast{Strip: tile.strip, Updates: []section.Update{update}, Marks: marks, Origin: root}); !isWithheld {
		t.Fatal("the broadcast is not withheld, although it has a part of the third tile's request")
	}
	tile.receiveBroadcast(write{third, firstSequence, 0})
	tile.receiveBroadcast(write{third, firstSequence, 1})
	tile.finishRecords(len(tile.pending), nil)
	if liveCount := update.Cell.Register().Summarize().LiveCount; liveCount != 2 || tile.getSequences().LacksPrefix() {
		t.Errorf("the cell has %d live writes and LacksPrefix is %t, expected 2 and false", liveCount, tile.getSequences().LacksPrefix())
	}
}

func TestWithheldBroadcastsAreBoundedInCountAndTime(t *testing.T) {
	const excessCount = 5
	tile := startTile(t, compileLine(t, 4), nil)
	for index := range uint64(maxWithheldCount + excessCount) {
		tile.receiveBroadcast(write{tile.getOrigin(1), firstSequence + 1 + index, 0})
	}
	if count := len(tile.getSequences().withheld); count != maxWithheldCount || tile.lossCount != excessCount {
		t.Errorf("%d broadcasts are withheld and %d reported lost, expected %d and %d", count, tile.lossCount, maxWithheldCount, excessCount)
	}
	for tile.clock.Now < maxWithheldDuration+maxRequestDelay {
		tile.advance(minRequestDelay)
	}
	if s := tile.getSequences(); s.LacksPrefix() || s.withheldBytes != 0 || s.requestTimer.IsArmed() {
		t.Errorf("%d bytes are withheld after %v, expected none and no timer", s.withheldBytes, tile.clock.Now)
	}
}

func TestCompleteEntersTheLogOnlyAfterTheShownCells(t *testing.T) {
	local := compileLine(t, 4)
	tile := startTile(t, local, nil)
	w := write{tile.getOrigin(1), firstSequence, 0}
	tile.hasUnloggedCells = true
	tile.joinCells([]section.Update{tile.makeUpdate(w)}, Marks{{w.origin, w.sequence, 0, w.sequence}})
	for _, expected := range []progress{{w.sequence, 0}, {w.sequence, w.sequence}} {
		tile.AppendEmptyRecord()
		tile.finishRecords(1, nil)
		if actual := startTile(t, local, tile.log).getSequences().getOrigin(w.origin).shown; actual != expected {
			t.Errorf("with hasUnloggedCells %t the log has %+v, expected %+v", tile.hasUnloggedCells, actual, expected)
		}
		tile.hasUnloggedCells = false
	}
}

func TestCursorSendsEachMarkOnceAndAFewAtATime(t *testing.T) {
	const tileCount = 100
	tile := startTile(t, compileLine(t, tileCount), nil)
	for round := range uint64(5) {
		for distance := 1; distance < tileCount; distance++ {
			tile.joinCells(nil, Marks{{tile.getOrigin(distance), firstSequence + round, 0, firstSequence + round}})
		}
	}
	var cursor Cursor
	var markCounts []int
	for s := tile.getSequences(); cursor.IsDue(s, true); {
		encoded, changeNumber := cursor.AppendGroup(nil, s, Exchange{CompletesView: true})
		groups, err := DecodeGroups(nil, []*section.Strip{tile.strip}, encoded)
		if err != nil {
			t.Fatal(err)
		}
		markCounts = append(markCounts, len(groups.Find(tile.strip)))
		cursor.Acknowledge(changeNumber)
	}
	if expected := []int{32, 32, 32, 3}; !slices.Equal(markCounts, expected) || len(tile.getSequences().changes) > 2*tileCount {
		t.Errorf("the messages have %v marks of %d changes, expected %v of at most %d", markCounts, len(tile.getSequences().changes), expected, 2*tileCount)
	}
}

func TestMergeUnitesOnlyAdjoiningIntervals(t *testing.T) {
	for _, test := range []struct{ first, second, expected Mark }{
		{Mark{1, 5, 4, 5}, Mark{1, 7, 5, 7}, Mark{1, 7, 4, 7}},
		{Mark{1, 5, 4, 5}, Mark{1, 7, 6, 7}, Mark{1, 7, 4, 5}},
		{Mark{1, 9, 0, 0}, Mark{1, 7, 6, 7}, Mark{1, 9, 6, 7}},
		{Mark{1, 9, 0, 0}, Mark{1, 7, 0, 7}, Mark{1, 9, 0, 7}},
	} {
		for _, actual := range []Marks{Merge(Marks{test.first}, Marks{test.second}), Merge(Marks{test.second}, Marks{test.first})} {
			if !slices.Equal(actual, Marks{test.expected}) {
				t.Errorf("%v and %v merge to %v, expected %v", test.first, test.second, actual, test.expected)
			}
		}
	}
}

func TestMarksSurviveTheirEncoding(t *testing.T) {
	tile := startTile(t, compileLine(t, 4), nil)
	rapid.Check(t, func(r *rapid.T) {
		var marks Marks
		for _, origin := range []cell.TileID{tile.getOrigin(0), tile.getOrigin(1), 77} {
			mark := Mark{Origin: origin, Seen: rapid.Uint64().Draw(r, "seen")}
			mark.Complete = rapid.Uint64Max(mark.Seen).Draw(r, "complete")
			mark.After = rapid.Uint64Max(mark.Complete).Draw(r, "after")
			marks = Merge(marks, Marks{mark})
		}
		for _, strip := range []*section.Strip{tile.strip, nil} {
			if actual, err := DecodeMarks(marks.Append(nil, strip), strip); err != nil || !slices.Equal(actual, marks) {
				r.Fatalf("the marks decode to %v with the error %v, expected %v", actual, err, marks)
			}
		}
	})
}

func FuzzDecodeGroups(f *testing.F) {
	strip := startTile(f, compileLine(f, 4), nil).strip
	group := Group{Strip: strip, Marks: Marks{{strip.Origin, 9, 3, 7}}, NeedsEqualDigest: true}
	f.Add(group.append(nil, 0))
	f.Add(group.append(nil, 1))
	f.Add([]byte{0, 1, 9, 0, 1, 0, 0})
	f.Add([]byte{0, 1, 1, 0, 1, 5, 0})
	f.Fuzz(func(t *testing.T, input []byte) {
		groups, err := DecodeGroups(nil, []*section.Strip{strip}, input)
		for index := 0; err == nil && index < len(groups); index++ {
			for _, mark := range groups[index].Marks {
				if mark.After > mark.Complete || mark.Complete > mark.Seen {
					t.Errorf("%+v is accepted, expected After <= Complete <= Seen", mark)
				}
			}
		}
	})
}
