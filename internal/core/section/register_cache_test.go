package section_test

import (
	"errors"
	"strings"
	"testing"
	"unsafe"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/section/sectiontest"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

var largeText = cell.NewText(strings.Repeat("x", 1000))

// newTextSide returns a side whose field holds text.
func newTextSide(t *testing.T) *sectiontest.Side {
	side := sectiontest.NewSide(t, "west")
	side.Field.Type = cell.KindText
	return side
}

// addTileWithCell returns a cell of a new tile in the side's store.
func addTileWithCell(side *sectiontest.Side, register cell.Register) *section.Cell {
	c := side.Store.NewTile(side.Tile.LocalTile).Strips[0].CreateCell(side.Field, section.AppendKey(nil, side.Field, "key"))
	side.Store.Load(section.Update{Cell: c, Register: register})
	return c
}

func TestTilesShareTheResultsForALargeRegister(t *testing.T) {
	side := newTextSide(t)
	held, _ := cell.Register("").Write(side.Strip.Members[0].Origin, 1, largeText)
	received, _ := cell.Register("").Write(side.Strip.Members[1].Origin, 1, largeText)
	allocations := map[*byte]bool{}
	for range 10 {
		c := addTileWithCell(side, held)
		updates, err := section.DecodeCells(nil, c.Strip.Section, section.AppendCell(nil, c, received))
		if err != nil {
			t.Fatal(err)
		}
		unknown := updates[0].OmitKnown()
		if side.Store.Join(updates[0]); unknown != received || c.Register() != cell.Join(held, received) {
			t.Fatalf("the unknown entries are %x and the join is %x, expected those of the received register", unknown, c.Register())
		}
		for _, register := range []cell.Register{updates[0].Register, unknown, c.Register()} {
			allocations[unsafe.StringData(string(register))] = true
		}
	}
	if len(allocations) != 3 {
		t.Errorf("10 tiles have %d registers, expected one decoded, one of unknown entries and one joined", len(allocations))
	}
}

func TestSharedJoinRespectsTheWatermarkOfEachTile(t *testing.T) {
	side := newTextSide(t)
	received, version := cell.Register("").Write(side.Strip.Members[1].Origin, 1, largeText)
	for _, watermark := range []uint64{0, version.Timestamp, 0} {
		c := addTileWithCell(side, "")
		c.Strip.RaiseWatermark(watermark)
		if side.Store.Join(section.Update{Cell: c, Register: received}); c.Register().IsEmpty() != (watermark != 0) {
			t.Errorf("the register has %d bytes at the watermark %d, expected the write only above the watermark", len(c.Register()), watermark)
		}
	}
}

func TestSharedRegisterIsCheckedAgainForAnotherField(t *testing.T) {
	side := newTextSide(t)
	received, _ := cell.Register("").Write(side.Tile.ID, 1, largeText)
	for _, expected := range []error{nil, section.ErrUndefined} {
		c := addTileWithCell(side, "")
		if _, err := section.DecodeCells(nil, c.Strip.Section, section.AppendCell(nil, c, received)); !errors.Is(err, expected) {
			t.Errorf("the error is %v, expected %v", err, expected)
		}
		side.Field = sectiontest.NewSide(t, "west").Field
	}
}
