package section_test

import (
	"errors"
	"math"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/section/sectiontest"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

func TestCellsThatTheTopologyLacksAreRejected(t *testing.T) {
	side := sectiontest.NewSide(t, "west")
	foreign, _ := cell.Register("").Write(99, 1, cell.NewInteger(1))
	text, _ := cell.Register("").Write(side.Tile.ID, 1, cell.NewText("x"))
	for name, register := range map[string]cell.Register{"origin outside the strip": foreign, "wrong type": text} {
		if _, err := section.DecodeCells(nil, side.Tile, section.AppendCell(nil, side.GetCell("key"), register)); !errors.Is(err, section.ErrUndefined) {
			t.Errorf("%s: error is %v, expected ErrUndefined", name, err)
		}
	}
}

func FuzzDecodeCells(f *testing.F) {
	update := sectiontest.NewSide(f, "central").Write("key", 1)
	f.Add(section.AppendCell(nil, update.Cell, update.Register))
	f.Fuzz(func(t *testing.T, input []byte) {
		side := sectiontest.NewSide(t, "west")
		updates, _ := section.DecodeCells(nil, side.Tile, input)
		for _, update := range updates {
			side.Store.Join(update)
			side.Strip.AppendSiblings(nil, update.Cell.Field, update.Cell.Register())
		}
		if _, err := side.Strip.ContinueAudit(math.MaxInt32); err != nil {
			t.Error(err)
		}
	})
}
