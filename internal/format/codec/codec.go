// Package codec holds the primitives of the disk formats and the peer messages. In their layouts, a
// number is the width in bytes of a little-endian integer, "v" is an unsigned varint, and "bytes" is a
// "v" length followed by that many bytes.
package codec

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports input that does not follow its layout.
var ErrMalformed = errors.New("malformed encoding")

// AppendFixed appends 8 bytes.
func AppendFixed[T ~uint64](buffer []byte, value T) []byte {
	return binary.LittleEndian.AppendUint64(buffer, uint64(value))
}

// AppendVarints appends each value as a varint.
func AppendVarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// AppendBytes appends data with its length.
func AppendBytes[T ~string | ~[]byte](buffer []byte, data T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}

// AppendFlags appends one byte whose lowest bit is the first flag.
func AppendFlags(buffer []byte, flags ...bool) []byte {
	var packed byte
	for index, isSet := range flags {
		if isSet {
			packed |= 1 << index
		}
	}
	return append(buffer, packed)
}

// Decoder reads fields in order. After a malformed field, every read returns zero and Err is set.
// The slices that it returns alias the input.
type Decoder struct {
	Input []byte
	Err   error
}

// Fail marks the input as malformed.
func (d *Decoder) Fail() { d.Input, d.Err = nil, ErrMalformed }

// HasMore reports whether input remains.
func (d *Decoder) HasMore() bool { return len(d.Input) > 0 }

// ReadSlice reads size bytes.
func (d *Decoder) ReadSlice(size uint64) []byte {
	if size > uint64(len(d.Input)) {
		d.Fail()
		return nil
	}
	slice := d.Input[:size:size]
	d.Input = d.Input[size:]
	return slice
}

// ReadUint8 reads 1 byte.
func (d *Decoder) ReadUint8() byte {
	if slice := d.ReadSlice(1); len(slice) == 1 {
		return slice[0]
	}
	return 0
}

// ReadFixed32 reads 4 bytes.
func (d *Decoder) ReadFixed32() uint32 {
	if slice := d.ReadSlice(4); len(slice) == 4 {
		return binary.LittleEndian.Uint32(slice)
	}
	return 0
}

// ReadFixed reads 8 bytes.
func (d *Decoder) ReadFixed() uint64 {
	input := d.Input
	if len(input) < 8 {
		d.Fail()
		return 0
	}
	d.Input = input[8:]
	return binary.LittleEndian.Uint64(input)
}

// ReadVarint reads a varint.
func (d *Decoder) ReadVarint() uint64 {
	if input := d.Input; len(input) > 0 && input[0] < 0x80 {
		d.Input = input[1:]
		return uint64(input[0])
	}
	value, size := binary.Uvarint(d.Input)
	if size <= 0 {
		d.Fail()
		return 0
	}
	d.Input = d.Input[size:]
	return value
}

// ReadSignedVarint reads what binary.AppendVarint wrote.
func (d *Decoder) ReadSignedVarint() int64 {
	value := d.ReadVarint()
	return int64(value>>1) ^ -int64(value&1)
}

// ReadCount reads the length of a list whose elements take at least elementSize bytes each.
func (d *Decoder) ReadCount(elementSize int) int {
	count := d.ReadVarint()
	if count > uint64(len(d.Input)/elementSize) {
		d.Fail()
		return 0
	}
	return int(count)
}

// ReadBytes reads what AppendBytes wrote.
func (d *Decoder) ReadBytes() []byte {
	if input := d.Input; len(input) > 0 && input[0] < 0x80 && int(input[0]) < len(input) {
		end := 1 + int(input[0])
		d.Input = input[end:]
		return input[1:end:end]
	}
	return d.ReadSlice(d.ReadVarint())
}

// ReadRest reads the remaining input.
func (d *Decoder) ReadRest() []byte { return d.ReadSlice(uint64(len(d.Input))) }

// ReadFlags reads what AppendFlags wrote.
func (d *Decoder) ReadFlags(flags ...*bool) {
	packed := d.ReadUint8()
	for index, flag := range flags {
		*flag = packed>>index&1 == 1
	}
}

// SplitFrame returns the first length-prefixed frame of input and what follows it. Datagrams, disk
// blocks and logs are all sequences of frames.
func SplitFrame(input []byte) (frame, rest []byte, err error) {
	d := Decoder{Input: input}
	frame = d.ReadBytes()
	return frame, d.Input, d.Err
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
