package section_test

import (
	"fmt"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/section/sectiontest"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

func TestRemovingAQuarterOfTheCellsFreesThem(t *testing.T) {
	const cellCount = 100
	west := sectiontest.NewSide(t, "west")
	for index := range cellCount {
		if key := fmt.Sprint(index); index%4 == 0 {
			west.GetCell(key).QueueIfGarbage()
		} else {
			west.Write(key, 1)
		}
	}
	west.Strip.Sweep(cellCount, func(*section.Cell) bool { return false }, func(section.Update) {})
	if actual, expected := len(west.Strip.Cells), cellCount*3/4; actual != expected {
		t.Errorf("the strip holds %d cells, expected %d", actual, expected)
	}
}

func TestKeyThatIsPurgedAgainBlocksNoRemoval(t *testing.T) {
	west := sectiontest.NewSide(t, "west")
	west.Strip.RaiseWatermark(1)
	recurring, unique := west.GetCell("recurring"), west.GetCell("unique")
	recurring.QueueIfGarbage()
	unique.QueueIfGarbage()
	// The history keeps the state of the view, so the first cell of the queue must stay.
	delta, _ := recurring.Register().Write(west.Tile.ID, 2, cell.Deleted)
	west.Store.Join(section.Update{Cell: recurring, Register: delta})
	west.TakeView()
	west.Store.Join(section.Update{Cell: recurring, Register: recurring.Register().PurgeDeletes(2)})
	west.Strip.RaiseWatermark(2)
	west.Strip.Sweep(100, func(*section.Cell) bool { return false }, func(section.Update) {})
	if !unique.IsRemoved() || recurring.IsRemoved() {
		t.Errorf("IsRemoved is %t for the unique key and %t for the recurring one, expected true and false", unique.IsRemoved(), recurring.IsRemoved())
	}
}
