package topology

import (
	"errors"
	"runtime"
	"slices"
	"strings"
	"testing"
)

func TestRepeatedMistakeGivesAShortError(t *testing.T) {
	repeat := func(element string) string { return strings.Repeat(element+",\n", 20_000) + element }
	for name, text := range map[string]string{
		"wrong type":       `{"overlaps": [` + repeat(`"name"`) + `]}`,
		"unknown property": `{"tiles": [` + repeat(`{"color": 1}`) + `]}`,
		"invalid name":     `{"tiles": [{"name": "a", "private_strips": [` + repeat(`""`) + `]}]}`,
		"unknown tile":     `{"overlaps": [` + repeat(`{"name": "o", "tiles": ["a", "b"], "strips": [{"name": "s"}]}`) + `]}`,
	} {
		file, err := Parse([]byte(text))
		if err == nil {
			_, err = Compile(file)
		}
		if err == nil || !strings.HasPrefix(err.Error(), "more than 1000 errors:") || len(err.Error()) > 256<<10 {
			t.Errorf("%s: the error is %.200v, expected a short list of the first 1000", name, err)
		}
	}
}

func TestScanErrorIsDescribedWithoutACopyOfTheFile(t *testing.T) {
	data := []byte(`{"overlaps": [` + strings.Repeat("\"name\",\n", 2_000_000) + `"name"]}`)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := DescribeScanError(NewSource(data), errUnexpectedJSON)
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > uint64(len(data)/2) {
		t.Errorf("DescribeScanError has allocated %d bytes, expected less than half of the file's %d", allocatedBytes, len(data))
	}
	if invalid, isInvalid := errors.AsType[*ValidationError](err); !isInvalid || invalid.Problems[99].Location != "line 100, overlaps[99]" {
		t.Errorf("the error is %.200v, expected one with a problem at line 100", err)
	}
}

func measureAllocatedBytes(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestLongStringGivesAShortError(t *testing.T) {
	long := strings.Repeat("\x01", 100_000)
	strips := slices.Repeat([]string{"s"}, 200)
	nodes := slices.Repeat([]NodeSpec{{Name: "b", Machine: "m1", Backups: []string{"a"}}}, 100)
	for name, file := range map[string]*File{
		"tile name":    {Tiles: []TileSpec{{Name: long, PrivateStrips: strips}}},
		"unknown node": {Tiles: []TileSpec{{Name: "t", Node: long}}},
		"address":      {Nodes: []NodeSpec{{Name: "a", PeerAddress: long}}},
		"machine":      {Nodes: append(nodes, NodeSpec{Name: "a", Machine: long, Backups: slices.Repeat([]string{"a"}, 200)})},
		"location":     {Tiles: []TileSpec{{Name: "t", Location: make([]float64, 100_000)}}},
		"mapped field": {Overlaps: []OverlapSpec{{Name: "o", Strips: []StripSpec{{Name: "s", Maps: map[string][]MapSpec{long: nil}}}}}},
	} {
		var err error
		if allocatedBytes := measureAllocatedBytes(func() { _, err = Compile(file) }); allocatedBytes > 32<<20 {
			t.Errorf("%s: Compile has allocated %d bytes, expected at most 32 MiB", name, allocatedBytes)
		}
		invalid, isInvalid := errors.AsType[*ValidationError](err)
		if !isInvalid || slices.ContainsFunc(invalid.Problems, func(p Problem) bool { return len(p.Location)+len(p.Message) > 4<<10 }) {
			t.Errorf("%s: the error is %.200v, expected problems of at most 4 KiB each", name, err)
		}
	}
}

func TestScanStopsAtTheLimitOfEachList(t *testing.T) {
	for _, name := range []string{"nodes", "fields", "tiles"} {
		data := []byte(`{"` + name + `": [` + strings.Repeat("{},", 2_000_000) + `{}]}`)
		var err error
		if allocatedBytes := measureAllocatedBytes(func() { _, err = Scan(NewSource(data), nil) }); allocatedBytes > uint64(len(data)/2) {
			t.Errorf("%s: Scan has allocated %d bytes, expected less than half of the file's %d", name, allocatedBytes, len(data))
		}
		if _, isLimit := errors.AsType[*LimitError](err); !isLimit || !strings.HasSuffix(err.Error(), name) {
			t.Errorf("%s: the error is %.200v, expected a LimitError for that list", name, err)
		}
	}
}
