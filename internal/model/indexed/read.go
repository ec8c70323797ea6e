package indexed

import (
	"errors"
	"io"

	"github.com/sarnhold-transit/sheafstore/internal/model/blocks"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// readOutline returns the file without its overlaps, and with the tiles that have one of tileKeys, or all if that is nil.
func (t *Topology) readOutline(tileKeys *blocks.KeySet) (*topology.File, error) {
	file, err := topology.Parse(t.header)
	if err != nil {
		return nil, err
	}
	var nodesErr, fieldsErr, tilesErr error
	file.Nodes, _, nodesErr = readSpecs[topology.NodeSpec](t.nodes, nil)
	file.Fields, _, fieldsErr = readSpecs[topology.FieldSpec](t.fields, nil)
	file.Tiles, _, tilesErr = readSpecs[topology.TileSpec](t.tiles, tileKeys)
	return file, errors.Join(nodesErr, fieldsErr, tilesErr)
}

// ReadFile returns the whole file.
func (t *Topology) ReadFile() (*topology.File, error) {
	file, err := t.readOutline(nil)
	if err != nil {
		return nil, err
	}
	file.Overlaps, _, err = readSpecs[topology.OverlapSpec](t.overlaps, nil)
	return file, err
}

// Write has the output of File.Write, and parses no entry.
func (t *Topology) Write(output io.Writer) error {
	header, err := topology.Parse(t.header)
	if err != nil {
		return err
	}
	var lists [4]topology.EntryTexts
	for index, list := range t.listFileLists() {
		lists[index] = func(write func([]byte)) error {
			return list.Visit(func(_ int, entry blocks.Entry) error {
				write(entry.Text)
				return nil
			})
		}
	}
	return header.WriteWithEntries(output, lists)
}

// CompileOutline returns a part with all nodes, fields and tiles, and no strip.
func (t *Topology) CompileOutline(adjust LineageAdjuster) (*topology.Topology, error) {
	file, err := t.readOutline(nil)
	if err != nil {
		return nil, err
	}
	return t.compilePart(file, new(blocks.KeySet), nil, adjust)
}

// CompileTiles returns a part that has the whole definitions of the tiles with names. Its other tiles are incomplete.
func (t *Topology) CompileTiles(names []string, adjust LineageAdjuster) (*topology.Topology, error) {
	var tileKeys, stripKeys blocks.KeySet
	for _, name := range names {
		tileKeys.Add(makeTileKey(name))
	}
	for keys := range t.tiles.ListKeys() {
		if len(keys) > 0 && tileKeys.Has(keys[0]) {
			stripKeys.Add(keys[1:]...)
		}
	}
	for keys := range t.overlaps.ListKeys() {
		if len(keys) > firstStripKeyIndex && (tileKeys.Has(keys[firstTileKeyIndex]) || tileKeys.Has(keys[firstTileKeyIndex+1])) {
			stripKeys.Add(keys[firstStripKeyIndex:]...)
		}
	}
	lineage, _, err := t.readLineage(listLineageKeys(new(blocks.KeySet), nil))
	if err != nil {
		return nil, err
	}
	for _, strip := range lineage.ListFormerStrips(names) {
		stripKeys.Add(makeStripKey(strip))
		tileKeys.Add(makeStripKey(strip)) // It may be private now.
	}
	overlaps, overlapIndexes, err := readSpecs[topology.OverlapSpec](t.overlaps, &stripKeys)
	if err != nil {
		return nil, err
	}
	for _, overlap := range overlaps {
		for _, tile := range overlap.Tiles {
			tileKeys.Add(makeTileKey(tile))
		}
	}
	file, err := t.readOutline(&tileKeys)
	if err != nil {
		return nil, err
	}
	file.Overlaps = overlaps
	return t.compilePart(file, &stripKeys, overlapIndexes, adjust)
}

// compilePart selects the strips that have one of stripKeys.
func (t *Topology) compilePart(file *topology.File, stripKeys *blocks.KeySet, overlapIndexes []int,
	adjust LineageAdjuster) (*topology.Topology, error) {
	lineage, _, err := t.readLineage(listLineageKeys(stripKeys, file.Overlaps))
	if err != nil {
		return nil, err
	}
	adjust(&lineage)
	return topology.CompilePart(file, newPart(stripKeys, overlapIndexes), lineage)
}

func newPart(stripKeys *blocks.KeySet, overlapIndexes []int) *topology.Part {
	return &topology.Part{
		HasStrip:       func(id topology.StripID) bool { return stripKeys.Has(makeStripKey(id)) },
		OverlapIndexes: overlapIndexes,
	}
}
