package order

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// Stage holds a neighbour's cells of one strip outside the section, because joining them without their proof would open a gap.
// Package agreement describes their way. The zero Stage is empty.
type Stage struct {
	// Updates has one element for each cell, in order of arrival.
	Updates []section.Update
	// Marks unites those of the messages. Each Complete holds for a tile that has the view of the last.
	Marks     Marks
	ByteCount int
	indexes   map[*section.Cell]int
}

// Find returns "" unless the stage has c.
func (s *Stage) Find(c *section.Cell) cell.Register {
	if index, isFound := s.indexes[c]; isFound {
		return s.Updates[index].Register
	}
	return ""
}

// Add joins update into the stage.
func (s *Stage) Add(update section.Update) {
	index, isFound := s.indexes[update.Cell]
	if !isFound {
		if s.indexes == nil {
			s.indexes = map[*section.Cell]int{}
		}
		index = len(s.Updates)
		s.indexes[update.Cell], s.Updates = index, append(s.Updates, section.Update{Cell: update.Cell})
		s.ByteCount += len(update.Cell.Key)
	}
	previous := s.Updates[index].Register
	s.Updates[index].Register = cell.Join(previous, update.Register)
	s.ByteCount += len(s.Updates[index].Register) - len(previous)
}

// CopyPending returns a stage with the updates that would still change the section. It shares no memory that Add changes.
func (s *Stage) CopyPending() (pending Stage) {
	for _, update := range s.Updates {
		update.Resolve()
		if update.GetJoined() != update.Cell.Register() {
			pending.Add(update)
		}
	}
	if len(pending.Updates) > 0 {
		pending.Marks = s.Marks
	}
	return pending
}

// OpensGap reports that joining update, which came with marks, would give the strip a gap for an origin that has none,
// and that the sender's proof would prevent that.
func (s *Strip) OpensGap(update section.Update, marks Marks) bool {
	for id := range update.GetJoined().ListGainedOrigins(update.Cell.Register()) {
		o, mark := s.getOrigin(id), marks.Find(id)
		if o != s.own && !o.accepted.hasGap() && mark.Seen > o.accepted.complete && mark.Complete >= mark.Seen {
			return true
		}
	}
	return false
}
