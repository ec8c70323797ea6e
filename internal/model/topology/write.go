package topology

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/zeebo/xxh3"
)

// Write prints the file as JSON with one node, field, tile or overlap on each line, so that line
// tools and version control work on it.
func (f *File) Write(output io.Writer) error { return f.writeDocument(output, false, f.listEntries()) }

// WriteWithBase also prints BaseGeneration and BaseDigest, for a file that an operator will apply.
func (f *File) WriteWithBase(output io.Writer) error {
	return f.writeDocument(output, true, f.listEntries())
}

// EntryTexts passes write the FormatEntry of each entry of one list.
type EntryTexts func(write func(text []byte)) error

// WriteWithEntries is Write with other nodes, fields, tiles and overlaps.
func (f *File) WriteWithEntries(output io.Writer, lists [4]EntryTexts) error {
	return f.writeDocument(output, false, lists)
}

// FormatEntry returns the line of a node, a field, a tile or an overlap in the output of Write.
func FormatEntry(spec any) ([]byte, error) { return json.Marshal(spec, json.Deterministic(true)) }

func (f *File) listEntries() [4]EntryTexts {
	return [...]EntryTexts{formatEntries(f.Nodes), formatEntries(f.Fields), formatEntries(f.Tiles), formatEntries(f.Overlaps)}
}

func formatEntries[Spec any](specs []Spec) EntryTexts {
	return func(write func([]byte)) error {
		for index := range specs {
			text, err := FormatEntry(&specs[index])
			if err != nil {
				return err
			}
			write(text)
		}
		return nil
	}
}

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

func (f *File) writeDocument(output io.Writer, includesBase bool, lists [4]EntryTexts) error {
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
	writer.writeList("nodes", lists[0], ",\n")
	writer.writeList("fields", lists[1], ",\n")
	writer.writeList("tiles", lists[2], ",\n")
	writer.writeList("overlaps", lists[3], "\n}\n")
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

func (w *documentWriter) writeList(name string, entries EntryTexts, suffix string) {
	w.writeText(`  "` + name + `": [`)
	separator := "\n    "
	err := entries(func(text []byte) {
		w.writeText(separator)
		if w.err == nil {
			_, w.err = w.output.Write(text)
		}
		separator = ",\n    "
	})
	w.err = cmp.Or(w.err, err)
	w.writeText("\n  ]" + suffix)
}
