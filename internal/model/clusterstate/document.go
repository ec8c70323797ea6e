package clusterstate

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/gzip"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Document is a topology file as the cluster state holds it. The overlaps are nearly all of it, and only a node
// that needs the definition of a tile decodes them.
type Document struct {
	// Revision is the one that applied it.
	Revision, Generation, OverlapCount uint64
	// FieldVersion is the argument of topology.Topology.DefineTiles. topology.Local documents the next three.
	FieldVersion, FieldsRevision uint64
	HasRemovals                  bool
	JoinRevisions                map[topology.Membership]uint64
	// Outline is the file without its overlaps, and Overlaps a file with nothing else. Both are gzip streams.
	Outline, Overlaps []byte
}

func compressFile(file *topology.File) ([]byte, error) {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	err := errors.Join(file.Write(writer), writer.Close())
	return bytes.Clone(buffer.Bytes()), err
}

func decompressFile(data []byte) (*topology.File, error) {
	reader, err := gzip.NewReader(bytes.NewReader(data))
	if err == nil {
		data, err = io.ReadAll(io.LimitReader(reader, topology.MaxFileBytes+1))
	}
	if err != nil {
		return nil, fmt.Errorf("decompress the stored topology: %w", err)
	}
	return topology.Parse(data)
}

func newDocument(file *topology.File) (*Document, error) {
	outline := *file
	outline.Overlaps = nil
	document := &Document{Generation: file.Generation, OverlapCount: uint64(len(file.Overlaps)), JoinRevisions: map[topology.Membership]uint64{}}
	var outlineErr, overlapsErr error
	document.Outline, outlineErr = compressFile(&outline)
	document.Overlaps, overlapsErr = compressFile(&topology.File{FormatVersion: file.FormatVersion, Overlaps: file.Overlaps})
	return document, errors.Join(outlineErr, overlapsErr)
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
	return topology.Compile(file)
}

// ErrRemoved reports that a document lacks the node.
var ErrRemoved = errors.New("the cluster's topology no longer has this node")

// LocalizeOutline returns the argument of State.Localize.
func (d *Document) LocalizeOutline(node string) (*topology.Local, error) {
	file, err := decompressFile(d.Outline)
	if err != nil {
		return nil, err
	}
	compiled, err := topology.Compile(file)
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
