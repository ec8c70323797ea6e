package tile

import "github.com/sarnhold-transit/sheafstore/internal/model/topology"

// A tile that joins a strip again begins without the cells that it has written and returned before. Until it has received
// them, a read would miss them and a write would not supersede them (P4).

// isRejoining reports that the tile has been a member of strip before, and has not received its cells since.
func (c *tileContent) isRejoining(strip *topology.LocalStrip) bool {
	cells := c.section.Strips[strip.Index]
	return c.purger.LacksCells(cells) && cells.HasFormerCells()
}

// checkRejoined refuses a read of strips if the tile is rejoining one of them or has lost writes, unless
// consistency lets it miss the tile's writes.
func (c *tileContent) checkRejoined(consistency Consistency, strips ...*topology.LocalStrip) error {
	if consistency.accepts(0) {
		return nil
	}
	if refusal := c.checkLostWrites(); refusal != nil {
		return refusal
	}
	for _, strip := range strips {
		if c.isRejoining(strip) {
			return NewRefusal(CodeUnavailable, "tile %q has joined strip %q again, and waits for the cells of the strip's other tiles, which include its earlier writes; retry", c.section.Name, strip.Name)
		}
	}
	return nil
}
