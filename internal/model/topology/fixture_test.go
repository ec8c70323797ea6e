package topology

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

const examplePath = "../../../test/testdata/topology.json"

// editExample returns the example file with replacements, given as pairs of old and new text.
func editExample(t testing.TB, replacements ...string) []byte {
	t.Helper()
	data, err := os.ReadFile(examplePath)
	if err != nil {
		t.Fatal(err)
	}
	text := string(data)
	for index := 0; index < len(replacements); index += 2 {
		if !strings.Contains(text, replacements[index]) {
			t.Fatalf("the example does not contain %s", replacements[index])
		}
		text = strings.Replace(text, replacements[index], replacements[index+1], 1)
	}
	return []byte(text)
}

func parseExample(t testing.TB, replacements ...string) *File {
	t.Helper()
	file, err := Parse(editExample(t, replacements...))
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func mustCompile(t testing.TB, file *File) *Topology {
	t.Helper()
	compiled, err := Compile(file)
	if err != nil {
		t.Fatal(err)
	}
	return compiled
}

func assertErrorContains(t *testing.T, err error, expected ...string) {
	t.Helper()
	for _, text := range expected {
		if err == nil || !strings.Contains(err.Error(), text) {
			t.Errorf("error is %v, expected it to contain %s", err, text)
		}
	}
}

// newRing returns tiles t0, t1, ... in a ring. Overlap oN joins tile N to the next, and carries the
// strip "ring" with the maps pairs[N] for field.
func newRing(t testing.TB, field string, pairs ...[]MapSpec) *File {
	file := parseExample(t)
	file.Tiles, file.Overlaps = nil, nil
	for index, pair := range pairs {
		file.Tiles = append(file.Tiles, TileSpec{Name: fmt.Sprint("t", index), Node: "n0"})
		file.Overlaps = append(file.Overlaps, OverlapSpec{
			Name:   fmt.Sprint("o", index),
			Tiles:  []string{fmt.Sprint("t", index), fmt.Sprint("t", (index+1)%len(pairs))},
			Strips: []StripSpec{{Name: "ring", Maps: map[string][]MapSpec{field: pair}}},
		})
	}
	return file
}

// newShift returns maps under which x at the first tile reads x + offset at the second.
func newShift(offset int64) []MapSpec { return []MapSpec{{}, {Offset: -offset}} }

// newReversal returns maps under which x at the first tile reads offset - x at the second.
func newReversal(offset int64) []MapSpec { return []MapSpec{{}, {Scale: new(-1), Offset: offset}} }
