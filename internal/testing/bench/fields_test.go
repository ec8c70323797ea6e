package bench

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func TestLoadOmitsExclusiveFields(t *testing.T) {
	compiled, err := topology.LoadTopology("../../../examples/topology.json")
	if err != nil {
		t.Fatal(err)
	}
	if fields := newModel(compiled).fields; topology.HasExclusiveField(fields) || len(fields) != len(compiled.Fields)-1 {
		t.Errorf("the load has %d of %d fields, expected all but the exclusive one", len(fields), len(compiled.Fields))
	}
}
