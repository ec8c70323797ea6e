package clusterstate

// Until the finalization, a document has the gzip streams that the previous release reads.

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json"
	"github.com/klauspost/compress/gzip"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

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

func (d *Document) setStreams(file *topology.File, lineage topology.Lineage) error {
	outline := *file
	outline.Overlaps = nil
	var outlineErr, overlapsErr, lineageErr error
	d.Outline, outlineErr = compressOutput(outline.Write)
	d.Overlaps, overlapsErr = compressOutput((&topology.File{FormatVersion: file.FormatVersion, Overlaps: file.Overlaps}).Write)
	d.Lineage, lineageErr = CompressLineage(lineage)
	return errors.Join(outlineErr, overlapsErr, lineageErr)
}

// convertToStreams replaces Indexed. The previous release takes a strip that the lineage does not list for removed.
func (d *Document) convertToStreams() error {
	compiled, err := d.Compile()
	if err != nil {
		return err
	}
	lineage := compiled.Lineage
	lineage.Strips = map[topology.StripID]topology.StripLineage{}
	for id := range compiled.ListStripIDs() {
		lineage.Strips[id] = compiled.Lineage.Strips[id]
	}
	d.Indexed = nil
	return d.setStreams(compiled.File, lineage)
}

func (d *Document) readStreamedFile() (*topology.File, error) {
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
