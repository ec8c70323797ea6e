package order

import (
	"cmp"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

const (
	// countBits is the width of a sequence's count. The origin's owner epoch takes the other bits, so that a tile
	// whose log is created again reuses no sequence.
	countBits = 64 - stored.EpochBits
	// Writes that their origin has given no sequence count as heldSequence if the tile held them before it enabled
	// their strip's marks, and otherwise as unmarkedSequence. An origin's own sequences are above both.
	heldSequence     = 1
	unmarkedSequence = 2
)

// Mark relates some cells to the sequences of one origin.
type Mark struct {
	Origin cell.TileID
	// Seen is at least the sequence of each of the origin's live writes in the cells, and at least Complete.
	Seen uint64
	// A tile whose complete is at least After has the prefix up to Complete once it has joined the cells.
	After, Complete uint64
}

// Marks holds at most one Mark for each origin of a strip, in increasing order of origin.
type Marks []Mark

// Find returns the zero Mark if m has none for origin.
func (m Marks) Find(origin cell.TileID) Mark {
	index, isFound := slices.BinarySearchFunc(m, origin, func(mark Mark, origin cell.TileID) int { return cmp.Compare(mark.Origin, origin) })
	if !isFound {
		return Mark{}
	}
	return m[index]
}

// Merge returns the marks of the join of two sets of cells. It changes neither operand.
func Merge(first, second Marks) Marks {
	return normalizeMarks(slices.Concat(first, second))
}

// normalizeMarks sorts marks in place, and unites the intervals of each origin. Of two disjoint ones it keeps the lower.
func normalizeMarks(marks Marks) Marks {
	slices.SortFunc(marks, func(a, b Mark) int { return cmp.Or(cmp.Compare(a.Origin, b.Origin), cmp.Compare(a.After, b.After)) })
	united := marks[:0]
	for _, mark := range marks {
		if len(united) == 0 || united[len(united)-1].Origin != mark.Origin {
			united = append(united, mark)
			continue
		}
		last := &united[len(united)-1]
		last.Seen = max(last.Seen, mark.Seen)
		switch {
		case last.Complete == 0:
			last.After, last.Complete = mark.After, mark.Complete
		case mark.After <= last.Complete:
			last.Complete = max(last.Complete, mark.Complete)
		}
	}
	return united
}

// DropIntervals returns the marks that hold for any part of the cells.
func (m Marks) DropIntervals() Marks {
	kept := make(Marks, len(m))
	for index, mark := range m {
		kept[index] = Mark{Origin: mark.Origin, Seen: mark.Seen}
	}
	return kept
}

// Group holds the marks of one strip in an exchange or a record.
type Group struct {
	Strip *section.Strip
	Marks Marks
	// NeedsEqualDigest means that Mark.Complete holds only for a receiver whose strip has Digest after the join.
	NeedsEqualDigest bool
	Digest           cell.Digest
}

// Groups holds the marks of a message or a record.
type Groups []Group

// Find returns nil if g has no marks for strip.
func (g Groups) Find(strip *section.Strip) Marks {
	if group := g.FindGroup(strip); group != nil {
		return group.Marks
	}
	return nil
}

// FindGroup returns nil if g has no group for strip.
func (g Groups) FindGroup(strip *section.Strip) *Group {
	for index := range g {
		if g[index].Strip == strip {
			return &g[index]
		}
	}
	return nil
}

// ClearStrips lets g be kept for reuse without keeping a tile's cells in memory.
func (g Groups) ClearStrips() {
	for index := range g {
		g[index].Strip = nil
	}
}
