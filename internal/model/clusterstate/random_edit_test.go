package clusterstate

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// listCollidingNames returns pairs of names whose hashes have the same low 32 bits, and so the same key in the index.
var listCollidingNames = sync.OnceValue(func() (names []string) {
	namesByKey := map[uint32]string{}
	for index := 0; len(names) < 8; index++ {
		name := fmt.Sprint("name-", index)
		key := uint32(topology.NewStripID(name))
		if other, isTaken := namesByKey[key]; isTaken {
			names = append(names, other, name)
		}
		namesByKey[key] = name
	}
	return names
})

// fileEditor makes edits of which about half leave a file invalid.
type fileEditor struct {
	*topology.File
	random *rand.Rand
}

func formatFile(t testing.TB, file *topology.File) []byte {
	t.Helper()
	var content bytes.Buffer
	requireNoError(t, file.WriteWithBase(&content))
	return content.Bytes()
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func pickElement[T any](random *rand.Rand, elements []T) *T {
	return &elements[random.IntN(len(elements))]
}

// pickName returns one of few names, so that tiles, strips and overlaps share and reuse them.
func (e fileEditor) pickName() string { return *pickElement(e.random, listCollidingNames()) }

func (e fileEditor) pickOverlap() *topology.OverlapSpec { return pickElement(e.random, e.Overlaps) }

func (e fileEditor) pickTile() *topology.TileSpec { return pickElement(e.random, e.Tiles) }

// pickWideOverlap prefers an overlap with several strips.
func (e fileEditor) pickWideOverlap() *topology.OverlapSpec {
	overlap := e.pickOverlap()
	for attempt := 0; attempt < 20 && len(overlap.Strips) < 2; attempt++ {
		overlap = e.pickOverlap()
	}
	return overlap
}

func (e fileEditor) insertOverlap(name, firstTile, secondTile string, strips ...topology.StripSpec) {
	overlap := topology.OverlapSpec{Name: name, Tiles: []string{firstTile, secondTile}, Strips: strips}
	e.Overlaps = slices.Insert(e.Overlaps, e.random.IntN(len(e.Overlaps)+1), overlap)
}

// extendStrip adds an overlap from tile to a member of an existing strip.
func (e fileEditor) extendStrip(tile string) {
	overlap := e.pickWideOverlap()
	if len(overlap.Strips) == 0 {
		return
	}
	strip := topology.StripSpec{Name: pickElement(e.random, overlap.Strips).Name}
	strip.Maps = map[string][]topology.MapSpec{pickElement(e.random, e.Fields).Name: {{}, {Offset: e.random.Int64N(3)}}}
	e.insertOverlap(fmt.Sprint("extension-", e.random.IntN(50)), overlap.Tiles[0], tile, strip)
}

func (e fileEditor) removeTile(name string, keepsOverlaps bool) {
	e.Tiles = slices.DeleteFunc(e.Tiles, func(tile topology.TileSpec) bool { return tile.Name == name })
	if !keepsOverlaps {
		e.Overlaps = slices.DeleteFunc(e.Overlaps, func(overlap topology.OverlapSpec) bool { return slices.Contains(overlap.Tiles, name) })
	}
}

func (e fileEditor) removeField(name string, keepsMaps bool) {
	e.Fields = slices.DeleteFunc(e.Fields, func(field topology.FieldSpec) bool { return field.Name == name })
	for _, overlap := range e.Overlaps {
		for _, strip := range overlap.Strips {
			if !keepsMaps {
				delete(strip.Maps, name)
			}
		}
	}
}

func (e fileEditor) editTiles() {
	switch tile := e.pickTile(); e.random.IntN(8) {
	case 0:
		e.Tiles = append(e.Tiles, topology.TileSpec{Name: e.pickName(), Node: pickElement(e.random, e.Nodes).Name})
	case 1:
		name := e.pickName()
		e.Tiles = append(e.Tiles, topology.TileSpec{Name: name, Node: e.Nodes[len(e.Nodes)-1].Name})
		e.extendStrip(name)
	case 2:
		e.removeTile(tile.Name, e.random.IntN(3) == 0)
	case 3:
		e.removeTile(e.pickName(), false)
	case 4:
		tile.PrivateStrips = append(tile.PrivateStrips, e.pickName())
	case 5:
		if strips := e.pickOverlap().Strips; len(strips) > 0 {
			tile.PrivateStrips = append(slices.Concat(tile.PrivateStrips, e.pickTile().PrivateStrips), strips[0].Name)[e.random.IntN(2):]
		}
	case 6:
		other := e.pickTile()
		tile.PrivateStrips, other.PrivateStrips = other.PrivateStrips, nil
	case 7:
		tile.Labels = map[string]string{"null": e.pickName()}
	}
}

func (e fileEditor) editOverlaps() {
	switch index := e.random.IntN(len(e.Overlaps)); e.random.IntN(10) {
	case 0:
		e.insertOverlap(e.pickName(), e.pickTile().Name, e.pickTile().Name, topology.StripSpec{Name: e.pickName()})
	case 1:
		e.insertOverlap(e.pickOverlap().Name, e.pickTile().Name, e.pickTile().Name, topology.StripSpec{Name: e.pickName()})
	case 2:
		e.extendStrip(e.pickTile().Name)
	case 3:
		e.Overlaps = slices.Delete(e.Overlaps, index, index+1)
	case 4:
		name := e.pickName()
		e.Overlaps = slices.DeleteFunc(e.Overlaps, func(overlap topology.OverlapSpec) bool {
			return overlap.Name == name || overlap.Name[0] == 'e' && e.random.IntN(2) == 0
		})
	case 5:
		overlap := e.pickWideOverlap()
		overlap.Strips = overlap.Strips[:max(len(overlap.Strips)-1, 0)]
	case 6:
		if strips := e.pickWideOverlap().Strips; len(strips) > 0 {
			pickElement(e.random, strips).Maps = map[string][]topology.MapSpec{pickElement(e.random, e.Fields).Name: {{Offset: 5}, {}}}
		}
	case 7:
		slices.Reverse(e.Overlaps[index:])
	case 8:
		e.Overlaps = append(e.Overlaps, e.Overlaps[index:]...)
	case 9:
		e.Overlaps[index].Name = e.pickName()
	}
}

func (e fileEditor) editNodesOrFields() {
	switch field := pickElement(e.random, e.Fields); e.random.IntN(7) {
	case 0, 1:
		port := 20000 + 2*e.random.IntN(1000)
		e.Nodes = append(e.Nodes, topology.NodeSpec{
			Name: e.pickName(), Machine: e.pickName(), PeerAddress: fmt.Sprint("127.0.0.1:", port), ClientAddress: fmt.Sprint("127.0.0.1:", port+1),
		})
	case 2:
		index := e.random.IntN(len(e.Nodes))
		e.Nodes = slices.Delete(e.Nodes, index, min(index+1, len(e.Nodes)-1))
	case 3:
		e.Fields = append(e.Fields, topology.FieldSpec{Name: e.pickName(), Type: "integer"})
	case 4:
		if len(e.Fields) > 1 {
			e.removeField(field.Name, e.random.IntN(3) == 0)
		}
	case 5:
		field.Merge = *pickElement(e.random, []string{"", "max"})
	case 6:
		field.ResidualUnit = new(1 + e.random.Float64())
	}
}

func (e fileEditor) editRandomly() {
	for range 1 + e.random.IntN(2) {
		if len(e.Tiles) > 0 && len(e.Overlaps) > 0 {
			(*pickElement(e.random, []func(){e.editTiles, e.editTiles, e.editOverlaps, e.editOverlaps, e.editOverlaps, e.editNodesOrFields}))()
		}
	}
}
