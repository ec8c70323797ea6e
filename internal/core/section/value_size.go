package section

import "github.com/sarnhold-transit/sheafstore/internal/model/cell"

// MeasureValue returns the cell's terms of Tile.ValueBytes and Tile.ValueCellCount if it held register.
func (c *Cell) MeasureValue(register cell.Register) (byteCount, cellCount int) {
	if !register.HasOnlyValues() {
		if summary := register.Summarize(); summary.LiveCount == summary.DeleteCount {
			return 0, 0
		}
	}
	return c.estimateSize(register), 1
}

// countValueChange precedes the replacement of the register of c.
func (t *Tile) countValueChange(c *Cell, register cell.Register) {
	previousBytes, previousCount := c.MeasureValue(c.register)
	byteCount, cellCount := c.MeasureValue(register)
	t.ValueBytes, t.ValueCellCount = t.ValueBytes+byteCount-previousBytes, t.ValueCellCount+cellCount-previousCount
}
