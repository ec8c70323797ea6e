// Package indexed holds a topology file and its lineage as lists of blocks. A node decodes only what its own tiles need, and a
// generation is validated, stored and sent only as far as it differs from its predecessor.
package indexed

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/blocks"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Topology is a valid topology. It is immutable. The text of each entry of the file is its line in the output of File.Write.
type Topology struct {
	// header is the output of File.Write without any entry.
	header                         []byte
	nodes, fields, tiles, overlaps blocks.List
	// lineage.go describes the entries of lineage.
	lineage blocks.List
}

// A key is the low bits of the hash of a name, plus one of these. They are part of the stored format.
const (
	tileSalt blocks.Key = iota
	stripSalt
	overlapSalt
)

func makeTileKey(name string) blocks.Key { return blocks.Key(topology.NewTileID(name)) + tileSalt }

func makeStripKey(id topology.StripID) blocks.Key { return blocks.Key(id) + stripSalt }

func makeOverlapKey(id topology.OverlapID) blocks.Key { return blocks.Key(id) + overlapSalt }

// The keys of an overlap are those of its name, of its two tiles, and of its strips.
const (
	firstTileKeyIndex  = 1
	firstStripKeyIndex = 3
)

// listOverlapKeys accepts an invalid overlap.
func listOverlapKeys(overlap *topology.OverlapSpec) []blocks.Key {
	keys := make([]blocks.Key, firstStripKeyIndex, firstStripKeyIndex+len(overlap.Strips))
	keys[0] = makeOverlapKey(topology.NewOverlapID(overlap.Name))
	for side, tile := range overlap.Tiles[:min(len(overlap.Tiles), 2)] {
		keys[firstTileKeyIndex+side] = makeTileKey(tile)
	}
	for _, strip := range overlap.Strips {
		keys = append(keys, makeStripKey(topology.NewStripID(strip.Name)))
	}
	return keys
}

// listTileKeys returns those of the tile's name and of its private strips.
func listTileKeys(tile *topology.TileSpec) []blocks.Key {
	keys := []blocks.Key{makeTileKey(tile.Name)}
	for _, strip := range tile.PrivateStrips {
		keys = append(keys, makeStripKey(topology.NewStripID(strip)))
	}
	return keys
}

// New returns the whole topology compiled as blocks.
func New(compiled *topology.Topology) (*Topology, error) {
	t := new(Topology)
	err := t.setOutline(compiled.File, t)
	if err != nil {
		return nil, err
	}
	t.overlaps, err = buildList(compiled.File.Overlaps, nil, listOverlapKeys)
	if err != nil {
		return nil, err
	}
	return t.WithLineage(compiled.Lineage)
}

// setOutline stores all of file but its overlaps, and shares what it can with previous.
func (t *Topology) setOutline(file *topology.File, previous *Topology) error {
	header := *file
	header.Nodes, header.Fields, header.Tiles, header.Overlaps = nil, nil, nil, nil
	var text bytes.Buffer
	var nodesErr, fieldsErr, tilesErr error
	headerErr := header.Write(&text)
	t.header = text.Bytes()
	t.nodes, nodesErr = buildList(file.Nodes, previous.nodes, nil)
	t.fields, fieldsErr = buildList(file.Fields, previous.fields, nil)
	t.tiles, tilesErr = buildList(file.Tiles, previous.tiles, listTileKeys)
	return errors.Join(headerErr, nodesErr, fieldsErr, tilesErr)
}

// buildList gives the entries no keys if listKeys is nil.
func buildList[Spec any](specs []Spec, previous blocks.List, listKeys func(*Spec) []blocks.Key) (blocks.List, error) {
	builder := blocks.NewBuilder(previous)
	for index := range specs {
		text, err := topology.FormatEntry(&specs[index])
		if err != nil {
			return nil, err
		}
		entry := blocks.Entry{Text: text}
		if listKeys != nil {
			entry.Keys = listKeys(&specs[index])
		}
		builder.Add(entry)
	}
	return builder.Finish(), nil
}

// readSpecs decodes the entries with one of keys, or all if that is nil. It also returns their indexes.
func readSpecs[Spec any](list blocks.List, keys *blocks.KeySet) (specs []Spec, indexes []int, err error) {
	// One call decodes a list faster than one call for each entry.
	text := []byte{'['}
	err = list.Select(keys, func(index int, entry blocks.Entry) error {
		if len(indexes) > 0 {
			text = append(text, ',')
		}
		text, indexes = append(text, entry.Text...), append(indexes, index)
		return nil
	})
	if err == nil && len(indexes) > 0 {
		specs = make([]Spec, 0, len(indexes))
		err = json.Unmarshal(append(text, ']'), &specs, json.RejectUnknownMembers(true))
	}
	if err != nil {
		return nil, nil, fmt.Errorf("decode the stored topology: %w", err)
	}
	return specs, indexes, nil
}

// listFileLists returns the lists of the file, in its order.
func (t *Topology) listFileLists() []*blocks.List {
	return []*blocks.List{&t.nodes, &t.fields, &t.tiles, &t.overlaps}
}

func (t *Topology) listAllLists() []*blocks.List { return append(t.listFileLists(), &t.lineage) }

// HasContentOf reports whether both hold the same file.
func (t *Topology) HasContentOf(other *Topology) bool {
	return bytes.Equal(t.header, other.header) &&
		slices.EqualFunc(t.listFileLists(), other.listFileLists(), func(a, b *blocks.List) bool { return a.HasContentOf(*b) })
}

// Stamp returns t as it is if it replaces previous, which may be nil, in revision. AppendDelta needs that.
func (t *Topology) Stamp(previous *Topology, revision uint64) *Topology {
	stamped, previousLists := *t, cmp.Or(previous, new(Topology)).listAllLists()
	for index, list := range stamped.listAllLists() {
		*list = list.Stamp(*previousLists[index], revision)
	}
	return &stamped
}

// AppendDelta appends what the topology of revision from lacks. Each list is a delta of package blocks:
//
//	| header: bytes | nodes | fields | tiles | overlaps | lineage |
func (t *Topology) AppendDelta(buffer []byte, from uint64) []byte {
	buffer = codec.AppendBytes(slices.Grow(buffer, t.CountBytes(from)), t.header)
	for _, list := range t.listAllLists() {
		buffer = list.AppendDelta(buffer, from)
	}
	return buffer
}

// CountBytes returns about the size of the delta from revision from.
func (t *Topology) CountBytes(from uint64) (size int) {
	for _, list := range t.listAllLists() {
		size += list.CountBytes(from)
	}
	return size
}

// ReadDelta returns the topology that a delta builds from base, which may be nil.
func ReadDelta(d *codec.Decoder, base *Topology) *Topology {
	next := *cmp.Or(base, new(Topology))
	next.header = bytes.Clone(d.ReadBytes())
	for _, list := range next.listAllLists() {
		*list = list.ReadDelta(d)
	}
	return &next
}
