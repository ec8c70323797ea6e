package topology

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Load reads and parses the topology file at path. It does not validate it.
func Load(path string) (*File, error) {
	data, err := ReadFile(path)
	if err != nil {
		return nil, err
	}
	file, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

// ReadFile returns the content of the topology file at path.
func ReadFile(path string) ([]byte, error) {
	data, err := readLimitedFile(path)
	if err != nil {
		return nil, fmt.Errorf("read topology: %w", err)
	}
	return data, nil
}

func readLimitedFile(path string) ([]byte, error) {
	input, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	info, err := input.Stat()
	if err != nil {
		return nil, err
	}
	// A pipe reports no size, so the limit is checked before and after reading.
	var data bytes.Buffer
	if info.Size() <= MaxFileBytes {
		data.Grow(int(info.Size()) + bytes.MinRead)
		_, err = data.ReadFrom(io.LimitReader(input, MaxFileBytes+1))
	}
	if max(info.Size(), int64(data.Len())) > MaxFileBytes {
		return nil, fmt.Errorf("%s is larger than the limit of %d MiB", path, MaxFileBytes>>20)
	}
	return data.Bytes(), err
}

// Parse decodes a topology file in UTF-8, or in UTF-16 with a byte order mark. Unknown and repeated
// properties, wrong types and null give a *ValidationError. Parse does not validate the content.
func Parse(data []byte) (*File, error) {
	// Decoding copies the text, so it is skipped when there can be no byte order mark.
	if !bytes.HasPrefix(data, []byte("{")) {
		var err error
		if data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data); err != nil {
			return nil, fmt.Errorf("decode text: %w", err)
		}
	}
	file := &File{}
	err := json.Unmarshal(data, file, json.RejectUnknownMembers(true), acceptWholeNumbers)
	// json.Unmarshal takes null for the zero value of any type, so only the slower shapeChecker finds one.
	if err == nil && !bytes.Contains(data, []byte("null")) {
		return file, nil
	}
	if failure := listParseErrors(data, err); len(failure.Problems) > 0 {
		return nil, failure
	}
	return file, nil
}

// listParseErrors reads the document again to list its errors, since json.Unmarshal stops at first, which may be nil.
func listParseErrors(data []byte, first error) *ValidationError {
	result := &ValidationError{Problems: checkShape(NewSource(data), reflect.TypeFor[File](), func() error { return first })}
	if file := (&File{}); len(result.Problems) <= maxProblemCount && json.Unmarshal(data, file, acceptWholeNumbers) == nil {
		result.knownProperties = file
	}
	return result
}

// checkShape compares the UTF-8 of source with target, without holding it in memory. If it finds no problem itself, it returns
// the result of findCause, unless that is nil.
func checkShape(source Source, target reflect.Type, findCause func() error) []Problem {
	input, err := source()
	if err != nil {
		return []Problem{{Location: "file", Message: err.Error()}}
	}
	checker := &shapeChecker{decoder: jsontext.NewDecoder(input)}
	if err = checker.checkValue(target, ""); err == nil && checker.problems.count == 0 {
		err = findCause()
	}
	if err != nil && !checker.problems.isTruncated() {
		checker.addSyntaxError(err)
	}
	checker.addLineNumbers(source)
	return checker.problems.listProblems()
}

// shapeChecker compares a JSON document with a Go type.
type shapeChecker struct {
	decoder  *jsontext.Decoder
	problems problemList
	// offsets holds the byte offset of each problem.
	offsets []int64
}

var errTooManyProblems = errors.New("the list of problems is full")

func (c *shapeChecker) add(offset int64, path, format string, arguments ...any) {
	if path != "" {
		path = ", " + strings.TrimPrefix(path, ".")
	}
	c.offsets = append(c.offsets, offset)
	c.problems.appendProblem(Problem{Location: path, Message: fmt.Sprintf(format, arguments...)})
}

// lineCounter is an io.Writer that counts line feeds.
type lineCounter int

func (c *lineCounter) Write(data []byte) (int, error) {
	*c += lineCounter(bytes.Count(data, []byte("\n")))
	return len(data), nil
}

// addLineNumbers reads source once, because problems come in order.
func (c *shapeChecker) addLineNumbers(source Source) {
	if c.problems.count == 0 {
		return
	}
	input, err := source()
	line, readBytes := lineCounter(1), int64(0)
	for index := range c.problems.listed {
		// An error leaves the last line that was reached.
		if offset := c.offsets[index]; err == nil && offset > readBytes {
			_, err = io.CopyN(&line, input, offset-readBytes)
			readBytes = offset
		}
		problem := &c.problems.listed[index]
		problem.Location = fmt.Sprintf("line %d%s", line, problem.Location)
	}
}

func (c *shapeChecker) addSyntaxError(err error) {
	offset := c.decoder.InputOffset()
	if syntaxError, isSyntaxError := errors.AsType[*jsontext.SyntacticError](err); isSyntaxError {
		offset, err = syntaxError.ByteOffset, syntaxError.Err
		if errors.Is(err, jsontext.ErrDuplicateName) {
			err = fmt.Errorf("property %.*q appears twice", MaxNameBytes, syntaxError.JSONPointer.LastToken())
		}
	}
	if errors.Is(err, io.EOF) {
		err = errors.New("the file is empty")
	}
	c.add(offset, "", "invalid JSON: %v", err)
}

// checkValue consumes one value. It records mismatches with target and returns only syntax errors.
func (c *shapeChecker) checkValue(target reflect.Type, path string) error {
	if target.Kind() == reflect.Pointer {
		target = target.Elem()
	}
	switch kind := c.decoder.PeekKind(); {
	case kind == '[' && target.Kind() == reflect.Slice:
		return c.checkElements(']', func(index int) error {
			return c.checkValue(target.Elem(), fmt.Sprintf("%s[%d]", path, index))
		})
	case kind == '{' && (target.Kind() == reflect.Struct || target.Kind() == reflect.Map):
		return c.checkElements('}', func(int) error { return c.checkProperty(target, path) })
	}
	value, err := c.decoder.ReadValue()
	if err == nil && (value.Kind() == 'n' || json.Unmarshal(value, reflect.New(target).Interface(), acceptWholeNumbers) != nil) {
		c.add(c.decoder.InputOffset()-int64(len(value)), path, "value is %.40s, expected %s",
			bytes.Join(bytes.Fields(value[:min(len(value), maxQuotedBytes)]), []byte(" ")), jsonTypeNames[target.Kind()])
	}
	return err
}

// maxQuotedBytes is the part of a value from which a message takes its first characters.
const maxQuotedBytes = 4 << 10

const integerSyntax = " with no quotes"

var jsonTypeNames = map[reflect.Kind]string{
	reflect.Struct: "an object", reflect.Map: "an object", reflect.Slice: "an array",
	reflect.String: "a string", reflect.Bool: "true or false", reflect.Float64: "a finite number",
	reflect.Int: "an integer" + integerSyntax, reflect.Int64: "a 64-bit integer" + integerSyntax,
	reflect.Uint64: "a positive 64-bit integer" + integerSyntax,
}

func (c *shapeChecker) checkElements(end jsontext.Kind, checkElement func(index int) error) error {
	_, err := c.decoder.ReadToken()
	for index := 0; err == nil && c.decoder.PeekKind() != end; index++ {
		if err = checkElement(index); c.problems.isTruncated() {
			return errTooManyProblems
		}
	}
	if err == nil {
		_, err = c.decoder.ReadToken()
	}
	return err
}

func (c *shapeChecker) checkProperty(object reflect.Type, path string) error {
	token, err := c.decoder.ReadToken()
	if err != nil {
		return err
	}
	name := token.String()
	if object.Kind() == reflect.Map {
		return c.checkValue(object.Elem(), fmt.Sprintf("%s[%.*q]", path, MaxNameBytes, name))
	}
	for field := range object.Fields() {
		if getPropertyName(field) == name {
			return c.checkValue(field.Type, path+"."+name)
		}
	}
	var expected []string
	for field := range object.Fields() {
		expected = append(expected, getPropertyName(field))
	}
	c.add(c.decoder.InputOffset(), path, "unknown property %.*q, expected one of %s", MaxNameBytes, name, strings.Join(expected, ", "))
	return c.decoder.SkipValue()
}

func getPropertyName(field reflect.StructField) string {
	name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
	return name
}
