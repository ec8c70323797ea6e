package clusterstate

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func TestOnlyAnEditOfThePreviousGenerationIsOutdated(t *testing.T) {
	type edits = []func(*topology.File)
	setUnit := func(unit float64) func(*topology.File) {
		return func(file *topology.File) { file.Fields[0].ResidualUnit = &unit }
	}
	addStrips := func(prefix string, count int) func(*topology.File) {
		return func(file *topology.File) {
			for index := range count {
				file.Tiles[0].PrivateStrips = append(file.Tiles[0].PrivateStrips, fmt.Sprint(prefix, index))
			}
		}
	}
	one, many := addStrips("one", 1), addStrips("many", 2*maxReversalCount)
	for name, test := range map[string]struct {
		second, third edits
		isOutdated    bool
	}{
		"value restored":            {edits{setUnit(2)}, edits{addField}, true},
		"addition removed":          {edits{one}, edits{addField}, true},
		"one restored, one changed": {edits{one, setUnit(2)}, edits{setUnit(3)}, true},
		"many additions removed":    {edits{many}, edits{addField}, true},
		"rollback":                  {edits{one, setUnit(2)}, nil, false},
		"rollback of many":          {edits{many, setUnit(2)}, nil, false},
		"value changed again":       {edits{setUnit(2)}, edits{setUnit(3), addField}, false},
		"one kept":                  {edits{one, setUnit(2)}, edits{one, addField}, true},
		"one kept, nothing else":    {edits{one, setUnit(2)}, edits{one}, true},
		"all kept":                  {edits{many}, edits{many, addField}, false},
	} {
		t.Run(name, func(t *testing.T) {
			state := makeHistory(t)[0]
			prepare := func(generation uint64, steps edits) (*Change, *topology.Difference) {
				change, difference, err := PrepareChange(state, compileCity(t, generation, func(file *topology.File) {
					for _, edit := range steps {
						edit(file)
					}
				}), Permissions{DeletesData: true}, time.Time{})
				if change == nil {
					t.Fatal(difference, err)
				}
				return change, difference
			}
			change, _ := prepare(2, test.second)
			state = state.BeginRevision()
			state.ApplyChange(change)
			if _, difference := prepare(3, test.third); state.Document.FindReversal(difference).IsOutdated != test.isOutdated {
				t.Errorf("IsOutdated is %t, expected %t", !test.isOutdated, test.isOutdated)
			}
		})
	}
}
