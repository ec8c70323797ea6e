package topology

import (
	"bytes"
	"fmt"
	"io"
)

// The limits on counts and on the size of a file do not bound the memory of its decoded form, since one entry may list millions of strips
// or labels. A MemoryBudget therefore estimates that memory from the text, before anything is decoded.

// The peak memory of a comparison, as measured in journal/bugs/memory/k303-unbounded-topology-error.md: for each byte of the
// text, for each further element of a list or object, and for each strip that is compiled.
const textByteCost, elementCost, stripCost = 5, 200, 500

// MemoryBudget limits the memory for the comparison of one file. A nil budget has no limit.
type MemoryBudget struct {
	maxBytes int64
	// outlineBytes is the cost of all but the overlaps, and chargedBytes the sum of Charge.
	outlineBytes, chargedBytes int64
	err                        error
}

// NewMemoryBudget returns a budget of maxBytes.
func NewMemoryBudget(maxBytes int64) *MemoryBudget { return &MemoryBudget{maxBytes: maxBytes} }

// Err returns a *LimitError once the budget has been exceeded.
func (b *MemoryBudget) Err() error {
	if b == nil {
		return nil
	}
	return b.err
}

func (b *MemoryBudget) check(transientBytes int64) error {
	if b.err == nil && b.outlineBytes+b.chargedBytes+transientBytes > b.maxBytes {
		b.err = &LimitError{fmt.Sprintf("decoding the topology needs more than the %d MiB of memory that are free for it", b.maxBytes>>20)}
	}
	return b.err
}

// Charge precedes the decoding of text, which may be empty, and the compilation of stripCount strips.
func (b *MemoryBudget) Charge(text []byte, stripCount int) error {
	if b == nil {
		return nil
	}
	b.chargedBytes += textByteCost*int64(len(text)) + elementCost*int64(bytes.Count(text, []byte(","))) + stripCost*int64(stripCount)
	return b.check(0)
}

// LimitSource returns a source that fails once Scan would exceed the budget. Scan holds one overlap at a time, and all of the rest.
func (b *MemoryBudget) LimitSource(source Source) Source {
	if b == nil {
		return source
	}
	return func() (io.Reader, error) {
		input, err := openText(source)
		return &textMeter{input: input, budget: b}, err
	}
}

// textMeter follows the nesting of the JSON that is read through it. It leaves syntax errors to the decoder.
type textMeter struct {
	input                 io.Reader
	budget                *MemoryBudget
	depth                 int
	isInString, isEscaped bool
	// property is the start of the last string of the top-level object.
	property []byte
	// entryBytes is the cost since the end of the last property or entry, and outlineBytes that of the earlier ones other than overlaps.
	entryBytes, outlineBytes int64
}

func (m *textMeter) Read(buffer []byte) (int, error) {
	size, err := m.input.Read(buffer)
	for _, character := range buffer[:size] {
		m.entryBytes += textByteCost
		if m.isInString {
			m.scanStringByte(character)
		} else {
			m.scanStructuralByte(character)
		}
	}
	if exceeded := m.budget.check(m.entryBytes); exceeded != nil {
		return 0, exceeded
	}
	return size, err
}

const overlapsProperty = "overlaps"

func (m *textMeter) scanStringByte(character byte) {
	m.isInString = m.isEscaped || character != '"'
	m.isEscaped = !m.isEscaped && character == '\\'
	if m.isInString && m.depth == 1 && len(m.property) <= len(overlapsProperty) {
		m.property = append(m.property, character)
	}
}

func (m *textMeter) scanStructuralByte(character byte) {
	switch character {
	case '"':
		m.isInString = true
		if m.depth == 1 {
			m.property = m.property[:0]
		}
	case '{', '[':
		m.depth++
	case '}', ']':
		m.depth--
		m.endEntry()
	case ',':
		m.entryBytes += elementCost
		m.endEntry()
	}
}

func (m *textMeter) endEntry() {
	const listDepth = 2
	if m.depth > listDepth {
		return
	}
	_ = m.budget.check(m.entryBytes) // Read returns the error.
	if m.depth != listDepth || string(m.property) != overlapsProperty {
		m.outlineBytes += m.entryBytes
		m.budget.outlineBytes = max(m.budget.outlineBytes, m.outlineBytes)
	}
	m.entryBytes = 0
}
