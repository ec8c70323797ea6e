package topology

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"reflect"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Source returns a reader of a topology file from its start. It is called again to describe an error.
type Source func() (io.Reader, error)

// NewSource returns the Source of content.
func NewSource(content []byte) Source {
	return func() (io.Reader, error) { return bytes.NewReader(content), nil }
}

// scanBufferBytes is large, because a decoder's own buffer reads a file 4 KiB at a time.
const scanBufferBytes = 256 << 10

// errUnexpectedJSON stands for a problem that describeScanError finds.
var errUnexpectedJSON = errors.New("the JSON is not that of a topology file")

// openText returns the text of source in UTF-8. Its reader fails after MaxFileBytes.
func openText(source Source) (io.Reader, error) {
	input, err := source()
	if err != nil {
		return nil, err
	}
	buffered := bufio.NewReaderSize(&sizeLimiter{input, MaxFileBytes}, scanBufferBytes)
	if start, _ := buffered.Peek(1); string(start) == "{" { // The next read returns the same error.
		return buffered, nil
	}
	return transform.NewReader(buffered, unicode.BOMOverride(transform.Nop)), nil
}

// Scan is Parse in little memory. It returns the file without its overlaps, and passes the JSON of each to visitOverlap, on one
// line. That text is only known to be well formed; see ParseOverlap.
func Scan(source Source, visitOverlap func(text []byte) error) (*File, error) {
	overlapCount := 0
	file, err := scanProperties(source, nil, func(text jsontext.Value) error {
		overlapCount++
		if err := checkCount("overlap", overlapCount, MaxOverlapCount); err != nil {
			return err
		}
		if bytes.ContainsRune(text, '\n') || bytes.Contains(text, []byte(`": `)) {
			text = text.Clone()
			if err := text.Compact(); err != nil {
				return err
			}
		}
		return visitOverlap(text)
	})
	if err != nil {
		return nil, err
	}
	return file, file.checkLimits()
}

// ScanNodes returns only the header and the nodes of a file. It reads no further than to the last of those properties.
func ScanNodes(source Source) (*File, error) {
	return scanProperties(source, []string{"format_version", "cluster_id", "generation", "nodes"}, nil)
}

// ScanOutline is ScanNodes with the fields and tiles.
func ScanOutline(source Source) (*File, error) {
	return scanProperties(source, []string{"format_version", "cluster_id", "generation", "nodes", "fields", "tiles"}, nil)
}

// scanProperties parses the properties in names, or all if that is nil.
func scanProperties(source Source, names []string, visitOverlap func(jsontext.Value) error) (*File, error) {
	input, err := openText(source)
	if err != nil {
		return nil, err
	}
	// Whatever is used is decoded again, without these options.
	decoder := jsontext.NewDecoder(input, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	outline, err := copyProperties(decoder, names, visitOverlap)
	if err != nil {
		return nil, DescribeScanError(source, err)
	}
	file, err := Parse(outline)
	if err != nil {
		return nil, DescribeScanError(source, err)
	}
	return file, nil
}

// copyProperties returns an object with the selected properties, in which the list of overlaps is empty.
func copyProperties(decoder *jsontext.Decoder, names []string, visitOverlap func(jsontext.Value) error) ([]byte, error) {
	if start, err := decoder.ReadToken(); err != nil || start.Kind() != '{' {
		return nil, cmp.Or(err, errUnexpectedJSON)
	}
	var members [][]byte
	for decoder.PeekKind() != '}' && (names == nil || len(members) < len(names)) {
		token, err := decoder.ReadToken()
		if err != nil {
			return nil, err
		}
		name, value := token.String(), jsontext.Value("[]")
		switch {
		case names != nil && !slices.Contains(names, name):
			if err := decoder.SkipValue(); err != nil {
				return nil, err
			}
			continue
		case name == "overlaps" && decoder.PeekKind() == '[':
			err = visitElements(decoder, visitOverlap)
		case names == nil && limitsByList[name] > 0 && decoder.PeekKind() == '[':
			value, err = copyLimitedList(decoder, name)
		default:
			value, err = decoder.ReadValue()
		}
		quoted, quoteErr := jsontext.AppendQuote(nil, name)
		if err != nil || quoteErr != nil {
			return nil, cmp.Or(err, quoteErr)
		}
		members = append(members, slices.Concat(quoted, []byte(":"), value))
	}
	if names == nil {
		_, endErr := decoder.ReadToken()
		if _, err := decoder.ReadToken(); endErr != nil || err != io.EOF { //nolint:errorlint // A wrapped EOF is a truncated input.
			return nil, cmp.Or(endErr, err, errUnexpectedJSON)
		}
	}
	return slices.Concat([]byte("{"), bytes.Join(members, []byte(",")), []byte("}")), nil
}

// copyLimitedList is ReadValue for the list name of limitsByList. It reads no further than to the limit.
func copyLimitedList(decoder *jsontext.Decoder, name string) (jsontext.Value, error) {
	list := jsontext.Value("[")
	err := visitLimitedElements(decoder, name, func(element jsontext.Value) error {
		list = append(append(list, element...), ',')
		return nil
	})
	return append(bytes.TrimSuffix(list, []byte(",")), ']'), err
}

func visitElements(decoder *jsontext.Decoder, visit func(jsontext.Value) error) error {
	_, err := decoder.ReadToken()
	for err == nil && decoder.PeekKind() != ']' {
		var element jsontext.Value
		element, err = decoder.ReadValue()
		if err == nil {
			err = visit(element)
		}
	}
	if err == nil {
		_, err = decoder.ReadToken()
	}
	return err
}

// ParseOverlap decodes one element of a file's overlaps as strictly as Parse. DescribeScanError locates its error.
func ParseOverlap(text []byte) (overlap OverlapSpec, err error) {
	err = json.Unmarshal(text, &overlap, json.RejectUnknownMembers(true), acceptWholeNumbers)
	if err == nil && bytes.Contains(text, []byte("null")) &&
		len(checkShape(NewSource(text), reflect.TypeFor[OverlapSpec](), func() error { return nil })) > 0 {
		err = errUnexpectedJSON
	}
	return overlap, err
}

// DescribeScanError returns the error that Parse has for source, on which a scan has failed with cause.
func DescribeScanError(source Source, cause error) error {
	if limitErr, isLimit := errors.AsType[*LimitError](cause); isLimit {
		return limitErr
	}
	input, err := openText(source)
	if err != nil {
		return err
	}
	if _, err := io.Copy(io.Discard, input); err != nil {
		return fmt.Errorf("read topology: %w", err)
	}
	text := func() (io.Reader, error) { return openText(source) }
	return &ValidationError{Problems: checkShape(text, reflect.TypeFor[File](), func() error {
		input, err := text()
		if err == nil {
			// This finds data after the document. Unlike Parse, it decodes no overlap.
			err = json.UnmarshalRead(input, new(struct{}))
		}
		return cmp.Or(err, cause)
	})}
}

// CompileSource returns the topology of the properties that scan selects. It has no strip.
func CompileSource(source Source, scan func(Source) (*File, error)) (*Topology, error) {
	file, err := scan(source)
	if err != nil {
		return nil, err
	}
	return CompilePart(file, &Part{HasStrip: func(StripID) bool { return false }}, Lineage{})
}

// CompileScanned is CompileSource for the file at path.
func CompileScanned(path string, scan func(Source) (*File, error)) (*Topology, error) {
	input, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read topology: %w", err)
	}
	defer input.Close()
	source := func() (io.Reader, error) { return io.NewSectionReader(input, 0, math.MaxInt64), nil }
	if info, err := input.Stat(); err != nil || !info.Mode().IsRegular() {
		// A pipe can be read only once.
		content, err := io.ReadAll(&sizeLimiter{input, MaxFileBytes})
		if err != nil {
			return nil, fmt.Errorf("read topology: %w", err)
		}
		source = NewSource(content)
	}
	compiled, err := CompileSource(source, scan)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return compiled, nil
}
