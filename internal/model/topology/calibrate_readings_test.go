package topology

import (
	"fmt"
	"testing"

	"github.com/google/go-cmp/cmp"
)

// parseTriangle returns three tiles on the strip "ring". a and b also share "tunnel", which has tunnelMaps.
func parseTriangle(t *testing.T, tunnelMaps string) *File {
	t.Helper()
	file, err := Parse(fmt.Appendf(nil, `{"format_version": 1, "cluster_id": "test", "generation": 1,
	  "nodes": [{"name": "n0", "machine": "m0", "peer_address": "127.0.0.1:7000", "client_address": "127.0.0.1:8000"},
	    {"name": "n1", "machine": "m1", "peer_address": "127.0.0.1:7001", "client_address": "127.0.0.1:8001"}],
	  "fields": [{"name": "position", "type": "integer", "supersedes": "own"}, {"name": "load", "type": "number", "supersedes": "own"}],
	  "tiles": [{"name": "a", "node": "n0"}, {"name": "b", "node": "n0"}, {"name": "c", "node": "n1"}],
	  "overlaps": [{"name": "a-b", "tiles": ["a", "b"], "strips": [{"name": "ring"}, {"name": "tunnel", "maps": {"position": %s}}]},
	    {"name": "b-c", "tiles": ["b", "c"], "strips": [{"name": "ring"}]}, {"name": "c-a", "tiles": ["c", "a"], "strips": [{"name": "ring"}]}]}`, tunnelMaps))
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func TestCorrectMovesTheOffsetsThatTheReadingsRequire(t *testing.T) {
	const reversed = `[{}, {"scale": -1, "offset": 900}]`
	biasOfB := Correction{Field: "position", Biases: map[string]float64{"b": 24.6}}
	ringOfB := []string{"a-b ring b -25", "b-c ring b -25"}
	measureRing := func(remainders ...float64) Correction {
		correction := Correction{Field: "position", Remainders: map[Border]float64{}}
		for index, remainder := range remainders {
			correction.Remainders[Border{[]string{"a-b", "b-c", "c-a"}[index], "ring"}] = remainder
		}
		return correction
	}
	for name, current := range map[string]struct {
		tunnelMaps   string
		correction   Correction
		expected     []string
		skippedCount int
	}{
		"a bias":                   {reversed, biasOfB, []string{ringOfB[0], "a-b tunnel b +25", ringOfB[1]}, 0},
		"a bias with a fixed map":  {`[{}, {"scale": -1, "fixed": true}]`, biasOfB, []string{ringOfB[0], "a-b tunnel a -25", ringOfB[1]}, 0},
		"two fixed maps":           {`[{"fixed": true}, {"fixed": true}]`, biasOfB, ringOfB, 1},
		"a wrong map":              {reversed, Correction{Field: "position", Remainders: map[Border]float64{{"a-b", "tunnel"}: 70}}, []string{"a-b tunnel b -70"}, 0},
		"a loop with no readings":  {reversed, measureRing(30, 0), []string{"a-b ring b -30", "c-a ring a +30"}, 0},
		"a misclosure of readings": {reversed, measureRing(10, 10, 10), nil, 0},
		"a number field":           {reversed, Correction{Field: "load", Biases: map[string]float64{"b": 1}}, nil, 1},
	} {
		adjustments, skipped, err := Correct(parseTriangle(t, current.tunnelMaps), []Correction{current.correction})
		var actual []string
		for _, moved := range adjustments {
			actual = append(actual, fmt.Sprintf("%s %s %s %+d", moved.Overlap, moved.Strip, moved.Tile, moved.NewOffset-moved.OldOffset))
		}
		if difference := cmp.Diff(current.expected, actual); err != nil || difference != "" || len(skipped) != current.skippedCount {
			t.Errorf("%s: the error is %v and skipped %q, expected none and %d; adjustments:\n%s", name, err, skipped, current.skippedCount, difference)
		}
	}
	if _, _, err := Correct(parseTriangle(t, reversed), []Correction{{Field: "position", Biases: map[string]float64{"b": 1e30}}}); err == nil {
		t.Error("an offset beyond 2^53 is accepted")
	}
}
