package clusterstate

// A snapshot concerns every tile and overlap. These methods go through a document in parts, so that only its outline and its
// lineage are in memory whole. A document without an index is smaller, and can only be decoded whole.

import (
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// CompileOutline returns the topology with its whole lineage, and without its overlaps and strips.
func (d *Document) CompileOutline() (*topology.Topology, error) {
	outline, err := d.compileOutline()
	if err != nil {
		return nil, err
	}
	lineage, err := d.readLineage()
	if err != nil {
		return nil, err
	}
	d.adjustLineage(&lineage)
	return outline.WithLineage(lineage)
}

// ListMemberships takes the result of CompileOutline.
func (d *Document) ListMemberships(outline *topology.Topology) (*topology.Memberships, error) {
	if d.Indexed != nil {
		return outline.ListMemberships(d.Indexed.VisitOverlaps)
	}
	file, err := d.ReadFile()
	if err != nil {
		return nil, err
	}
	return outline.ListMemberships(func(visit func([]topology.OverlapSpec) error) error { return visit(file.Overlaps) })
}

// VisitTiles passes visit the definition of each tile, and stops at the first error. outline is the result of CompileOutline.
func (d *Document) VisitTiles(outline *topology.Topology, visit func(*topology.LocalTile) error) error {
	// Neighbours in the file usually share blocks and strips.
	for batch := range d.splitIntoBatches(listTileNames(outline.File)) {
		tiles, err := d.DefineTiles(batch)
		for index := 0; err == nil && index < len(tiles); index++ {
			err = visit(tiles[index])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// VisitDifferentOverlaps is that of indexed.Topology.
func (d *Document) VisitDifferentOverlaps(other *Document, visit func(overlaps, counterparts []topology.OverlapSpec)) error {
	if d.Indexed != nil && other.Indexed != nil {
		return d.Indexed.VisitDifferentOverlaps(other.Indexed, visit)
	}
	file, err := d.ReadFile()
	if err != nil {
		return err
	}
	otherFile, err := other.ReadFile()
	if err != nil {
		return err
	}
	visit(file.Overlaps, otherFile.Overlaps)
	return nil
}

// withLineage returns the same file with another lineage, without the revisions.
func (d *Document) withLineage(lineage topology.Lineage) (next *Document, err error) {
	next = &Document{Generation: d.Generation, OverlapCount: d.OverlapCount, FieldVersion: d.FieldVersion, Outline: d.Outline, Overlaps: d.Overlaps}
	if d.Indexed == nil {
		next.Lineage, err = CompressLineage(lineage)
	} else {
		next.Indexed, err = d.Indexed.WithLineage(lineage)
	}
	return next, err
}
