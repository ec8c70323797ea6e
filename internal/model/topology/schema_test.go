package topology

import (
	"bytes"
	"encoding/json"
	"os"
	"testing"

	"github.com/google/jsonschema-go/jsonschema"
)

const schemaPath = "../../../docs/topology.schema.json"

func TestPublishedSchemaIsCurrentAndAgreesWithCompile(t *testing.T) {
	published, err := os.ReadFile(schemaPath)
	if err != nil {
		t.Fatal(err)
	}
	if built, err := BuildSchema(); err != nil || !bytes.Equal(built, published) {
		t.Fatalf("the schema is out of date (error %v); run: go run ./cmd/sheaf topology schema > docs/topology.schema.json", err)
	}
	var schema jsonschema.Schema
	if err := json.Unmarshal(published, &schema); err != nil {
		t.Fatal(err)
	}
	resolved, err := schema.Resolve(nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, replacement := range [][]string{
		nil,
		{`"generation": 1`, `"generation": 1, "$schema": "topology.schema.json"`},
		{`"offset": 15000`, `"offset": -15000, "scale": 1, "fixed": true`},
		{`"generation": 1`, `"generation": 0`},
		{`"format_version": 1`, `"format_version": 2`},
		{`"scale": -1`, `"scale": 2`},
		{`"scale": -1`, `"skale": -1`},
		{`"type": "text"`, `"type": "string"`},
		{`"merge": "max"`, `"merge": "mean"`},
		{`"modulus": 90000`, `"modulus": 1`},
		{`[13.30, 52.50]`, `[13.30, 152.50]`},
		{`[13.30, 52.50]`, `[13.30, 52.50], "labels": {"name": "Westkreuz", "note": ""}`},
		{`[13.30, 52.50]`, `[13.30, 52.50], "labels": {"": "Westkreuz"}`},
		{`[13.30, 52.50]`, `[13.30, 52.50], "labels": {"platforms": 4}`},
		{`"node": "n0"`, `"node": "n0", "pinned": true`},
		{`"node": "n0"`, `"node": "n0", "pinned": "n0"`},
		{`, "backups": ["n1", "n2"]`, ``},
		{`["n1", "n2"]`, `["n1"]`},
		{`["n1", "n2"]`, `[]`},
		{`["n1", "n2"]`, `["n1", "n2", "n3", "n4", "n5"]`},
		{`["west", "central"]`, `["west"]`},
		{`"machine": "m0", `, ``},
		{`127.0.0.1:7000`, `127.0.0.1`},
	} {
		data := editExample(t, replacement...)
		file, compileErr := Parse(data)
		if compileErr == nil {
			_, compileErr = Compile(file)
		}
		var document any
		if err := json.Unmarshal(data, &document); err != nil {
			t.Fatal(err)
		}
		if schemaErr := resolved.Validate(document); (schemaErr == nil) != (compileErr == nil) {
			t.Errorf("%q: the schema gives %v, and Compile gives %v", replacement, schemaErr, compileErr)
		}
	}
}
