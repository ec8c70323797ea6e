package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"
)

const (
	checksumBlockBytes = 64 << 10
	// A replay decodes at least one row group of each table that it opens.
	maxGroupRowCount = 16 << 10
	// writeRowCount rows are converted to columns at a time.
	writeRowCount = 512
)

var tableCodec = &zstd.Codec{Level: zstd.SpeedFastest}

// tableChecksums holds the CRC-32C of each block of a file. It is an io.Writer.
type tableChecksums struct {
	Size   int64
	Blocks []uint32
}

func (c *tableChecksums) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		offset := int(c.Size % checksumBlockBytes)
		if offset == 0 {
			c.Blocks = append(c.Blocks, 0)
		}
		length, last := min(len(rest), checksumBlockBytes-offset), &c.Blocks[len(c.Blocks)-1]
		*last = crc32.Update(*last, checksumTable, rest[:length])
		c.Size += int64(length)
		rest = rest[length:]
	}
	return len(data), nil
}

// tableWriter collects rows for a file. The caller appends to rows, and calls flushIfFull.
type tableWriter[Row any] struct {
	rows   []Row
	writer *parquet.GenericWriter[Row]
}

func (w *tableWriter[Row]) flushIfFull() error {
	if len(w.rows) < writeRowCount {
		return nil
	}
	return w.flush()
}

func (w *tableWriter[Row]) flush() error {
	_, err := w.writer.Write(w.rows)
	w.rows = w.rows[:0]
	return err
}

// writeTable durably replaces the file at path with the rows that addRows adds, which must be sorted by their first column.
func writeTable[Row any](path string, addRows func(*tableWriter[Row]) error) (*tableChecksums, error) {
	checksums := new(tableChecksums)
	err := replaceFile(path, func(output io.Writer) error {
		w := &tableWriter[Row]{writer: parquet.NewGenericWriter[Row](io.MultiWriter(output, checksums),
			parquet.Compression(tableCodec), parquet.MaxRowsPerRowGroup(maxGroupRowCount), parquet.SkipPageBounds("text_value"),
			parquet.DefaultEncodingFor(parquet.ByteArray, &parquet.Plain), parquet.DataPageVersion(1),
		)}
		if err := addRows(w); err != nil {
			return err
		}
		if err := w.flush(); err != nil {
			return err
		}
		return w.writer.Close()
	})
	return checksums, err
}

// verifiedFile is an io.ReaderAt that checks each block once.
type verifiedFile struct {
	file      *os.File
	checksums *tableChecksums
	blocks    map[int64][]byte
}

func (f *verifiedFile) ReadAt(buffer []byte, offset int64) (count int, _ error) {
	for count < len(buffer) {
		if offset >= f.checksums.Size {
			return count, io.EOF
		}
		block, err := f.readBlock(offset / checksumBlockBytes)
		if err != nil {
			return count, err
		}
		length := copy(buffer[count:], block[offset%checksumBlockBytes:])
		count += length
		offset += int64(length)
	}
	return count, nil
}

func (f *verifiedFile) readBlock(index int64) ([]byte, error) {
	if block := f.blocks[index]; block != nil {
		return block, nil
	}
	offset := index * checksumBlockBytes
	block := make([]byte, min(checksumBlockBytes, f.checksums.Size-offset))
	count, err := f.file.ReadAt(block, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if count < len(block) || crc32.Checksum(block, checksumTable) != f.checksums.Blocks[index] {
		return nil, fmt.Errorf("%s %w in the block at byte %d", f.file.Name(), ErrDamaged, offset)
	}
	f.blocks[index] = block
	return block, nil
}

// table is an open Parquet file.
type table struct {
	*parquet.File
	io.Closer
}

func (d directory) openTable(name string, number uint64) (*table, error) {
	described, err := d.readDescriptor(number, nil)
	if err != nil {
		return nil, err
	}
	file, err := os.Open(d.getSegmentPath(name, number))
	if err != nil {
		return nil, err
	}
	checksums := described.Tables[name]
	input := &verifiedFile{file: file, checksums: checksums, blocks: map[int64][]byte{}}
	opened, err := parquet.OpenFile(input, checksums.Size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &table{opened, file}, nil
}

func getColumn(group parquet.RowGroup, name string) *parquet.FileColumnChunk {
	leaf, _ := group.Schema().Lookup(name)
	return group.ColumnChunks()[leaf.ColumnIndex].(*parquet.FileColumnChunk)
}

// mayHaveName reports whether name is within the bounds of the group's first column.
func mayHaveName(group parquet.RowGroup, name string) bool {
	lowest, highest, hasBounds := group.ColumnChunks()[0].(*parquet.FileColumnChunk).Bounds()
	return !hasBounds || string(lowest.ByteArray()) <= name && name <= string(highest.ByteArray())
}

// rowSpan holds the rows of a group from start to end - 1.
type rowSpan struct{ start, end int64 }

// narrowSpan returns the least part of span that has each of its rows whose value in column matches.
func narrowSpan(span rowSpan, column parquet.ColumnChunk, matches func(parquet.Value) bool) (narrowed rowSpan, _ error) {
	reader := parquet.NewColumnChunkValueReader(column)
	defer reader.Close()
	values := make([]parquet.Value, writeRowCount)
	for row := int64(0); row < span.end && span.start < span.end; {
		count, err := reader.ReadValues(values)
		if err != nil && (count == 0 || !errors.Is(err, io.EOF)) {
			return rowSpan{}, err
		}
		for _, value := range values[:count] {
			if row >= span.start && row < span.end && matches(value) {
				if narrowed.end == 0 {
					narrowed.start = row
				}
				narrowed.end = row + 1
			}
			row++
		}
	}
	return narrowed, nil
}

// readRows returns at least the rows of group that have name in the first column, and a value that matches in another.
// It returns no row with another name.
func readRows[Row any](group parquet.RowGroup, name, column string, matches func(parquet.Value) bool) ([]Row, error) {
	if !mayHaveName(group, name) {
		return nil, nil
	}
	hasName := func(value parquet.Value) bool { return string(value.ByteArray()) == name }
	span, err := narrowSpan(rowSpan{0, group.NumRows()}, group.ColumnChunks()[0], hasName)
	if err == nil {
		span, err = narrowSpan(span, getColumn(group, column), matches)
	}
	if err != nil || span.start == span.end {
		return nil, err
	}
	reader := parquet.NewGenericRowGroupReader[Row](group)
	defer reader.Close()
	if err := reader.SeekToRow(span.start); err != nil {
		return nil, err
	}
	rows := make([]Row, span.end-span.start)
	for rest := rows; len(rest) > 0; {
		count, err := reader.Read(rest[:min(len(rest), writeRowCount)])
		if err != nil && (count == 0 || !errors.Is(err, io.EOF)) {
			return nil, err
		}
		rest = rest[count:]
	}
	return rows, nil
}
