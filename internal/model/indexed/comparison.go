package indexed

import (
	"cmp"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/sarnhold-transit/sheafstore/internal/model/blocks"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Comparison holds the parts of two consecutive generations that can differ. The first generation is valid, and the rules of
// validation are local, so the second is valid if its part is:
//
//	rule                                     the part has
//	nodes, fields and tiles                  all of them
//	one overlap by itself                    each overlap whose text has changed
//	unique overlap names                     each overlap with the key of a changed one
//	an overlap's tiles exist                 each overlap of a removed tile
//	a strip is connected, its loops close,   each overlap and tile that lists a touched strip: one of a changed overlap,
//	and it is private to one tile or none    or a private strip of a tile whose list has changed
//
// The exception is a field that is changed or removed, which any map may name. The caller then compiles every tile.
// Both parts are selected by the same keys, so an unchanged overlap is in both or in neither, also if keys collide. Diff and
// DeriveSuccessor therefore find between the parts what they would between the files.
type Comparison struct {
	// Previous has its lineage, and Next has none.
	Previous, Next *topology.Topology
	// OverlapCount is that of the whole next file.
	OverlapCount int

	base     *Topology
	overlaps blocks.List
	// lineageTexts are the entries that Previous has, which lineageKeys has selected.
	lineageKeys  *blocks.KeySet
	lineageTexts []string
}

// InvalidFileError holds the problems of a file that was compared. Any other error concerns the stored topology or the budget.
type InvalidFileError struct {
	// Cause is a *topology.ValidationError, a *topology.LimitError or an error of the source.
	Cause error
}

func (e InvalidFileError) Error() string { return "the topology file is invalid: " + e.Cause.Error() }

func (e InvalidFileError) Unwrap() error { return e.Cause }

// Compare reads the file or patch of source as the successor of t.
// It parses only the overlaps whose text t lacks, and their neighbours. budget may be nil.
func (t *Topology) Compare(source topology.Source, adjust LineageAdjuster, budget *topology.MemoryBudget) (*Comparison, error) {
	c := &Comparison{base: t}
	next, err := c.readSource(budget.LimitSource(source))
	if err != nil {
		return nil, InvalidFileError{err}
	}
	previous, err := t.readOutline(nil)
	if err != nil {
		return nil, err
	}
	if err := budget.Charge(nil, max(countPrivateStrips(next)-countPrivateStrips(previous), 0)); err != nil {
		return nil, err
	}
	stripKeys, overlapKeys, err := c.findTouchedKeys(previous, next)
	if err == nil && budget != nil {
		err = c.overlaps.Select(overlapKeys, func(_ int, entry blocks.Entry) error {
			return budget.Charge(entry.Text, len(entry.Keys)-firstStripKeyIndex)
		})
	}
	if err != nil {
		return nil, err
	}
	var overlapIndexes []int
	next.Overlaps, overlapIndexes, err = readSpecs[topology.OverlapSpec](c.overlaps, overlapKeys)
	if err != nil {
		return nil, err
	}
	part := newPart(stripKeys, overlapIndexes)
	part.TilePairs, err = listTilePairs(next.Tiles, c.overlaps)
	if err != nil {
		return nil, err
	}
	c.Next, err = topology.CompilePart(next, part, topology.Lineage{})
	if err != nil {
		return nil, InvalidFileError{err}
	}
	return c, c.compilePrevious(previous, stripKeys, overlapKeys, adjust)
}

func countPrivateStrips(file *topology.File) (stripCount int) {
	for index := range file.Tiles {
		stripCount += len(file.Tiles[index].PrivateStrips)
	}
	return stripCount
}

// readSource sets the overlaps, and returns the rest of the file.
func (c *Comparison) readSource(source topology.Source) (*topology.File, error) {
	importer := blocks.NewImporter(c.base.overlaps, func(text []byte) (blocks.Entry, error) {
		overlap, err := topology.ParseOverlap(text)
		if err == nil {
			text, err = topology.FormatEntry(&overlap)
		}
		return blocks.Entry{Text: text, Keys: listOverlapKeys(&overlap)}, err
	})
	file, err := topology.Scan(source, importer.Add)
	if err != nil {
		return nil, err
	}
	c.overlaps, err = importer.Finish()
	if err != nil {
		return nil, topology.DescribeScanError(source, err)
	}
	c.OverlapCount = c.overlaps.CountEntries()
	return file, topology.CheckCounts(len(file.Nodes), len(file.Tiles), c.OverlapCount)
}

// findTouchedKeys returns the keys of the touched strips, and those that select the overlaps of both parts.
func (c *Comparison) findTouchedKeys(previous, next *topology.File) (stripKeys, overlapKeys *blocks.KeySet, err error) {
	stripKeys, overlapKeys = new(blocks.KeySet), new(blocks.KeySet)
	touchStrips := func(keys ...blocks.Key) {
		stripKeys.Add(keys...)
		overlapKeys.Add(keys...)
	}
	unmatchedTiles := make(map[string]*topology.TileSpec, len(previous.Tiles))
	for index := range previous.Tiles {
		unmatchedTiles[previous.Tiles[index].Name] = &previous.Tiles[index]
	}
	for index := range next.Tiles {
		after := &next.Tiles[index]
		before := cmp.Or(unmatchedTiles[after.Name], new(topology.TileSpec))
		delete(unmatchedTiles, after.Name)
		if !slices.Equal(before.PrivateStrips, after.PrivateStrips) {
			touchStrips(slices.Concat(listTileKeys(before)[1:], listTileKeys(after)[1:])...)
		}
	}
	for _, removed := range unmatchedTiles {
		keys := listTileKeys(removed)
		overlapKeys.Add(keys[0])
		touchStrips(keys[1:]...)
	}
	if hasRemovedField(previous, next) {
		// A former member may have the only map of that field.
		lineage, _, err := c.base.readLineage(listLineageKeys(new(blocks.KeySet), nil))
		if err != nil {
			return nil, nil, err
		}
		for id := range lineage.Strips {
			touchStrips(makeStripKey(id))
		}
	}
	err = c.base.overlaps.VisitDifferences(c.overlaps, func(keys []blocks.Key) {
		overlapKeys.Add(keys[0])
		touchStrips(keys[firstStripKeyIndex:]...)
	})
	return stripKeys, overlapKeys, err
}

func hasRemovedField(previous, next *topology.File) bool {
	remains := make(map[string]bool, len(next.Fields))
	for _, field := range next.Fields {
		remains[field.Name] = true
	}
	return slices.ContainsFunc(previous.Fields, func(field topology.FieldSpec) bool { return !remains[field.Name] })
}

// listTilePairs decodes only the overlaps of tiles that share their key.
func listTilePairs(tiles []topology.TileSpec, overlaps blocks.List) (iter.Seq2[string, string], error) {
	names, sharedKeys := make(map[blocks.Key]string, len(tiles)), new(blocks.KeySet)
	for _, tile := range tiles {
		key := makeTileKey(tile.Name)
		if _, isTaken := names[key]; isTaken {
			sharedKeys.Add(key)
		}
		names[key] = tile.Name
	}
	specs, specIndexes, err := readSpecs[topology.OverlapSpec](overlaps, sharedKeys)
	return func(yield func(string, string) bool) {
		index := 0
		for keys := range overlaps.ListKeys() {
			tail, head := names[keys[firstTileKeyIndex]], names[keys[firstTileKeyIndex+1]]
			if position, isDecoded := slices.BinarySearch(specIndexes, index); isDecoded {
				tail, head = specs[position].Tiles[0], specs[position].Tiles[1]
			}
			if !yield(tail, head) {
				return
			}
			index++
		}
	}, err
}

func (c *Comparison) compilePrevious(file *topology.File, stripKeys, overlapKeys *blocks.KeySet, adjust LineageAdjuster) error {
	overlaps, overlapIndexes, err := readSpecs[topology.OverlapSpec](c.base.overlaps, overlapKeys)
	if err != nil {
		return err
	}
	file.Overlaps = overlaps
	c.lineageKeys = listLineageKeys(stripKeys, slices.Concat(overlaps, c.Next.File.Overlaps))
	c.lineageKeys.Add(historyKey)
	lineage, texts, err := c.base.readLineage(c.lineageKeys)
	if err == nil && lineage.Format3Names == nil {
		// The successor derives them from every strip.
		c.lineageKeys = nil
		lineage, texts, err = c.base.readLineage(nil)
	}
	if err != nil {
		return err
	}
	c.lineageTexts = texts
	adjust(&lineage)
	hasher := xxh3.New()
	if err := c.base.Write(hasher); err != nil {
		return err
	}
	part := newPart(stripKeys, overlapIndexes)
	part.Digest = hasher.Sum64()
	c.Previous, err = topology.CompilePart(file, part, lineage)
	return err
}

// BuildSuccessor returns the whole next generation. lineage is that of the part, from Previous.DeriveSuccessor.
func (c *Comparison) BuildSuccessor(lineage topology.Lineage) (*Topology, error) {
	next := &Topology{overlaps: c.overlaps}
	err := next.setOutline(c.Next.File, c.base)
	if err != nil {
		return nil, err
	}
	next.lineage, err = replaceLineage(c.base.lineage, c.lineageKeys, c.lineageTexts, lineage)
	return next, err
}

// ListAffectedTiles returns, in order, the tiles of Next that are new or have had or have a touched strip. Unless a field has
// changed, every other tile keeps its definition.
func (c *Comparison) ListAffectedTiles() (names []string) {
	isMember := map[string]bool{}
	for _, part := range []*topology.Topology{c.Previous, c.Next} {
		for name := range part.ListStripMembers() {
			isMember[name] = true
		}
	}
	for _, route := range c.Next.Routes {
		if isMember[route.Tile] || c.Previous.RoutesByTile[route.Tile] == nil {
			names = append(names, route.Tile)
		}
	}
	return names
}

// MakeReversePatch returns a delta from next, the result of BuildSuccessor, to the previous file without its lineage.
func (c *Comparison) MakeReversePatch(next *Topology) []byte {
	previous := *c.base
	previous.lineage = nil
	return previous.Stamp(next.Stamp(nil, 1), 2).AppendDelta(nil, 1)
}

// ListBlockHashes returns the argument of patch.Make. t may be nil.
func (t *Topology) ListBlockHashes() (hashes []uint64) {
	for _, block := range cmp.Or(t, new(Topology)).overlaps {
		hashes = append(hashes, block.Hash)
	}
	return hashes
}
