package clusterstate

import (
	"bytes"
	"fmt"
	"io"
	"math"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/indexed"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Document is a topology file as the cluster state holds it.
type Document struct {
	// Revision is the one that applied it.
	Revision, Generation, OverlapCount uint64
	// FieldVersion is the argument of topology.Topology.DefineTiles. FieldsRevision is the revision that last added a field.
	FieldVersion, FieldsRevision uint64
	// OwnerEpochOffset is 1 below the topology.LocalOverlap.OwnerEpochOffset of the overlaps that the next generation adds.
	OwnerEpochOffset uint64
	// Indexed is the file with its lineage. It is nil if the document was applied without version.IndexedTopology.
	Indexed *indexed.Topology
	// Removals lists every tile that was removed after RemovalsSince. Both are set only with Indexed.
	Removals      []TileRemoval
	RemovalsSince uint64
	// Without Indexed, Outline is the file without its overlaps, Overlaps a file with nothing else, and Lineage a topology.Lineage.
	// Each is a gzip stream of JSON, and can only be decoded whole.
	Outline, Overlaps, Lineage []byte
	// Reversals is empty unless an earlier release has applied the document. It is kept only so that every node encodes the same bytes.
	Reversals []uint64
	// MaxIssueTimes raises the ReuseTimes of Lineage, which is earlier. It holds, by the hash of its name, a bound of the issue times
	// of a tile that the document removes, or unknownIssueTime.
	MaxIssueTimes map[cell.TileID]uint64
}

// unknownIssueTime stands for the limit of the tile's range. Only a controller of cluster version 5 stores it.
const unknownIssueTime = math.MaxUint64

// adjustLineage applies MaxIssueTimes.
func (d *Document) adjustLineage(lineage *topology.Lineage) {
	for tile, reuseTime := range lineage.ReuseTimes {
		maxIssueTime := d.MaxIssueTimes[tile]
		if maxIssueTime == unknownIssueTime {
			maxIssueTime = topology.ComputeIssueTimeLimit(reuseTime)
		}
		lineage.ReuseTimes[tile] = max(reuseTime, maxIssueTime)
	}
}

// newDocument returns the document of a whole topology, without its revisions.
func newDocument(compiled *topology.Topology, isIndexed bool) (document *Document, err error) {
	document = &Document{Generation: compiled.File.Generation, OverlapCount: uint64(len(compiled.File.Overlaps))}
	if !isIndexed {
		return document, document.setStreams(compiled.File, compiled.Lineage)
	}
	document.Indexed, err = indexed.New(compiled)
	return document, err
}

// ReadFile returns the whole file.
func (d *Document) ReadFile() (*topology.File, error) {
	if d.Indexed == nil {
		return d.readStreamedFile()
	}
	return d.Indexed.ReadFile()
}

// WriteFile has the output of File.Write.
func (d *Document) WriteFile(output io.Writer) error {
	if d.Indexed != nil {
		return d.Indexed.Write(output)
	}
	file, err := d.readStreamedFile()
	if err != nil {
		return err
	}
	return file.Write(output)
}

func (d *Document) readLineage() (topology.Lineage, error) {
	if d.Indexed == nil {
		return DecompressLineage(d.Lineage)
	}
	return d.Indexed.ReadLineage()
}

// Compile returns the whole topology, which takes about 1.3 kB and 10 µs for each overlap.
func (d *Document) Compile() (*topology.Topology, error) {
	file, err := d.ReadFile()
	if err != nil {
		return nil, err
	}
	return d.compileFile(file)
}

// compileFile returns the topology of the document's file, or of its outline, with the document's lineage.
func (d *Document) compileFile(file *topology.File) (*topology.Topology, error) {
	lineage, err := d.readLineage()
	if err != nil {
		return nil, err
	}
	d.adjustLineage(&lineage)
	compiled, err := topology.Compile(file)
	if err != nil {
		return nil, err
	}
	return compiled.WithLineage(lineage)
}

// DefineTiles returns the definitions of the tiles with names, in no particular order.
func (d *Document) DefineTiles(names []string) ([]*topology.LocalTile, error) {
	if len(names) == 0 {
		return nil, nil
	}
	compiled, err := d.compileTiles(names)
	if err != nil {
		return nil, err
	}
	return compiled.DefineNamedTiles(names, d.FieldVersion), nil
}

// compileTiles returns a topology that has at least the whole definitions of the tiles with names.
func (d *Document) compileTiles(names []string) (compiled *topology.Topology, err error) {
	if d.Indexed == nil {
		compiled, err = d.Compile()
	} else {
		compiled, err = d.Indexed.CompileTiles(names, d.adjustLineage)
	}
	if err != nil {
		return nil, fmt.Errorf("compile generation %d of the stored topology: %w", d.Generation, err)
	}
	return compiled, nil
}

// Compare reads the file of source as the document's successor.
func (d *Document) Compare(source topology.Source) (*indexed.Comparison, error) {
	return d.CompareWithinBudget(source, nil)
}

// CompareWithinBudget is Compare, but fails before it exceeds budget.
func (d *Document) CompareWithinBudget(source topology.Source, budget *topology.MemoryBudget) (*indexed.Comparison, error) {
	if d.Indexed != nil {
		return d.Indexed.Compare(source, d.adjustLineage, budget)
	}
	compiled, err := d.Compile()
	if err != nil {
		return nil, err
	}
	converted, err := indexed.New(compiled)
	if err != nil {
		return nil, err
	}
	return converted.Compare(source, func(*topology.Lineage) {}, budget)
}

// HasContentOf reports whether both documents hold the same file in the same form.
func (d *Document) HasContentOf(other *Document) bool {
	if d.Indexed != nil && other.Indexed != nil {
		return d.Indexed.HasContentOf(other.Indexed)
	}
	return bytes.Equal(d.Outline, other.Outline) && bytes.Equal(d.Overlaps, other.Overlaps)
}

// WriteEarlierFile is WriteFile for an earlier generation. patches holds the Change.ReversePatch of the document's generation,
// and then those of the ones before it.
func (d *Document) WriteEarlierFile(output io.Writer, patches ...[]byte) error {
	if len(patches) == 0 {
		return d.WriteFile(output)
	}
	earlier := d.Indexed
	for _, patch := range patches {
		decoder := codec.Decoder{Input: patch}
		earlier = indexed.ReadDelta(&decoder, earlier)
		if decoder.Err != nil {
			return fmt.Errorf("apply a reverse patch to generation %d: %w", d.Generation, decoder.Err)
		}
	}
	return earlier.Write(output)
}
