package section

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/prefetch"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// View is an immutable state of some strips: their state at one moment, optionally joined with
// updates that the section has joined since. Taking a view copies nothing.
type View struct {
	Digest cell.Digest
	// Sequence is the number of the last change that the view includes in full.
	Sequence uint64
	strips   []*Strip
	overlay  map[*Cell]cell.Register
}

// TakeView returns the current state of strips.
func (s *Store) TakeView(strips []*Strip) View {
	view := View{Sequence: s.sequence, strips: strips}
	for _, strip := range strips {
		view.Digest, strip.viewedSequence = view.Digest.Add(strip.digest), s.sequence
	}
	return view
}

// IsReadable reports whether the history still holds the view. Its other methods require that.
func (v *View) IsReadable() bool {
	for _, strip := range v.strips {
		if strip.horizon > v.Sequence {
			return false
		}
	}
	return true
}

// Join returns the join of a view from TakeView with updates, each of a different cell.
func (v *View) Join(updates []Update) View {
	joined := *v
	for _, update := range updates {
		update.Resolve()
		state := update.Cell.getStateAt(v.Sequence)
		register := update.Cell.Strip.join(state.register, update.Register)
		if register == state.register {
			continue
		}
		if joined.overlay == nil {
			joined.overlay = make(map[*Cell]cell.Register, len(updates))
		}
		joined.overlay[update.Cell] = register
		joined.Digest = joined.Digest.Subtract(update.Cell.computeDigest(state.register)).Add(update.Cell.computeDigest(register))
	}
	return joined
}

// HasJoinedCells reports that Join has changed a cell of strip.
func (v *View) HasJoinedCells(strip *Strip) bool {
	for c := range v.overlay {
		if c.Strip == strip {
			return true
		}
	}
	return false
}

// GetRegister returns the content of c in the view.
func (v *View) GetRegister(c *Cell) cell.Register {
	if register, isOverlaid := v.overlay[c]; isOverlaid {
		return register
	}
	return c.getStateAt(v.Sequence).register
}

// HasChangesSince reports whether VisitChanges can list all changes since earlier, which it cannot once a cell
// that has been purged since is removed.
func (v *View) HasChangesSince(earlier *View) bool {
	return v.Digest == earlier.Digest || !slices.ContainsFunc(v.strips, func(strip *Strip) bool { return strip.removedSequence > earlier.Sequence })
}

// VisitChanges calls visit for each cell that differs from an earlier view, which need not be
// readable. After the zero View it visits every cell that is not empty. It reads only the cells
// that have changed since the earlier view.
func (v *View) VisitChanges(earlier *View, visit func(*Cell, cell.Register)) {
	if v.Digest == earlier.Digest {
		return
	}
	for _, strip := range v.strips {
		if earlier.Sequence == 0 && len(strip.Cells) <= prefetch.BatchSize {
			loadCells(strip.Cells)
		}
		for c := range strip.listChangedCells(earlier.Sequence) {
			register, isOverlaid := v.overlay[c]
			if !isOverlaid {
				state := c.getStateAt(v.Sequence)
				if state.sequence <= earlier.Sequence {
					continue
				}
				register = state.register
			}
			if register != earlier.overlay[c] && (!register.IsEmpty() || earlier.Digest != cell.Digest{}) {
				visit(c, register)
			}
		}
	}
}

// BeginScan returns a scan of the view's strips.
func (v *View) BeginScan() Scan { return NewScan(v.strips) }

// CountCells returns an upper bound of the number of cells in the view.
func (v *View) CountCells() (count int) {
	for _, strip := range v.strips {
		count += len(strip.Cells) - strip.removedCount
	}
	return count
}
