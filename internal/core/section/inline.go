package section

import (
	"strings"
	"unsafe"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// A cell shares one allocation with its key, and a state with its register. That halves the objects
// that the collector marks and the cache misses of a lookup (journal/write-path.md). The capacities
// fill the runtime's size classes.

// allocateInline returns a new Header and a copy of text behind it. text must fit in Bytes, an array.
func allocateInline[Header, Bytes any](text string) (*Header, string) {
	object := new(struct {
		header Header
		bytes  Bytes
	})
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(&object.bytes)), unsafe.Sizeof(object.bytes))[:len(text)]
	copy(bytes, text)
	return &object.header, unsafe.String(unsafe.SliceData(bytes), len(bytes))
}

// allocateWithText returns a new Header and a copy of text, in one allocation if text is short.
func allocateWithText[Header any](text string) (*Header, string) {
	switch size := len(text); {
	case size <= 16:
		return allocateInline[Header, [16]byte](text)
	case size <= 32:
		return allocateInline[Header, [32]byte](text)
	case size <= 48:
		return allocateInline[Header, [48]byte](text)
	case size <= 64:
		return allocateInline[Header, [64]byte](text)
	case size <= 96:
		return allocateInline[Header, [96]byte](text)
	default:
		return new(Header), strings.Clone(text)
	}
}

// newState returns a state with a copy of register.
func newState(register cell.Register) *State {
	state, text := allocateWithText[State](string(register))
	state.Register = cell.Register(text)
	return state
}

// newCell returns a cell with a copy of key.
func newCell(key []byte) *Cell {
	c, text := allocateWithText[Cell](unsafe.String(unsafe.SliceData(key), len(key)))
	c.Key = text
	return c
}
