package cell

import (
	"math"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"
)

const tileCount = 4

var valueGenerator = rapid.OneOf(
	rapid.Just(Deleted),
	rapid.Map(rapid.Int64(), NewInteger),
	rapid.Map(rapid.Float64(), NewNumber),
	rapid.Map(rapid.StringN(0, 4, -1), NewText),
)

// execution is a random run of several tiles that write one key under arbitrary clocks and gossip.
type execution struct {
	// states holds every register that a tile held, and deltas every write.
	states, deltas []Register
	// live holds the writes that no other write superseded.
	live map[Version]Value
}

func drawExecution(t *rapid.T) execution {
	e := execution{states: []Register{""}, live: map[Version]Value{}}
	var tiles [tileCount]Register
	for range rapid.IntRange(1, 20).Draw(t, "stepCount") {
		index := rapid.IntRange(0, tileCount-1).Draw(t, "tile")
		if rapid.Bool().Draw(t, "isWrite") {
			for entry := range tiles[index].Entries() {
				if entry.IsLive() {
					delete(e.live, entry.Version)
				}
			}
			value := valueGenerator.Draw(t, "value")
			delta, version := tiles[index].Write(TileID(index+1), rapid.Uint64Range(0, 9).Draw(t, "wallClock"), value)
			e.live[version], e.deltas = value, append(e.deltas, delta)
			tiles[index] = Join(tiles[index], delta)
		} else {
			tiles[index] = Join(tiles[index], rapid.SampledFrom(append(slices.Clone(e.states), e.deltas...)).Draw(t, "message"))
		}
		e.states = append(e.states, tiles[index])
	}
	return e
}

func TestJoinIsASemilattice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		e := drawExecution(t)
		registers := rapid.SampledFrom(append(e.states, e.deltas...))
		a, b, c := registers.Draw(t, "a"), registers.Draw(t, "b"), registers.Draw(t, "c")
		switch {
		case Join(a, b) != Join(b, a):
			t.Fatal("the join is not commutative")
		case Join(Join(a, b), c) != Join(a, Join(b, c)):
			t.Fatal("the join is not associative")
		case Join(a, a) != a || Join(a, "") != a:
			t.Fatal("the join is not idempotent, or the empty register is not its identity")
		case Join(a, b).Validate() != nil:
			t.Fatal("the join is not canonical")
		}
	})
}

func TestDeltasInAnyOrderLeaveExactlyTheUnsupersededWrites(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		e := drawExecution(t)
		var joined Register
		for _, delta := range rapid.Permutation(e.deltas).Draw(t, "order") {
			joined = Join(joined, delta)
		}
		actual := map[Version]Value{}
		for entry := range joined.Entries() {
			if entry.IsLive() {
				actual[entry.Version] = entry.Value
			}
		}
		if difference := cmp.Diff(e.live, actual, cmp.AllowUnexported(Value{})); difference != "" {
			t.Fatalf("live writes (-expected +actual):\n%s", difference)
		}
	})
}

func TestDeltaStaysSmallWhenManyTilesHaveWritten(t *testing.T) {
	var register, delta Register
	for origin := TileID(1); origin <= 1000; origin++ {
		delta, _ = register.Write(origin, 1, NewInteger(7))
		register = Join(register, delta)
	}
	if expected := 2*entryHeaderSize + scalarSize; len(delta) != expected {
		t.Errorf("the last delta has %d bytes, expected %d: its write and one predecessor", len(delta), expected)
	}
}

func TestTimestampExceedsAllThatTheTileHolds(t *testing.T) {
	future, _ := Register("").Write(1, 5000, NewInteger(1))
	if _, version := future.Write(2, 10, NewInteger(2)); version.Timestamp != 5001 {
		t.Errorf("timestamp is %d, expected 5001", version.Timestamp)
	}
}

func TestNegativeZeroEqualsZero(t *testing.T) {
	if NewNumber(math.Copysign(0, -1)) != NewNumber(0) {
		t.Error("-0.0 and 0.0 have different encodings")
	}
}

func TestMergeRules(t *testing.T) {
	siblings := []Sibling{
		{Timestamp: 1, Origin: "low", Value: NewNumber(-3)},
		{Timestamp: 2, Origin: "high-older", Value: NewNumber(8)},
		{Timestamp: 3, Origin: "high", Value: NewNumber(8)},
		{Timestamp: 9, Origin: "a-delete", Value: Deleted},
		{Timestamp: 9, Origin: "b-delete", Value: Deleted},
	}
	for rule, expected := range map[MergeRule]string{MergeLatest: "b-delete", MergeMin: "low", MergeMax: "high"} {
		if actual := slices.MinFunc(siblings, rule.Compare).Origin; actual != expected {
			t.Errorf("rule %d shows the write of %q, expected %q", rule, actual, expected)
		}
	}
}

func FuzzRegister(f *testing.F) {
	first, _ := Register("").Write(1, 1, NewText("clear"))
	second, _ := first.Write(2, 1, NewInteger(2))
	f.Add(string(first), string(second))
	f.Fuzz(func(t *testing.T, a, b string) {
		if Register(a).Validate() != nil || Register(b).Validate() != nil {
			return
		}
		joined := Join(Register(a), Register(b))
		var encoded []byte
		for entry := range joined.Entries() {
			encoded = appendEntry(encoded, entry)
		}
		if joined.Validate() != nil || joined != Join(Register(b), Register(a)) || Register(encoded) != joined {
			t.Errorf("the join of %x and %x is not canonical and commutative", a, b)
		}
	})
}

func TestSingleValueIsTheOnlyEntryAndLive(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for _, state := range drawExecution(t).states {
			register := state.RaiseFloor(rapid.Uint64Range(0, 1).Draw(t, "floor"))
			summary := register.Summarize()
			expected := summary.EntryCount == 1 && summary.LiveCount == 1 && summary.DeleteCount == 0
			if actual := register.IsSingleValue(); actual != expected || actual && register.GetFirstVersion() != summary.LatestWrite {
				t.Fatalf("IsSingleValue of %x is %t, expected %t and the version %v", register, actual, expected, summary.LatestWrite)
			}
		}
	})
}
