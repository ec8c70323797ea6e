package cell

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

const maxDrawnOrigin = 12

// drawEntries returns the entries of a register, with runs of superseded ones.
func drawEntries(t *rapid.T) (entries []Entry, register Register) {
	values := rapid.OneOf(rapid.Just(Value{}), rapid.Just(Value{}), valueGenerator)
	for origin := TileID(1); origin <= maxDrawnOrigin; origin++ {
		if rapid.IntRange(0, 3).Draw(t, "presence") > 0 {
			entry := Entry{Version: Version{origin, rapid.Uint64Range(1, 2).Draw(t, "timestamp")}, Value: values.Draw(t, "value")}
			entries, register = append(entries, entry), register+Register(appendEntry(nil, entry))
		}
	}
	return entries, register
}

func TestScansThatSkipSupersededEntriesEqualAFullScan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries, register := drawEntries(t)
		previousEntries, previous := drawEntries(t)
		summary := register.Summarize()
		if register.HasConflict() != (summary.LiveCount > 1) || register.HasOnlyValues() != (summary.LiveCount > 0 && summary.DeleteCount == 0) {
			t.Fatalf("HasConflict is %t and HasOnlyValues is %t for %+v", register.HasConflict(), register.HasOnlyValues(), summary)
		}
		var expectedOrigins []TileID
		var expectedTimestamps [maxDrawnOrigin + 2]uint64
		for _, entry := range entries {
			expectedTimestamps[entry.Origin] = entry.Timestamp
			if entry.IsLive() && !slices.ContainsFunc(previousEntries, func(known Entry) bool { return known.Version == entry.Version }) {
				expectedOrigins = append(expectedOrigins, entry.Origin)
			}
		}
		if actual := slices.Collect(register.ListGainedOrigins(previous)); !slices.Equal(actual, expectedOrigins) {
			t.Fatalf("the gained origins are %v, expected %v", actual, expectedOrigins)
		}
		for origin, expected := range expectedTimestamps {
			if actual := register.GetTimestamp(TileID(origin)); actual != expected {
				t.Fatalf("the timestamp of origin %d is %d, expected %d", origin, actual, expected)
			}
		}
	})
}

// BenchmarkScansOfAJoin times what each tile does with a key that 800 tiles have written.
func BenchmarkScansOfAJoin(b *testing.B) {
	var previous, register Register
	for index := range TileID(801) {
		delta, _ := register.Write(1+(index+400)%800, 1, NewInteger(7))
		previous, register = register, Join(register, delta)
	}
	for b.Loop() {
		gainedCount := 0
		for range register.ListGainedOrigins(previous) {
			gainedCount++
		}
		if gainedCount != 1 || previous.HasConflict() || register.HasConflict() || !register.HasOnlyValues() {
			b.Fatal("expected one live write, which is new")
		}
	}
}
