package reconcile

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/section/sectiontest"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

type side struct {
	*sectiontest.Side
	backlog Backlog
}

func newSide(t testing.TB, name string) *side {
	s := &side{Side: sectiontest.NewSide(t, name)}
	s.backlog = NewBacklog(s.Tile.Strips)
	return s
}

// change writes a key and adds it to the backlog.
func (s *side) change(key string, position int64) {
	baseline := s.GetCell(key).Register()
	s.backlog.Add(s.Write(key, position).Cell, baseline, false, s.Clock.Now)
}

// sendBacklog delivers the whole backlog and returns its size.
func (s *side) sendBacklog(receiver *side) int {
	size, view := s.backlog.CountBytes(), s.TakeView()
	for _, c := range s.backlog.Select(nil, Quota{Bytes: math.MaxInt}, 0) {
		receiver.Store.Join(receiver.Import(section.Update{Cell: c, Register: c.Register()}))
	}
	s.backlog.AcknowledgeAll(&view)
	return size
}

func TestResidualUsesTheRestrictionMapsAndTheUnit(t *testing.T) {
	west, central := newSide(t, "west"), newSide(t, "central")
	central.change("train", 50000)
	central.sendBacklog(west)
	west.change("train", 2300)
	west.change("new key", 0)
	// West read 2000 and now reads 2300, which is 3 units; a key that one side lacks counts 1.
	if energy := west.backlog.GetEnergy(); energy != 3*3+1 {
		t.Errorf("energy is %v, expected 10", energy)
	}
	west.sendBacklog(central)
	west.change("train", 2300)
	if energy := west.backlog.GetEnergy(); energy != 1 {
		t.Errorf("energy of an equal value with a new version is %v, expected 1", energy)
	}
}

func TestResidualCountsFromTheLastBroadcastValue(t *testing.T) {
	west := newSide(t, "west")
	for _, position := range []int64{0, 2000} {
		baseline := west.GetCell("train").Register()
		west.backlog.Add(west.Write("train", position).Cell, baseline, true, 0)
	}
	west.change("train", 2300)
	if energy := west.backlog.GetEnergy(); energy != 3*3 {
		t.Errorf("energy is %v, expected 9", energy)
	}
}

func TestEnergyIsAmbiguousUntilABroadcastValueIsAcknowledged(t *testing.T) {
	west, central := newSide(t, "west"), newSide(t, "central")
	west.change("train", 0)
	west.sendBacklog(central)
	baseline := west.GetCell("train").Register()
	west.backlog.Add(west.Write("train", 2000).Cell, baseline, true, 0)
	west.change("train", 2300)
	if energy := west.backlog.GetEnergy(); energy != 23*23 || !west.backlog.IsEnergyAmbiguous() {
		t.Errorf("energy is %v, expected an ambiguous 529, as after a lost broadcast", energy)
	}
	view := west.TakeView()
	west.change("train", 2500)
	west.backlog.AcknowledgeAll(&view)
	if energy := west.backlog.GetEnergy(); energy != 2*2 || west.backlog.IsEnergyAmbiguous() {
		t.Errorf("energy is %v after an acknowledgement, expected an unambiguous 4", energy)
	}
}

func TestCellRewrittenAfterItsViewStaysInTheBacklog(t *testing.T) {
	west := newSide(t, "west")
	west.change("kept", 1)
	west.change("acknowledged", 1)
	view := west.TakeView()
	west.change("kept", 2)
	west.backlog.AcknowledgeAll(&view)
	if cells := west.backlog.Select(nil, Quota{Bytes: math.MaxInt}, 0); len(cells) != 1 || cells[0].Name() != "kept" {
		t.Errorf("the backlog has %d cells, expected only the rewritten one", len(cells))
	}
}

func TestLargestDifferenceGoesFirstAndNoCellStarves(t *testing.T) {
	west, central := newSide(t, "west"), newSide(t, "central")
	keys := []string{"small-1", "small-2", "small-3", "large-1", "large-2"}
	for _, key := range keys {
		west.change(key, 0)
	}
	west.sendBacklog(central)
	for _, key := range keys[:3] {
		west.change(key, 1)
	}
	var sent []string
	for round := range int64(5) {
		west.Clock.Now += time.Millisecond
		west.change("large-1", (round+1)<<40)
		west.change("large-2", (round+1)<<39)
		view := west.TakeView()
		for _, c := range west.backlog.Select(nil, Quota{Bytes: 2 * section.EstimateCellSize(west.GetCell("large-1"))}, west.Clock.Now) {
			west.backlog.Acknowledge(c, &view)
			sent = append(sent, c.Name())
		}
	}
	if sent[1] != "large-1" || slices.ContainsFunc(keys, func(key string) bool { return !slices.Contains(sent, key) }) {
		t.Errorf("sent %q, expected large-1 in the first message and every key within five", sent)
	}
}

func TestRepairCostsInProportionToTheDifference(t *testing.T) {
	const keyCount = 100_000
	for _, test := range []struct {
		differenceCount int
		maxShare        float64
	}{{10, 0.02}, {200, 0.05}, {keyCount, 2.1}} {
		west, central := newSide(t, "west"), newSide(t, "central")
		for index := range keyCount {
			west.change(fmt.Sprint("key-", index), 1)
		}
		west.sendBacklog(central)
		sides := [2]*side{west, central}
		for index := range test.differenceCount {
			sides[index%2].Write(fmt.Sprint("key-", index), 2)
		}
		cost := 0
		compute := func(step *Step) (next *wire.Ranges) {
			for isDone := false; !isDone; {
				next, isDone = step.Continue(1000, 0)
			}
			return next
		}
		for turn, step := 1, compute(west.backlog.BeginSearch()); step != nil; turn++ {
			cost += len((&wire.Exchange{Ranges: step}).Append(nil))
			step = compute(sides[turn%2].backlog.ContinueSearch(step))
		}
		cost += west.sendBacklog(central) + central.sendBacklog(west)
		overlapSize := 0
		for _, c := range west.Strip.Cells {
			overlapSize += section.EstimateCellSize(c)
		}
		share := float64(cost) / float64(overlapSize)
		t.Logf("%d differing keys: %d bytes, %.2f%% of the overlap", test.differenceCount, cost, 100*share)
		if west.TakeView().Digest != central.TakeView().Digest || share > test.maxShare {
			t.Errorf("%d differing keys: expected equal digests for at most %v of the overlap's size", test.differenceCount, test.maxShare)
		}
	}
}

func TestBlockSummariesFollowEveryChange(t *testing.T) {
	west, random := newSide(t, "west"), rand.New(rand.NewPCG(1, 2))
	for step := range 300 {
		west.Clock.Now += time.Millisecond
		view := west.TakeView()
		selected := west.backlog.Select(nil, Quota{Bytes: random.IntN(10 << random.IntN(13)), MinEnergyPerByte: float64(step % 2)}, west.Clock.Now)
		for range random.IntN(200) {
			west.backlog.GetEnergy()
			west.change(fmt.Sprint(random.IntN(4*blockSize)), random.Int64N(10_000))
		}
		west.backlog.GetEnergy()
		for _, c := range selected[:random.IntN(len(selected)+1)] {
			west.backlog.Acknowledge(c, &view)
		}
		actual := slices.Clone(west.backlog.summarizeBlocks())
		west.backlog.blocks = nil
		if expected := west.backlog.summarizeBlocks(); !slices.Equal(actual, expected) {
			t.Fatalf("step %d: the summaries are %v, expected %v", step, actual, expected)
		}
	}
}

// BenchmarkSelect measures one full datagram from backlogs of different sizes.
func BenchmarkSelect(b *testing.B) {
	for _, cellCount := range []int{10_000, 1_000_000} {
		b.Run(fmt.Sprint(cellCount), func(b *testing.B) {
			west := newSide(b, "west")
			for index := range cellCount {
				west.change(fmt.Sprint(index), 1)
			}
			west.backlog.GetEnergy()
			for b.Loop() {
				west.Clock.Now += time.Millisecond
				west.backlog.GetEnergyWithout(west.backlog.Select(nil, Quota{Bytes: wire.FragmentSize}, west.Clock.Now))
			}
		})
	}
}

func TestRecentWritesAreFoundBehindTheChangesOfOtherKeys(t *testing.T) {
	s := newSide(t, "west")
	first := s.Write("first", 1).Cell
	s.Clock.Wall = uint64(time.Second.Microseconds())
	for position := range int64(2 * recentChangeCount) {
		s.Write("busy", position)
	}
	s.backlog.AddRecentWrites(&s.Clock)
	if !s.backlog.Has(first) || s.backlog.CountCells() != 2 {
		t.Errorf("the backlog has %d cells, expected both keys", s.backlog.CountCells())
	}
}
