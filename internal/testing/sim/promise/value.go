package promise

import (
	"encoding/binary"
	"math"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// Every value begins, in its little-endian encoding, with the serial number of its write and a
// marker. A value in a response or in a disk block therefore names the write that produced it.
const (
	serialSize = 3
	marker     = "\xc5\xa7\x1e"
	// MinModulus is the least modulus of a field that the checker can write.
	MinModulus = 1 << (8 * (serialSize + len(marker)))
)

func makeValue(kind cell.Kind, serial, textSize int) cell.Value {
	var encoded [8]byte
	binary.LittleEndian.PutUint32(encoded[:], uint32(serial))
	copy(encoded[serialSize:], marker)
	bits := binary.LittleEndian.Uint64(encoded[:])
	switch kind {
	case cell.KindInteger:
		return cell.NewInteger(int64(bits))
	case cell.KindNumber:
		return cell.NewNumber(math.Float64frombits(math.Float64bits(1) | bits))
	default:
		return cell.NewText(string(encoded[:]) + strings.Repeat("x", max(textSize-len(encoded), 0)))
	}
}

// findWriteBySerial takes the bytes that start a value, and returns nil if they name no write.
func (c *Checker) findWriteBySerial(encoded []byte) *Write {
	if len(encoded) < serialSize {
		return nil
	}
	if serial := int(encoded[0]) | int(encoded[1])<<8 | int(encoded[2])<<16; serial < len(c.writes) {
		return c.writes[serial]
	}
	return nil
}

// readSerial returns the serial number of a value from makeValue.
func readSerial(value cell.Value) int {
	var encoded [8]byte
	binary.LittleEndian.PutUint64(encoded[:], uint64(value.Integer()))
	copy(encoded[:], value.Text())
	return int(binary.LittleEndian.Uint32(encoded[:]) % (1 << (8 * serialSize)))
}

func (c *Checker) findWriteByValue(value cell.Value) *Write {
	if serial := readSerial(value); serial < len(c.writes) && c.writes[serial].value == value && !c.writes[serial].IsDelete {
		return c.writes[serial]
	}
	return nil
}
