package topology

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestCompileLocatesErrors(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{`"format_version": 1`, `"format_version": 2`, `format_version: format_version is 2, expected 1`},
		{`"cluster_id": "example",`, ``, `cluster_id is missing`},
		{`"generation": 1`, `"generation": 0`, `generation is missing or 0`},
		{`"name": "n1"`, `"name": "n0"`, `nodes[1].name: node "n0": name is already used by nodes[0]`},
		{`"name": "n1"`, `"name": "../n1"`, `cannot contain a slash`},
		{`"machine": "m1", `, ``, `nodes[1].machine: node "n1": machine is missing`},
		{`127.0.0.1:7001`, `127.0.0.1`, `nodes[1].peer_address: node "n1": peer_address is "127.0.0.1", expected host:port`},
		{`127.0.0.1:7001`, `127.0.0.1:70001`, `has port "70001"`},
		{`127.0.0.1:7001`, `0.0.0.0:7001`, `expected a unicast address`},
		{`127.0.0.1:7001`, `127.0.0.256:7001`, `expected an IP address or a host name`},
		{`127.0.0.1:7001`, `[::ffff:127.0.0.1]:08000`, `is already used by node "n0"`},
		{`["n1", "n2"]`, `["n1", "n2", "n1"]`, `nodes[0].backups: node "n0": backup count is 3, expected at most 2`},
		{`["n1", "n2"]`, `["n1", "n0"]`, `nodes[0].backups[1]: node "n0": backup "n0" is on the same machine "m0"`},
		{`["n1", "n2"]`, `["n1", "n1"]`, `backup "n1" is on the same machine "m1"`},
		{`["n1", "n2"]`, `["n1", "n3"]`, `backup "n3" is not a declared node`},
		{`"machine": "m2"`, `"machine": "m1"`, `backup count is 2, expected at most 1`},
		{`"type": "text"`, `"type": "string"`, `fields[3].type: field "note": type is "string"`},
		{`"type": "text"`, `"type": "text", "modulus": 5`, `a modulus needs type "integer"`},
		{`"merge": "max"`, `"merge": "mean"`, `merge is "mean"`},
		{`"modulus": 90000`, `"modulus": 0`, `modulus is 0, expected 2 to 2^53`},
		{`"modulus": 90000`, `"modulus": 90000, "merge": "min"`, `merge "min" cannot be combined with a modulus`},
		{`"residual_unit": 100`, `"residual_unit": 0`, `residual_unit is 0`},
		{`"residual_unit": 100`, `"merge": "max"`, `scale -1 cannot be combined with merge "max"`},
		{`"name": "east",`, `"name": "east\u001b",`, `not printable`},
		{`"name": "east",`, `"name": "` + strings.Repeat("e", 201) + `",`, `has 201 bytes, expected at most 200`},
		{`[13.30, 52.50]`, `[52.50, 113.30]`, `tiles[0].location`},
		{`[13.30, 52.50]`, `[13.30, 52.50], "labels": {"name ": "Westkreuz"}`, `tiles[0].labels["name "]: tile "west": label name "name " begins or ends with a space`},
		{`["west-depot"]`, `["line-a"]`, `overlaps[0].strips[1].name: overlap "west-central": strip "line-a" is already a private strip of tile "west"`},
		{`["west", "central"]`, `["west"]`, `tile count is 1, expected 2`},
		{`["west", "central"]`, `["west", "west"]`, `expected two different tiles`},
		{`["west", "central"]`, `["west", "centre"]`, `overlaps[0].tiles[1]: overlap "west-central": tile "centre" is not declared`},
		{`[{"name": "east-bridge"}, {"name": "line-a"}]`, `[]`, `strips is empty`},
		{`"east-bridge"`, `"line-a"`, `strip "line-a" is listed twice`},
		{`"scale": -1`, `"scale": 0`, `overlaps[0].strips[0].maps["position"]: overlap "west-central": strip "west-tunnel", field "position": map 1: scale is 0, expected 1 or -1`},
		{`52000`, `-9007199254740993`, `expected a magnitude of at most 2^53`},
		{`{"position": [{}, `, `{"position": [`, `map count is 1, expected 2`},
		{`{"position": [`, `{"speed": [`, `field "speed": the field is not declared`},
		{`{"signal-offset": [`, `{"occupancy": [`, `a scale or an offset needs type "integer"`},
	} {
		_, err := Compile(parseExample(t, test.old, test.replacement))
		assertErrorContains(t, err, test.expected)
	}
}

func TestCompileRefusesIDCollisions(t *testing.T) {
	file := parseExample(t)
	names := map[FieldID]string{}
	for number := 0; ; number++ {
		name := fmt.Sprint("f", number)
		if first, exists := names[NewFieldID(name)]; exists {
			file.Fields = append(file.Fields, FieldSpec{Name: first, Type: "text"}, FieldSpec{Name: name, Type: "text"})
			break
		}
		names[NewFieldID(name)] = name
	}
	_, err := Compile(file)
	assertErrorContains(t, err, "fields[5].name", "has the same ID as")
}

func TestCompileChecksLoops(t *testing.T) {
	for _, test := range []struct {
		field    string
		pairs    [][]MapSpec
		expected string
	}{
		{"position", [][]MapSpec{newShift(10), newShift(20), newShift(-30)}, ""},
		{"position", [][]MapSpec{newShift(10), newShift(20), newShift(-23)}, "loop t2 -> t0 -> t1 -> t2 does not close: misclosure is 7"},
		{"position", [][]MapSpec{newShift(10), newShift(-12)}, "loop t1 -> t0 -> t1 does not close: misclosure is -2"},
		{"position", [][]MapSpec{newReversal(100), newReversal(130), newShift(-30)}, ""},
		{"position", [][]MapSpec{newReversal(100), newReversal(135), newShift(-30)}, "misclosure is 5"},
		{"position", [][]MapSpec{newReversal(100), newShift(0), newShift(0)}, "it reverses sign, so x returns as 100 - x"},
		{"signal-offset", [][]MapSpec{newShift(30000), newShift(30000), newShift(30000)}, ""},
		{"signal-offset", [][]MapSpec{newShift(30000), newShift(30000), newShift(29990)}, "misclosure is -10 (modulo 90000)"},
		{"signal-offset", [][]MapSpec{newReversal(0), newShift(0), newShift(0)}, "it reverses sign, so x returns as 0 - x (modulo 90000)"},
		{"position", slices.Repeat([][]MapSpec{newShift(1)}, 1000), "(988 more)"},
		// In 64-bit arithmetic these offsets would add up to 0.
		{"position", slices.Repeat([][]MapSpec{newShift(MaxOffset)}, 2048), "add up to more than 2^60"},
	} {
		_, err := Compile(newRing(t, test.field, test.pairs...))
		if invalid, _ := errors.AsType[*ValidationError](err); test.expected != "" && invalid != nil && len(invalid.Problems) == 1 {
			assertErrorContains(t, err, `strip "ring", field "`+test.field+`"`, test.expected)
		} else if test.expected != "" || err != nil {
			t.Errorf("error is %v, expected %q", err, test.expected)
		}
	}
}

func TestCompileRefusesADisconnectedStrip(t *testing.T) {
	file := newRing(t, "position", slices.Repeat([][]MapSpec{newShift(0)}, 4)...)
	file.Overlaps = []OverlapSpec{file.Overlaps[0], file.Overlaps[2]}
	_, err := Compile(file)
	assertErrorContains(t, err, `strip "ring" is not connected`)
}

func TestIsLoopback(t *testing.T) {
	for address, expected := range map[string]bool{
		"127.9.9.9:1": true, "[::1]:1": true, "localhost:1": true, "192.0.2.1:1": false, "localhost.example:1": false,
	} {
		compiled := mustCompile(t, parseExample(t, "127.0.0.1:8002", address))
		local, err := compiled.Localize("n0")
		if err != nil || compiled.IsLoopback() != expected || local.IsLoopback() != expected {
			t.Errorf("%s: error is %v, expected IsLoopback to be %t", address, err, expected)
		}
	}
}
