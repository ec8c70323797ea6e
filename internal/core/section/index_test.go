package section

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestIndexFindsExactlyTheCellsThatRemainAndShrinks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var index cellIndex
	var cells []*Cell
	for serial := range 5000 {
		cells = append(cells, newCell(fmt.Append(nil, serial)))
		cells[serial].position = uint32(serial)
		index.addCell(cells[serial], len(cells))
	}
	byPosition := slices.Clone(cells)
	random.Shuffle(len(cells), func(i, j int) { cells[i], cells[j] = cells[j], cells[i] })
	for count := len(cells) - 1; count >= 0; count-- {
		index.removeCell(cells[count], count)
		for position := 0; count%250 == 0 && position < len(cells); position++ {
			if isFound := index.findCell(byPosition, []byte(cells[position].Key)) == cells[position]; isFound != (position < count) {
				t.Fatalf("with %d cells left, cell %d is found: %t", count, position, isFound)
			}
		}
	}
	if len(index) >= 4*minSlotCount {
		t.Errorf("an empty index has %d slots", len(index))
	}
}
