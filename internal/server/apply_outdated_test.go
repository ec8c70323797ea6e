package server

import (
	"fmt"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// Both files are edits of generation 1, and neither names a base.
func TestFileWithoutABaseNeedsEveryChangeOfTheSecondGeneration(t *testing.T) {
	type edits = []func(*topology.File)
	setUnit := func(unit float64) func(*topology.File) {
		return func(file *topology.File) { file.Fields[0].ResidualUnit = &unit }
	}
	addField := func(file *topology.File) {
		file.Fields = append(file.Fields, topology.FieldSpec{Name: "added", Type: "number"})
	}
	addOne := addWestStrip("one")
	addMany := func(file *topology.File) {
		for index := range 2048 {
			addWestStrip(fmt.Sprint("many", index))(file)
		}
	}
	for name, test := range map[string]struct {
		second, third edits
		isAccepted    bool
	}{
		"value restored":            {edits{setUnit(2)}, edits{addField}, false},
		"addition removed":          {edits{addOne}, edits{addField}, false},
		"one restored, one changed": {edits{addOne, setUnit(2)}, edits{setUnit(3)}, false},
		"many additions removed":    {edits{addMany}, edits{addField}, false},
		"rollback":                  {edits{addOne, setUnit(2)}, nil, false},
		"rollback of many":          {edits{addMany, setUnit(2)}, nil, false},
		"value changed again":       {edits{setUnit(2)}, edits{setUnit(3), addField}, false},
		"one kept":                  {edits{addOne, setUnit(2)}, edits{addOne, addField}, false},
		"one kept, nothing else":    {edits{addOne, setUnit(2)}, edits{addOne}, false},
		"all kept":                  {edits{addMany}, edits{addMany, addField}, true},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				entry, first := startWithFirstGeneration(t)
				_, err := entry.applyEditsOfFirstGeneration(t, first, 2, test.second...)
				requireNoError(t, err)
				_, err = entry.applyEditsOfFirstGeneration(t, first, 3, test.third...)
				if !test.isAccepted {
					requireRebaseAdvice(t, err)
					_, err = entry.applyEditsOfFirstGeneration(t, first, 3, append(test.third, setBaseGeneration(2))...)
				}
				requireNoError(t, err)
			})
		})
	}
}
