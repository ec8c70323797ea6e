package topology

import (
	"errors"
	"runtime"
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
