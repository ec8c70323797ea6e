package topology

import (
	"maps"
	"slices"
)

// DepartingStrip describes a strip that remains, and has a membership in a Departure.
type DepartingStrip struct {
	Name string
	// Tiles holds the names of its members before the generation, in order.
	Tiles []string
	// KeepsFounder reports that a Member.IsFounder remains, from which a tile that is joining can get the cells.
	KeepsFounder bool
}

// IndexDepartingStrips takes the results of t.DeriveSuccessor.
func (t *Topology) IndexDepartingStrips(successor *Topology, departure Departure) map[StripID]DepartingStrip {
	strips := map[StripID]DepartingStrip{}
	for _, membership := range slices.Concat(departure.Leaving, departure.Sealing) {
		strips[membership.Strip] = DepartingStrip{}
	}
	for nameID, record := range successor.strips {
		id := successor.Lineage.GetStripID(nameID)
		if _, isDeparting := strips[id]; isDeparting {
			strips[id] = DepartingStrip{
				Name: record.name, Tiles: slices.Sorted(maps.Keys(t.listNeighbours(record.name))),
				KeepsFounder: slices.ContainsFunc(successor.GetStrip(record.name).Members, func(member Member) bool { return member.IsFounder }),
			}
		}
	}
	return strips
}
