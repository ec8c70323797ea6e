package topology

import (
	"bufio"
	"fmt"
	"io"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/zeebo/xxh3"
)

// Write prints the file as JSON with one node, field, tile or overlap on each line, so that line
// tools and version control work on it.
func (f *File) Write(output io.Writer) error { return f.writeDocument(output, false) }

// WriteWithBase also prints BaseGeneration and BaseDigest, for a file that an operator will apply.
func (f *File) WriteWithBase(output io.Writer) error { return f.writeDocument(output, true) }

// InsertBase returns content, which is the output of Write for generation, as a file that has itself as its base.
func InsertBase(content []byte, generation uint64) string {
	line := fmt.Sprintf("\n  \"generation\": %d,", generation)
	base := fmt.Sprintf("\n  \"base_generation\": %d,\n  \"base_digest\": %q,", generation, formatDigest(xxh3.Hash(content)))
	return strings.Replace(string(content), line, line+base, 1)
}

// SetBase states that f is an edit of base.
func (f *File) SetBase(base *File) {
	f.BaseGeneration, f.BaseDigest = base.Generation, formatDigest(base.ComputeDigest())
}

func formatDigest(digest uint64) string { return fmt.Sprintf("%016x", digest) }

func (f *File) writeDocument(output io.Writer, includesBase bool) error {
	writer := &documentWriter{output: bufio.NewWriter(output)}
	writer.writeText("{\n")
	if f.Schema != "" {
		writer.writeProperty("$schema", f.Schema)
	}
	writer.writeProperty("format_version", f.FormatVersion)
	writer.writeProperty("cluster_id", f.ClusterID)
	writer.writeProperty("generation", f.Generation)
	if includesBase && f.BaseGeneration != 0 {
		writer.writeProperty("base_generation", f.BaseGeneration)
	}
	if includesBase && f.BaseDigest != "" {
		writer.writeProperty("base_digest", f.BaseDigest)
	}
	writeList(writer, "nodes", f.Nodes, ",\n")
	writeList(writer, "fields", f.Fields, ",\n")
	writeList(writer, "tiles", f.Tiles, ",\n")
	writeList(writer, "overlaps", f.Overlaps, "\n}\n")
	if writer.err == nil {
		writer.err = writer.output.Flush()
	}
	if writer.err != nil {
		return fmt.Errorf("write topology: %w", writer.err)
	}
	return nil
}

// ComputeDigest returns a hash of the content, which does not depend on the file's formatting.
func (f *File) ComputeDigest() uint64 {
	hasher := xxh3.New()
	_ = f.Write(hasher) // A hasher never fails, and a file that has been parsed can be encoded.
	return hasher.Sum64()
}

// documentWriter keeps the first error and writes nothing after it.
type documentWriter struct {
	output *bufio.Writer
	err    error
}

func (w *documentWriter) writeText(text string) {
	if w.err == nil {
		_, w.err = w.output.WriteString(text)
	}
}

func (w *documentWriter) writeValue(value any) {
	if w.err == nil {
		var encoded []byte
		encoded, w.err = json.Marshal(value, json.Deterministic(true))
		w.writeText(string(encoded))
	}
}

func (w *documentWriter) writeProperty(name string, value any) {
	w.writeText(`  "` + name + `": `)
	w.writeValue(value)
	w.writeText(",\n")
}

func writeList[Entry any](writer *documentWriter, name string, entries []Entry, suffix string) {
	writer.writeText(`  "` + name + `": [`)
	for index := range entries {
		if index > 0 {
			writer.writeText(",")
		}
		writer.writeText("\n    ")
		writer.writeValue(&entries[index])
	}
	writer.writeText("\n  ]" + suffix)
}
