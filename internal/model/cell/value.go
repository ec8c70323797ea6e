package cell

import "math"

// Kind is the type of a value. The numbers are part of the stored format.
type Kind uint8

// The kinds of register entry. A field's type is KindInteger, KindNumber or KindText.
const (
	KindSuperseded Kind = iota // the write is known, and a later write replaced it
	KindDeleted
	KindInteger
	KindNumber
	KindText
)

// Value is what one write stored, in the coordinates of its origin tile.
type Value struct {
	Kind Kind
	bits uint64
	text string
}

// Deleted is the value that a delete stores.
var Deleted = Value{Kind: KindDeleted}

// NewInteger returns an integer value.
func NewInteger(integer int64) Value { return Value{Kind: KindInteger, bits: uint64(integer)} }

// NewNumber returns a floating-point value. It stores -0.0 as 0, so equal numbers have equal digests.
func NewNumber(number float64) Value {
	if number == 0 {
		number = 0
	}
	return Value{Kind: KindNumber, bits: math.Float64bits(number)}
}

// NewText returns a text value.
func NewText(text string) Value { return Value{Kind: KindText, text: text} }

// Integer returns the content of a KindInteger value.
func (v Value) Integer() int64 { return int64(v.bits) }

// Number returns the content of a KindNumber value.
func (v Value) Number() float64 { return math.Float64frombits(v.bits) }

// Text returns the content of a KindText value.
func (v Value) Text() string { return v.text }

// TileID identifies a tile in records and messages. It is a hash of the tile's name.
type TileID uint64

// Version identifies one write to one key.
type Version struct {
	Origin    TileID
	Timestamp uint64
}

// MergeRule selects the value that a cell shows among its concurrent writes.
type MergeRule uint8

// The merge rules of a field.
const (
	MergeLatest MergeRule = iota
	MergeMin
	MergeMax
)
