package topology

import (
	"fmt"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
)

// maxLoopNames limits the tile names in the message about one loop. A ring can have thousands.
const maxLoopNames = 12

// fieldSheaf holds the maps of one field on one strip, composed along a spanning forest.
type fieldSheaf struct {
	graph        *stripGraph
	field        *Field
	forest       *sheaf.Forest
	restrictions []sheaf.Restriction
	toRoots      []sheaf.Map
	obstructions []sheaf.Obstruction
}

// checkStrips checks that each strip's tiles are connected, and calls handleOpenLoops for each strip
// and field that has a loop that does not close.
func (v *validator) checkStrips(handleOpenLoops func(*fieldSheaf)) {
	for _, record := range v.listWideRecords() {
		graph := v.buildStripGraph(record)
		forest := graph.BuildForest(0)
		for _, root := range forest.Roots[1:] {
			v.addStripProblem(graph.Listings[graph.GetIncidentEdges(root)[0]],
				"strip %q is not connected: no path of overlaps that list it joins tile %q to tile %q",
				graph.Name, v.File.Tiles[graph.Tiles[root]].Name, v.File.Tiles[graph.Tiles[0]].Name)
		}
		for _, field := range v.Fields {
			// An invalid modulus has its own problem, and could overflow the arithmetic.
			if restrictions := v.collectRestrictions(graph, field); restrictions != nil && field.Modulus >= 0 && field.Modulus <= MaxOffset {
				v.checkLoops(&fieldSheaf{graph: graph, field: field, forest: forest, restrictions: restrictions}, handleOpenLoops)
			}
		}
	}
}

// checkLoops fills in toRoots and obstructions, and calls handleOpenLoops if there is an obstruction.
func (v *validator) checkLoops(maps *fieldSheaf, handleOpenLoops func(*fieldSheaf)) {
	var err error
	if maps.toRoots, err = maps.forest.ComposeToRoots(maps.restrictions, maps.field.Modulus); err != nil {
		v.addStripProblem(maps.graph.Listings[0], "strip %q, field %q: %v", maps.graph.Name, maps.field.Name, err)
		return
	}
	if maps.obstructions = maps.forest.FindObstructions(maps.restrictions, maps.toRoots, maps.field.Modulus); maps.obstructions != nil {
		handleOpenLoops(maps)
	}
}

// reportOpenLoops adds a problem for each obstruction.
func (v *validator) reportOpenLoops(open *fieldSheaf) {
	for _, obstruction := range open.obstructions {
		v.addStripProblem(open.graph.Listings[obstruction.Edge], "strip %q, field %q: loop %s does not close: %s",
			open.graph.Name, open.field.Name, v.formatLoop(open.graph, open.forest.TraceLoop(obstruction.Edge)),
			formatHolonomy(obstruction.Holonomy, open.field.Modulus))
	}
}

func (v *validator) addStripProblem(listing stripListing, format string, arguments ...any) {
	v.problems.add(v.describeOverlap(listing.Overlap), fmt.Sprintf(".strips[%d]", listing.Strip), format, arguments...)
}

func (t *Topology) formatLoop(graph *stripGraph, loop []int) string {
	var names []string
	for index, vertex := range loop {
		switch {
		case index < maxLoopNames/2 || index >= len(loop)-maxLoopNames/2:
			names = append(names, t.File.Tiles[graph.Tiles[vertex]].Name)
		case index == maxLoopNames/2:
			names = append(names, fmt.Sprintf("(%d more)", len(loop)-maxLoopNames))
		}
	}
	return strings.Join(append(names, names[0]), " -> ")
}

func formatHolonomy(holonomy sheaf.Map, modulus int64) string {
	offset, suffix := sheaf.ReduceSigned(holonomy.Offset, modulus), ""
	if modulus != 0 {
		suffix = fmt.Sprintf(" (modulo %d)", modulus)
	}
	if holonomy.Reversed {
		return fmt.Sprintf("it reverses sign, so x returns as %d - x%s", offset, suffix)
	}
	return fmt.Sprintf("misclosure is %d%s", offset, suffix)
}
