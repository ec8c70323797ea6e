package codec

import (
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

func TestReadingsCountAsAConflictOnlyAboveTheTolerance(t *testing.T) {
	local := loadCentral(t)
	local.FieldsByName["position"].SupersedesOwn, local.FieldsByName["position"].Tolerance = true, 100
	newReadings := func(key string, central cell.Value) node.Cell {
		return newCell(local, "west-tunnel", "position", key, testWrite{"west", 1, cell.NewInteger(2000)}, testWrite{"central", 2, central})
	}
	data := AppendReadOverlapResponse(nil, nil, &node.OverlapResult{
		OverlapState: node.OverlapState{Overlap: local.TilesByName["central"].OverlapsByName["west-central"]},
		Cells: []node.Cell{
			newReadings("at", cell.NewInteger(49_900)), newReadings("beyond", cell.NewInteger(50_101)), newReadings("left", cell.Deleted),
		},
	})
	const (
		key     = `"strip": "west-tunnel", "field": "position", "key": `
		west    = `"version": {"timestamp": "1", "origin": "west"}, "value": {"integer": "50000"}, "overlapValue": {"integer": "2000"}`
		central = `"version": {"timestamp": "2", "origin": "central"}`
	)
	checkEncoding(t, data, new(sheafv1.ReadOverlapResponse), `{"conflictCount": 1, "cells": [
		{`+key+`"at", `+central+`, "value": {"integer": "49900"}, "overlapValue": {"integer": "2100"}, "conflicts": [{`+west+`}],
		 "spread": 100, "withinTolerance": true},
		{`+key+`"beyond", `+central+`, "value": {"integer": "50101"}, "overlapValue": {"integer": "1899"}, "conflicts": [{`+west+`}],
		 "spread": 101},
		{`+key+`"left", `+west+`, "conflicts": [{`+central+`, "deleted": true}], "withinTolerance": true}]}`)
}
