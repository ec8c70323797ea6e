package gtfs

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxTableBytes refuses an archive that expands without bound. The stop times of a whole country fit.
const maxTableBytes = 4 << 30

// optionalTable is the only file that may be missing or empty.
const optionalTable = "shapes.txt"

// findTables returns the paths of a feed's files by lower-case base name. Archives often wrap the
// files in a directory, so it descends while there is no stops.txt and exactly one subdirectory.
func findTables(files fs.FS) (map[string]string, error) {
	const maxDepth = 4
	directory := "."
	for range maxDepth {
		entries, err := fs.ReadDir(files, directory)
		if err != nil {
			return nil, err
		}
		tables := map[string]string{}
		var subdirectories []string
		for _, entry := range entries {
			if name := entry.Name(); !entry.IsDir() {
				tables[strings.ToLower(name)] = path.Join(directory, name)
			} else if name != "__MACOSX" && !strings.HasPrefix(name, ".") {
				subdirectories = append(subdirectories, name)
			}
		}
		if tables["stops.txt"] != "" {
			return tables, nil
		}
		if len(subdirectories) != 1 {
			break
		}
		directory = path.Join(directory, subdirectories[0])
	}
	return nil, errors.New("stops.txt is missing, expected a directory or zip archive with one GTFS feed")
}

// row is one record of a table.
type row struct {
	columns map[string]int
	values  []string
	// err is the first error in a value that was read as a number.
	err error
}

// get returns the value in column without surrounding spaces, or "" if there is none.
func (r *row) get(column string) string {
	if index, exists := r.columns[column]; exists && index < len(r.values) {
		return strings.TrimSpace(r.values[index])
	}
	return ""
}

// getInteger also accepts "1.0" and "1E+00", which data frames and spreadsheets write.
func (r *row) getInteger(column string) int {
	value, err := strconv.ParseFloat(r.get(column), 64)
	if (err != nil || value != math.Trunc(value) || math.Abs(value) > 1<<53) && r.err == nil {
		r.err = fmt.Errorf("%s is %.40q, expected an integer", column, r.get(column))
	}
	return int(value)
}

func (r *row) getDegrees(column string, limit float64) float64 {
	value, err := strconv.ParseFloat(r.get(column), 64)
	if (err != nil || !(math.Abs(value) <= limit)) && r.err == nil {
		r.err = fmt.Errorf("%s is %.40q, expected decimal degrees from -%g to %g", column, r.get(column), limit, limit)
	}
	return value
}

func (r *row) getPoint(prefix string) point {
	return point{r.getDegrees(prefix+"_lon", 180), r.getDegrees(prefix+"_lat", 90)}
}

// getMeasure returns shape_dist_traveled, or NaN if it is empty.
func (r *row) getMeasure() float64 {
	text := r.get("shape_dist_traveled")
	if text == "" {
		return math.NaN()
	}
	value, err := strconv.ParseFloat(text, 64)
	if (err != nil || math.IsInf(value, 0)) && r.err == nil {
		r.err = fmt.Errorf("shape_dist_traveled is %.40q, expected a number", text)
	}
	return value
}

// recordReader reads CSV, and also accepts quotes inside an unquoted value. It sets csv.Reader.LazyQuotes
// only for such a line, because with that option an unclosed quote silently consumes the following rows.
type recordReader struct {
	strict *csv.Reader
	// unparsed holds the input from offset, the start of the next record.
	unparsed bytes.Buffer
	offset   int64
}

func newCSVReader(input io.Reader, hasLazyQuotes bool) *csv.Reader {
	reader := csv.NewReader(input)
	reader.FieldsPerRecord, reader.TrimLeadingSpace, reader.ReuseRecord, reader.LazyQuotes = -1, true, true, hasLazyQuotes
	return reader
}

func newRecordReader(input io.Reader) *recordReader {
	r := &recordReader{}
	r.strict = newCSVReader(io.TeeReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), &r.unparsed), false)
	return r
}

func (r *recordReader) readRecord() (values []string, line int, err error) {
	values, err = r.strict.Read()
	text := r.unparsed.Next(int(r.strict.InputOffset() - r.offset))
	r.offset = r.strict.InputOffset()
	if err == nil {
		line, _ = r.strict.FieldPos(0)
		return values, line, nil
	}
	if parseError, isParseError := errors.AsType[*csv.ParseError](err); isParseError && errors.Is(err, csv.ErrBareQuote) {
		// A value with an unclosed quote includes the line's end.
		lazyValues, lazyErr := newCSVReader(strings.NewReader(string(text)+"\n"), true).Read()
		if lazyErr == nil && !strings.HasSuffix(lazyValues[len(lazyValues)-1], "\n") {
			return lazyValues, parseError.StartLine, nil
		}
	}
	return nil, 0, err
}

// readTable calls handleRow for each row of the named file that is not empty.
func (f *feed) readTable(name string, requiredColumns []string, handleRow func(*row) error) error {
	if f.tables[name] == "" {
		if name == optionalTable {
			return nil
		}
		return fmt.Errorf("%s is missing", name)
	}
	input, err := f.files.Open(f.tables[name])
	if err != nil {
		return err
	}
	defer input.Close()
	// A zip reader fails on data beyond the size that the archive declares.
	if info, err := input.Stat(); err == nil && info.Size() > maxTableBytes {
		return fmt.Errorf("%s has %d bytes, expected at most %d GiB", name, info.Size(), maxTableBytes>>30)
	}
	reader := newRecordReader(input)
	var current row
	var columnCount, line int
	for {
		if current.values, line, err = reader.readRecord(); errors.Is(err, io.EOF) {
			if current.columns == nil && name != optionalTable {
				return fmt.Errorf("%s is empty", name)
			}
			return nil
		} else if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		switch {
		case !hasValue(current.values):
		case current.columns == nil:
			columnCount = len(current.values)
			current.columns, err = indexColumns(current.values, requiredColumns)
		case hasValue(current.values[min(columnCount, len(current.values)):]):
			err = fmt.Errorf("the row has %d values, expected %d; a value that contains a comma needs quotes", len(current.values), columnCount)
		default:
			err = handleRow(&current)
		}
		if err = cmp.Or(current.err, err); err != nil {
			return fmt.Errorf("%s, line %d: %w", name, line, err)
		}
	}
}

func hasValue(values []string) bool {
	return slices.ContainsFunc(values, func(value string) bool { return strings.TrimSpace(value) != "" })
}

func indexColumns(header, requiredColumns []string) (map[string]int, error) {
	columns := map[string]int{}
	for index, name := range header {
		name = strings.ToLower(strings.TrimSpace(name))
		if strings.Contains(name, "\r") {
			return nil, errors.New("lines end with CR alone, expected LF or CRLF")
		}
		if _, exists := columns[name]; exists && name != "" {
			return nil, fmt.Errorf("column %.40q appears twice", name)
		}
		columns[name] = index
	}
	for _, name := range requiredColumns {
		if _, exists := columns[name]; !exists {
			return nil, fmt.Errorf("the header %.200q has no column %q, expected comma-separated column names on the first line", strings.Join(header, ","), name)
		}
	}
	return columns, nil
}
