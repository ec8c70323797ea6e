package blocks

import (
	"bytes"
	"fmt"

	"github.com/sarnhold-transit/sheafstore/internal/model/patch"
)

// Builder makes a list that shares its equal blocks with an earlier one.
type Builder struct {
	previous        List
	previousIndexes map[uint64]int
	list            List
	text            patch.BlockText
	keys            []byte
}

// NewBuilder returns an empty builder. previous may be nil.
func NewBuilder(previous List) *Builder {
	return &Builder{previous: previous, previousIndexes: previous.indexByHash()}
}

// Add appends entry. It does not retain it.
func (b *Builder) Add(entry Entry) {
	b.keys = appendKeys(b.keys, entry.Keys)
	if b.text.Add(entry.Text) {
		b.endBlock()
	}
}

func (b *Builder) endBlock() {
	hash := b.text.ComputeHash()
	if index, isKnown := b.previousIndexes[hash]; isKnown {
		b.list = append(b.list, b.previous[index])
	} else {
		b.list = append(b.list, Block{Hash: hash, Data: compress(b.text), Keys: bytes.Clone(b.keys)})
	}
	b.text, b.keys = b.text[:0], b.keys[:0]
}

// addPrevious appends the entries of the previous list's block at index.
func (b *Builder) addPrevious(index int) error {
	// The last block has ended only because its list has.
	if len(b.text) == 0 && index < len(b.previous)-1 {
		b.list = append(b.list, b.previous[index])
		return nil
	}
	return b.previous[index : index+1].Visit(func(_ int, entry Entry) error {
		b.Add(entry)
		return nil
	})
}

// Finish returns the list. Its revisions are undefined until Stamp.
func (b *Builder) Finish() List {
	if len(b.text) > 0 {
		b.endBlock()
	}
	return b.list
}

// Importer is a Builder for texts that may not be in the stored form. It converts only those outside the blocks of the
// previous list, which it recognizes by their hashes.
type Importer struct {
	builder      *Builder
	convert      func(text []byte) (Entry, error)
	text         patch.BlockText
	isReferenced map[uint64]bool
}

// NewImporter returns an empty importer. convert must leave the text of a stored entry as it is.
func NewImporter(previous List, convert func(text []byte) (Entry, error)) *Importer {
	return &Importer{builder: NewBuilder(previous), convert: convert, isReferenced: map[uint64]bool{}}
}

// Add appends text, which has no line break, or the block that it names in a patch. An error may concern an earlier text.
func (i *Importer) Add(text []byte) error {
	if hash, isReference := patch.ParseReference(text); isReference {
		return i.addReference(hash)
	}
	if i.text.Add(text) {
		return i.endBlock()
	}
	return nil
}

// addReference refuses a repeated one, with which a short patch could stand for a list of any length.
func (i *Importer) addReference(hash uint64) error {
	index, isKnown := i.builder.previousIndexes[hash]
	if !isKnown || i.isReferenced[hash] {
		return fmt.Errorf("block %016x is unknown or repeated", hash)
	}
	i.isReferenced[hash] = true
	if err := i.endBlock(); err != nil {
		return err
	}
	return i.builder.addPrevious(index)
}

func (i *Importer) endBlock() error {
	text := i.text
	i.text = i.text[:0]
	if index, isKnown := i.builder.previousIndexes[text.ComputeHash()]; isKnown {
		return i.builder.addPrevious(index)
	}
	for line := range bytes.Lines(text) {
		entry, err := i.convert(line[:len(line)-1])
		if err != nil {
			return err
		}
		i.builder.Add(entry)
	}
	return nil
}

// Finish is like Builder.Finish.
func (i *Importer) Finish() (List, error) {
	if err := i.endBlock(); err != nil {
		return nil, err
	}
	return i.builder.Finish(), nil
}
