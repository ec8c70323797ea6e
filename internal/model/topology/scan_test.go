package topology

import (
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"
)

func scanWholeFile(source Source) (*File, error) {
	var overlaps []OverlapSpec
	file, err := Scan(source, func(text []byte) error {
		overlap, err := ParseOverlap(text)
		overlaps = append(overlaps, overlap)
		return err
	})
	if err == nil && overlaps != nil {
		file.Overlaps = overlaps
	}
	return file, err
}

func TestScanAgreesWithParse(t *testing.T) {
	data, err := os.ReadFile("../../../test/testdata/topology.json")
	if err != nil {
		t.Fatal(err)
	}
	valid := string(data)
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(valid)
	texts := []string{valid, utf16, "\ufeff" + valid, "\n" + valid, "", "[]", "null", "{}", valid + "{}", valid + "x", valid[:len(valid)/2],
		strings.TrimRight(valid, "}\n"), `{"overlaps": null}`, `{"overlaps": {}}`, `{"overlaps": [null]}`, `{"overlaps": [], "overlaps": []}`}
	for _, overlap := range []string{
		`1`, `{"name": null}`, `{"name": "null"}`, `{"nam": "a"}`, `{"name": "a", "name": "a"}`, "{\"name\": \"\xff\"}", `{"tiles": "a"}`,
		`{"strips": [{"maps": {"a": [{"offset": 1.5e1}, {"offset": 1.5}]}}]}`, `{"strips": [{"maps": {"a": [{"offset": 1.5e1}]}}]}`,
	} {
		texts = append(texts, `{"generation": 1, "overlaps": [{}, `+overlap+`]}`, `{"overlaps": [`+overlap+`], "unknown": 1}`)
	}
	for _, text := range texts {
		expected, expectedErr := Parse([]byte(text))
		actual, err := scanWholeFile(NewSource([]byte(text)))
		if fmt.Sprint(err) != fmt.Sprint(expectedErr) || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%.80q gives another file, or the error %v, expected %v", text, err, expectedErr)
		}
	}
}

func TestScanOfTheNodesDoesNotReadTheRest(t *testing.T) {
	start := `{"format_version": 1, "cluster_id": "c", "tiles": [1], "generation": 2, "nodes": [{"name": "n"}], "overlaps": [`
	file, err := ScanNodes(func() (io.Reader, error) {
		return io.MultiReader(strings.NewReader(start), iotest.ErrReader(errors.New("the overlaps were read"))), nil
	})
	if err != nil || file.Generation != 2 || len(file.Nodes) != 1 {
		t.Errorf("the file is %+v with the error %v, expected generation 2 and one node", file, err)
	}
}

// repeatingReader yields text for ever.
type repeatingReader struct {
	text   string
	offset int
}

func (r *repeatingReader) Read(buffer []byte) (int, error) {
	size := copy(buffer, r.text[r.offset:])
	r.offset = (r.offset + size) % len(r.text)
	return size, nil
}

func TestScanRefusesInputPastALimit(t *testing.T) {
	for expected, input := range map[string]io.Reader{
		"limit of 800000 overlaps": io.MultiReader(strings.NewReader(`{"overlaps": [`), &repeatingReader{text: strings.Repeat("{},", 1000)}),
		"limit of 256 MiB": io.MultiReader(strings.NewReader(`{"overlaps": [`),
			&repeatingReader{text: `"` + strings.Repeat("a", 1<<16) + `",`}),
		"limit of 40000 tiles": strings.NewReader(`{"tiles": [` + strings.Repeat("{},", MaxTileCount) + "{}]}"),
		"limit of 4096 nodes":  strings.NewReader(`{"nodes": [` + strings.Repeat("{},", MaxNodeCount) + "{}]}"),
	} {
		_, err := Scan(func() (io.Reader, error) { return input, nil }, func([]byte) error { return nil })
		if _, isLimit := errors.AsType[*LimitError](err); !isLimit || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected a LimitError with %q", err, expected)
		}
	}
}

func TestTextPastALimitIsRefusedBeforeItsEntriesAreBuilt(t *testing.T) {
	for _, list := range []string{"nodes", "tiles", "overlaps"} {
		text := []byte(`{"cluster_id": "large", "` + list + `": [` + strings.Repeat("{},", 2*MaxOverlapCount) + "{}]}")
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := ParseTopology(text)
		runtime.ReadMemStats(&after)
		if _, isLimit := errors.AsType[*LimitError](err); !isLimit || !strings.HasSuffix(err.Error(), " "+list) {
			t.Errorf("the error is %v, expected a LimitError for the %s", err, list)
		}
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > uint64(len(text)) {
			t.Errorf("the refusal of the %s allocated %d bytes, expected at most the text's %d", list, allocatedBytes, len(text))
		}
	}
}
