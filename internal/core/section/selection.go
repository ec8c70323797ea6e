package section

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// Select returns the part of a readable view that lies on strips, all of which it must have. It reads only the cells
// that have changed since the view was taken.
func (v *View) Select(strips []*Strip) View {
	selected := View{Sequence: v.Sequence, strips: strips}
	for _, strip := range strips {
		selected.Digest = selected.Digest.Add(strip.digest)
		for position := range strip.changes.listChangedSince(v.Sequence) {
			c := strip.Cells[position]
			selected.Digest = selected.Digest.Subtract(c.ComputeDigest()).Add(c.computeDigest(v.GetRegister(c)))
		}
	}
	for c, register := range v.overlay {
		if slices.Contains(strips, c.Strip) {
			if selected.overlay == nil {
				selected.overlay = map[*Cell]cell.Register{}
			}
			selected.overlay[c] = register
		}
	}
	return selected
}

// RetakeView returns the current state of the strips of view.
func (s *Store) RetakeView(view *View) View { return s.TakeView(view.strips) }

// HashStrips returns a number that identifies the strips of the view among those of its tile.
func (v *View) HashStrips() (hash uint64) {
	for _, strip := range v.strips {
		hash += uint64(strip.ID)
	}
	return hash
}
