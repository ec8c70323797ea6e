package wire

import (
	"encoding/binary"
	"errors"
)

// In the layouts of this package, a number is a width in bytes of a little-endian integer, "v" is an
// unsigned varint, and "bytes" is a "v" length followed by that many bytes.

// ErrMalformed reports input that does not follow its layout.
var ErrMalformed = errors.New("malformed encoding")

func appendFixed[T ~uint64](buffer []byte, value T) []byte {
	return binary.LittleEndian.AppendUint64(buffer, uint64(value))
}

func appendVarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// AppendBytes appends data with its length.
func AppendBytes[T ~string | ~[]byte](buffer []byte, data T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}

// appendFlags appends one byte whose lowest bit is the first flag.
func appendFlags(buffer []byte, flags ...bool) []byte {
	var packed byte
	for index, isSet := range flags {
		if isSet {
			packed |= 1 << index
		}
	}
	return append(buffer, packed)
}

// decoder reads fields in order. After a malformed field, every read returns zero and err is set.
// The slices that it returns alias the input.
type decoder struct {
	input []byte
	err   error
}

func (d *decoder) fail() { d.input, d.err = nil, ErrMalformed }

func (d *decoder) hasMore() bool { return len(d.input) > 0 }

func (d *decoder) readSlice(size uint64) []byte {
	if size > uint64(len(d.input)) {
		d.fail()
		return nil
	}
	slice := d.input[:size:size]
	d.input = d.input[size:]
	return slice
}

func (d *decoder) readByte() byte {
	if slice := d.readSlice(1); len(slice) == 1 {
		return slice[0]
	}
	return 0
}

func (d *decoder) readFixed32() uint32 {
	if slice := d.readSlice(4); len(slice) == 4 {
		return binary.LittleEndian.Uint32(slice)
	}
	return 0
}

func (d *decoder) readFixed() uint64 {
	if slice := d.readSlice(8); len(slice) == 8 {
		return binary.LittleEndian.Uint64(slice)
	}
	return 0
}

func (d *decoder) readVarint() uint64 {
	value, size := binary.Uvarint(d.input)
	if size <= 0 {
		d.fail()
		return 0
	}
	d.input = d.input[size:]
	return value
}

// readOptionalVarint reads a last field that earlier releases do not write, and returns 0 without it.
func (d *decoder) readOptionalVarint() uint64 {
	if len(d.input) == 0 {
		return 0
	}
	return d.readVarint()
}

// readCount reads the length of a list whose elements take at least elementSize bytes each.
func (d *decoder) readCount(elementSize int) int {
	count := d.readVarint()
	if count > uint64(len(d.input)/elementSize) {
		d.fail()
		return 0
	}
	return int(count)
}

func (d *decoder) readBytes() []byte { return d.readSlice(d.readVarint()) }

func (d *decoder) readRest() []byte { return d.readSlice(uint64(len(d.input))) }

func (d *decoder) readFlags(flags ...*bool) {
	packed := d.readByte()
	for index, flag := range flags {
		*flag = packed>>index&1 == 1
	}
}

// SplitFrame returns the first length-prefixed frame of input and what follows it. Datagrams, disk
// blocks and logs are all sequences of frames.
func SplitFrame(input []byte) (frame, rest []byte, err error) {
	d := decoder{input: input}
	frame = d.readBytes()
	return frame, d.input, d.err
}

// VisitFrames calls visit for each frame of input, and stops at the first error.
func VisitFrames(input []byte, visit func(frame []byte) error) error {
	for len(input) > 0 {
		frame, rest, err := SplitFrame(input)
		if err == nil {
			err = visit(frame)
		}
		if err != nil {
			return err
		}
		input = rest
	}
	return nil
}
