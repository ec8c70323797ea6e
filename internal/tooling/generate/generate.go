// Package generate builds synthetic topologies, and assigns the tiles of any topology to nodes and
// machines. Equal options give equal files.
package generate

import (
	"cmp"
	"fmt"
	"math/rand/v2"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Shape selects the graph of a generated topology.
type Shape string

// The shapes.
const (
	// ShapeCity is uneven: a dense centre, hubs, ring lines, corridors and parallel overlaps.
	ShapeCity Shape = "city"
	// ShapeCorridor is a path, with one strip that all tiles share.
	ShapeCorridor Shape = "corridor"
	// ShapeRing is a corridor whose ends are joined.
	ShapeRing Shape = "ring"
)

const (
	// MaxTileCount is the limit of a cluster.
	MaxTileCount = topology.MaxTileCount
	// MaxOverlapCount is the limit of a cluster.
	MaxOverlapCount = topology.MaxOverlapCount
	// defaultOverlapsPerTile is the ratio in a city of 2,000 tiles and 40,000 overlaps.
	defaultOverlapsPerTile = 20
)

// The fields of every generated topology.
const (
	FieldPosition     = "position"
	FieldSignalOffset = "signal-offset"
	FieldOccupancy    = "occupancy"
	FieldNote         = "note"

	// SignalCycle is the modulus of FieldSignalOffset.
	SignalCycle = 90_000
)

// Options describes a topology to generate.
type Options struct {
	// Shape defaults to ShapeCity.
	Shape     Shape
	TileCount int
	// OverlapCount defaults to 20 for each tile of a city, and to one for each pair of neighbours otherwise.
	OverlapCount int
	Seed         uint64
	// ClusterID defaults to the name of the shape.
	ClusterID string
	Deployment
}

// Generate returns a valid topology. Tiles are named t0, t1, ... so that a range of numbers is a
// contiguous region. Each tile has a private strip, and each overlap a strip of its own.
func Generate(options Options) (*topology.File, error) {
	shape := cmp.Or(options.Shape, ShapeCity)
	minTileCount, minOverlapCount, defaultOverlapCount := 2, options.TileCount-1, options.TileCount-1
	switch shape {
	case ShapeCity:
		defaultOverlapCount = defaultOverlapsPerTile * options.TileCount
	case ShapeRing:
		minTileCount, minOverlapCount, defaultOverlapCount = 3, options.TileCount, options.TileCount
	case ShapeCorridor:
	default:
		return nil, fmt.Errorf("shape is %q, expected %q, %q or %q", shape, ShapeCity, ShapeCorridor, ShapeRing)
	}
	if options.TileCount < minTileCount || options.TileCount > MaxTileCount {
		return nil, fmt.Errorf("tile count is %d, expected %d to %d", options.TileCount, minTileCount, MaxTileCount)
	}
	overlapCount := cmp.Or(options.OverlapCount, defaultOverlapCount)
	if overlapCount < minOverlapCount || overlapCount > MaxOverlapCount {
		return nil, fmt.Errorf("overlap count is %d, expected %d to %d for a %s of %d tiles",
			overlapCount, minOverlapCount, MaxOverlapCount, shape, options.TileCount)
	}

	plan := newNetwork(options.TileCount, rand.New(rand.NewPCG(options.Seed, 0)))
	if shape == ShapeCity {
		plan.buildCity(overlapCount)
	} else {
		plan.buildCorridor(shape == ShapeRing)
	}
	file := NewFile(cmp.Or(options.ClusterID, string(shape)))
	plan.render(file, overlapCount)
	if err := options.Deploy(file); err != nil {
		return nil, err
	}
	return file, nil
}

// NewFile returns the first generation of a cluster, with the standard fields and nothing else.
func NewFile(clusterID string) *topology.File {
	return &topology.File{
		FormatVersion: topology.FormatVersion,
		ClusterID:     clusterID,
		Generation:    1,
		Fields: []topology.FieldSpec{
			{Name: FieldPosition, Type: "integer", ResidualUnit: new(100.0)},
			{Name: FieldSignalOffset, Type: "integer", Modulus: new(int64(SignalCycle))},
			{Name: FieldOccupancy, Type: "number", Merge: "max", ResidualUnit: new(0.01)},
			{Name: FieldNote, Type: "text"},
		},
	}
}
