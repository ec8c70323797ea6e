package clusterstate

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/go-json-experiment/json"
	"github.com/klauspost/compress/gzip"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Document is a topology file as the cluster state holds it. The overlaps are nearly all of it, and only a node
// that needs the definition of a tile decodes them.
type Document struct {
	// Revision is the one that applied it.
	Revision, Generation, OverlapCount uint64
	// FieldVersion is the argument of topology.Topology.DefineTiles. FieldsRevision is the revision that last added a field.
	FieldVersion, FieldsRevision uint64
	// OwnerEpochOffset is 1 below the topology.LocalOverlap.OwnerEpochOffset of the overlaps that the next generation adds.
	OwnerEpochOffset uint64
	// Outline is the file without its overlaps, Overlaps a file with nothing else, and Lineage a topology.Lineage.
	// Each is a gzip stream of JSON.
	Outline, Overlaps, Lineage []byte
	// Reversals is empty unless an earlier release has applied the document. It is kept only so that every node encodes the same bytes.
	Reversals []uint64
	// MaxIssueTimes raises the ReuseTimes of Lineage, which is earlier. It holds, by the hash of its name, a bound of the issue times
	// of a tile that the document removes, or unknownIssueTime.
	MaxIssueTimes map[cell.TileID]uint64
}

// unknownIssueTime stands for the limit of the tile's range. Only a controller of cluster version 5 stores it.
const unknownIssueTime = math.MaxUint64

func compressOutput(write func(io.Writer) error) ([]byte, error) {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	err := errors.Join(write(writer), writer.Close())
	return bytes.Clone(buffer.Bytes()), err
}

func decompressData(data []byte) ([]byte, error) {
	reader, err := gzip.NewReader(bytes.NewReader(data))
	if err == nil {
		data, err = io.ReadAll(io.LimitReader(reader, topology.MaxFileBytes+1))
	}
	if err != nil {
		return nil, fmt.Errorf("decompress the stored topology: %w", err)
	}
	return data, nil
}

func decompressFile(data []byte) (*topology.File, error) {
	data, err := decompressData(data)
	if err != nil {
		return nil, err
	}
	return topology.Parse(data)
}

// DecompressLineage decodes a Document.Lineage.
func DecompressLineage(data []byte) (lineage topology.Lineage, err error) {
	if data, err = decompressData(data); err != nil {
		return lineage, err
	}
	if err := json.Unmarshal(data, &lineage); err != nil {
		return lineage, fmt.Errorf("decode the stored topology's lineage: %w", err)
	}
	return lineage, nil
}

// CompressLineage encodes a Document.Lineage.
func CompressLineage(lineage topology.Lineage) ([]byte, error) {
	return compressOutput(func(output io.Writer) error { return json.MarshalWrite(output, lineage, json.Deterministic(true)) })
}

func newDocument(compiled *topology.Topology) (*Document, error) {
	file := compiled.File
	outline := *file
	outline.Overlaps = nil
	document := &Document{Generation: file.Generation, OverlapCount: uint64(len(file.Overlaps))}
	var outlineErr, overlapsErr, lineageErr error
	document.Outline, outlineErr = compressOutput(outline.Write)
	document.Overlaps, overlapsErr = compressOutput((&topology.File{FormatVersion: file.FormatVersion, Overlaps: file.Overlaps}).Write)
	document.Lineage, lineageErr = CompressLineage(compiled.Lineage)
	return document, errors.Join(outlineErr, overlapsErr, lineageErr)
}

// compileFile returns the topology of the document's file, or of its outline, with the document's lineage.
func (d *Document) compileFile(file *topology.File) (*topology.Topology, error) {
	lineage, err := DecompressLineage(d.Lineage)
	if err != nil {
		return nil, err
	}
	for tile, reuseTime := range lineage.ReuseTimes {
		maxIssueTime := d.MaxIssueTimes[tile]
		if maxIssueTime == unknownIssueTime {
			maxIssueTime = topology.ComputeIssueTimeLimit(reuseTime)
		}
		lineage.ReuseTimes[tile] = max(reuseTime, maxIssueTime)
	}
	compiled, err := topology.Compile(file)
	if err != nil {
		return nil, err
	}
	return compiled.WithLineage(lineage)
}

// ReadFile returns the whole file.
func (d *Document) ReadFile() (*topology.File, error) {
	file, err := decompressFile(d.Outline)
	if err != nil {
		return nil, err
	}
	overlaps, err := decompressFile(d.Overlaps)
	if err != nil {
		return nil, err
	}
	file.Overlaps = overlaps.Overlaps
	return file, nil
}

// Compile returns the whole topology.
func (d *Document) Compile() (*topology.Topology, error) {
	file, err := d.ReadFile()
	if err != nil {
		return nil, err
	}
	return d.compileFile(file)
}

// ErrRemoved reports that a document lacks the node.
var ErrRemoved = errors.New("the cluster's topology no longer has this node")

// LocalizeOutline returns the argument of State.Localize.
func (d *Document) LocalizeOutline(node string) (*topology.Local, error) {
	file, err := decompressFile(d.Outline)
	if err != nil {
		return nil, err
	}
	compiled, err := d.compileFile(file)
	if err != nil {
		return nil, err
	}
	if compiled.NodesByName[node] == nil {
		return nil, fmt.Errorf("node %q, generation %d: %w", node, d.Generation, ErrRemoved)
	}
	return compiled.LocalizeOutline(node)
}

// HasContentOf reports whether both documents hold the same file.
func (d *Document) HasContentOf(other *Document) bool {
	return bytes.Equal(d.Outline, other.Outline) && bytes.Equal(d.Overlaps, other.Overlaps)
}
