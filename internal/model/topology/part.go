package topology

import (
	"iter"
	"maps"
)

// Part describes a file that has only some overlaps of a larger one. Strips do not depend on each other, so its Topology
// validates and defines the selected strips exactly as the whole would, and ignores all others.
type Part struct {
	// HasStrip selects the strips. The file must have every overlap and every tile that lists one of them.
	HasStrip func(StripID) bool
	// OverlapIndexes holds each overlap's index in the whole file.
	OverlapIndexes []int
	// Digest is the File.ComputeDigest of the whole file. Only the predecessor of a generation needs it.
	Digest uint64
	// TilePairs, unless nil, yields the tiles of every overlap of the whole file, from which missing backups may be chosen.
	TilePairs iter.Seq2[string, string]
}

// CompilePart is Compile and WithLineage for a part. lineage must cover the selected strips and the file's overlaps.
func CompilePart(file *File, part *Part, lineage Lineage) (*Topology, error) {
	v := &validator{Topology: &Topology{File: file, Lineage: lineage, part: part, strips: map[StripID]*stripRecord{}}}
	v.checkEntries()
	v.checkStrips(v.reportOpenLoops)
	return v.finish()
}

// isStripIgnored reports that t is a part which does not select the strip.
func (t *Topology) isStripIgnored(id StripID) bool { return t.part != nil && !t.part.HasStrip(id) }

// describeOverlap returns the subject of a problem of the overlap at index.
func (t *Topology) describeOverlap(index int) entry {
	subject := entry{"overlap", index, t.File.Overlaps[index].Name}
	if t.part != nil {
		subject.index = t.part.OverlapIndexes[index]
	}
	return subject
}

func (t *Topology) computeDigest() uint64 {
	if t.part != nil {
		return t.part.Digest
	}
	return t.File.ComputeDigest()
}

func (t *Topology) listTilePairs() iter.Seq2[string, string] {
	if t.part != nil && t.part.TilePairs != nil {
		return t.part.TilePairs
	}
	return t.File.listTilePairs()
}

func (f *File) listTilePairs() iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for _, overlap := range f.Overlaps {
			if len(overlap.Tiles) == 2 && !yield(overlap.Tiles[0], overlap.Tiles[1]) {
				return
			}
		}
	}
}

// inheritIgnoredLineage gives the lineage of the next generation what t knows of the strips and overlaps outside its part.
func (t *Topology) inheritIgnoredLineage(next *Lineage) {
	if t.part == nil {
		return
	}
	for id, strip := range t.Lineage.Strips {
		if t.isStripIgnored(id) {
			next.Strips[id] = strip
		}
	}
	maps.Copy(next.OwnerEpochOffsets, t.Lineage.OwnerEpochOffsets)
	for _, overlap := range t.File.Overlaps {
		delete(next.OwnerEpochOffsets, NewOverlapID(overlap.Name))
	}
}

// ListStripIDs yields the hash of each strip's name.
func (t *Topology) ListStripIDs() iter.Seq[StripID] { return maps.Keys(t.strips) }

// ListStripMembers yields the name of each tile of each strip.
func (t *Topology) ListStripMembers() iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, record := range t.strips {
			for tile := range t.listNeighbours(record.name) {
				if !yield(tile) {
					return
				}
			}
		}
	}
}
