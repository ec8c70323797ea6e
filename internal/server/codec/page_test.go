package codec

import (
	"testing"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
)

func TestPartOfAPageIsRefusedIfEarlierCellsHaveMoved(t *testing.T) {
	local := loadCentral(t)
	var cells []node.Cell
	for _, name := range []string{"a", "b", "c", "d"} {
		cells = append(cells, newCell(local, "line-a", "note", name))
	}
	read := &TileRead{ReadTileRequest: &node.ReadTileRequest{Tile: local.TilesByName["central"]}}
	read.cursor = read.computeCursor(cells[:2])
	if unsent, err := read.SkipSentCells(cells); err != nil || len(unsent) != 2 || unsent[0].Name != "c" {
		t.Errorf("unsent cells %v and error %v, expected c and d", unsent, err)
	}
	_, err := read.SkipSentCells(cells[1:])
	if code, _ := ClassifyError(err); code != connect.CodeAborted {
		t.Errorf("after a purge of the first cell the error is %v, expected aborted", err)
	}
}

func TestPartOfAPageAllowsNewKeysInEarlierStrips(t *testing.T) {
	local := loadCentral(t)
	cells := []node.Cell{newCell(local, "line-a", "note", "a"), newCell(local, "west-tunnel", "note", "b"), newCell(local, "west-tunnel", "note", "c")}
	read := &TileRead{ReadTileRequest: &node.ReadTileRequest{Tile: local.TilesByName["central"]}}
	read.cursor = read.computeCursor(cells[:2])
	grown := []node.Cell{cells[0], newCell(local, "line-a", "note", "new"), cells[1], cells[2]}
	if unsent, err := read.SkipSentCells(grown); err != nil || len(unsent) != 1 || unsent[0].Name != "c" {
		t.Errorf("unsent cells %v and error %v, expected c", unsent, err)
	}
}
