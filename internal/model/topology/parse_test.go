package topology

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/google/go-cmp/cmp"
	"golang.org/x/text/encoding/unicode"
)

func TestParseAcceptsFilesAsEditorsSaveThem(t *testing.T) {
	original := editExample(t)
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(original)
	if err != nil {
		t.Fatal(err)
	}
	for name, data := range map[string][]byte{
		"BOM":                      append([]byte("\ufeff"), original...),
		"CRLF":                     bytes.ReplaceAll(original, []byte("\n"), []byte("\r\n")),
		"UTF-16":                   utf16,
		"integers with a point":    editExample(t, `"offset": 52000`, `"offset": 52000.0`, `"generation": 1`, `"generation": 1.0`, `"scale": -1`, `"scale": -1.0`),
		"integer with an exponent": editExample(t, `"offset": 52000`, `"offset": 5.2e4`),
	} {
		actual, err := Parse(data)
		if difference := cmp.Diff(parseExample(t), actual); difference != "" {
			t.Errorf("%s: error %v, difference %s", name, err, difference)
		}
	}
}

func TestParseLocatesErrors(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{`"offset": 52000`, `"ofset": 52000`, `line 23, overlaps[0].strips[0].maps["position"][1]: unknown property "ofset", expected one of scale, offset, fixed`},
		{`"offset": 52000`, `"offset": 0.5`, `line 23, overlaps[0].strips[0].maps["position"][1].offset: value is 0.5, expected a 64-bit integer`},
		{`"offset": 52000`, `"offset": 9007199254740993.0`, `.offset: value is 9007199254740993.0, expected a 64-bit integer`},
		{`"offset": 52000`, `"offset": 1e999999999`, `.offset: value is 1e999999999, expected a 64-bit integer`},
		{`"offset": 52000`, `"offset": "52000"`, `.offset: value is "52000", expected a 64-bit integer with no quotes`},
		{`"offset": 52000`, `"offset": null`, `line 23, overlaps[0].strips[0].maps["position"][1].offset: value is null, expected a 64-bit integer`},
		{`"generation": 1`, `"generation": -1.0`, `line 4, generation: value is -1.0, expected a positive`},
		{`"generation": 1`, `"Generation": 1`, `line 4: unknown property "Generation"`},
		{`"generation": 1`, `"generation": -1`, `line 4, generation: value is -1, expected a positive`},
		{`"generation": 1`, `"generation": 1, "generation": 2`, `line 4: invalid JSON: property "generation" appears twice`},
		{`["west-depot"]`, `"west-depot"`, `line 17, tiles[0].private_strips: value is "west-depot", expected an array`},
		{`"type": "text"}`, `"type": "text"},`, `invalid JSON: invalid character ','`},
		{`"example"`, "\"exampl\xe9\"", `line 3: invalid JSON: invalid UTF-8`},
		{"  ]\n}", "  ]\n}\n{}", `line 28: invalid JSON`},
		{"  ]\n}", "", `invalid JSON: unexpected EOF`},
	} {
		_, err := Parse(editExample(t, test.old, test.replacement))
		assertErrorContains(t, err, test.expected)
	}
	_, err := Parse(nil)
	assertErrorContains(t, err, "the file is empty")
}

func TestLoadTopologyReportsEveryError(t *testing.T) {
	path := filepath.Join(t.TempDir(), "topology.json")
	data := editExample(t, `"merge"`, `"marge"`, `"private_strips"`, `"private"`, `"scale": -1`, `"scale": 2`, `"node": "n2"`, `"node": "n7"`)
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	_, err := LoadTopology(path)
	assertErrorContains(t, err, path+": 4 errors", `"marge"`, `"private"`, "scale is 2", `node "n7" is not declared`)

	if err := os.Truncate(path, MaxFileBytes+1); err != nil {
		t.Fatal(err)
	}
	_, err = LoadTopology(path)
	assertErrorContains(t, err, "larger than the limit of 256 MiB")
}

// FuzzParse checks that no input makes a command panic, and that writing preserves a valid file.
func FuzzParse(f *testing.F) {
	f.Add(editExample(f))
	f.Add(editExample(f, `, "backups": ["n1", "n2"]`, ``))
	f.Add(editExample(f, `"overlaps": [`, `"overlaps": [{"name": "east-west", "tiles": ["east", "west"], "strips": [
		{"name": "line-a", "maps": {"signal-offset": [{"fixed": true}, {"offset": 7}], "position": [{}, {"offset": 9007199254740992}]}}]},`))
	f.Fuzz(func(t *testing.T, data []byte) {
		file, err := Parse(data)
		if err != nil {
			return
		}
		_ = Place(file) // Calibrate validates the file again, and may repair the reason for this error.
		if _, err := Calibrate(file); err != nil {
			return
		}
		compiled := mustCompile(t, file)
		compiled.Summarize()
		if _, err := compiled.Localize(file.Nodes[0].Name); err != nil {
			t.Fatal(err)
		}
		var written bytes.Buffer
		if err := file.Write(&written); err != nil {
			t.Fatal(err)
		}
		reread, err := Parse(written.Bytes())
		if err != nil {
			t.Fatal(err)
		}
		difference := Diff(compiled, mustCompile(t, reread), false)
		if len(difference.Changes) > 0 || len(difference.Refusals) != 1 || !strings.HasPrefix(difference.Refusals[0], "generation") {
			t.Fatalf("writing changed the file: %+v", difference)
		}
	})
}

func TestParseRefusesNullInPlaceOfAnyValue(t *testing.T) {
	original := editExample(t, `"west-depot"]`, `"null"], "pinned": true, "labels": {"note": "null"}`)
	if _, err := Parse(original); err != nil {
		t.Fatalf("a file with the text \"null\" is refused: %v", err)
	}
	valueCount := 0
	for offset := range original {
		if offset > 0 && !bytes.ContainsAny(original[offset-1:offset], "[ ") || original[offset] == ' ' || original[offset] == '\n' {
			continue
		}
		value, err := jsontext.NewDecoder(bytes.NewReader(original[offset:])).ReadValue()
		edited := slices.Concat(original[:offset], []byte("null"), original[offset+len(value):])
		if err != nil || !jsontext.Value(edited).IsValid() {
			continue // The offset is that of a property's name or of a closing bracket.
		}
		valueCount++
		_, err = Parse(edited)
		assertErrorContains(t, err, "value is null, expected")
	}
	if valueCount < 90 {
		t.Errorf("%d values were replaced, expected at least 90", valueCount)
	}
}
