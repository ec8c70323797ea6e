package section_test

import (
	"fmt"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/section/sectiontest"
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
