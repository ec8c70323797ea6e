package codec

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// changingCells imitates a node's lists of two strips.
type changingCells struct {
	local       *topology.Local
	cells       []node.Cell
	changeCount uint64
}

// writeCell replaces the cell at index, also by one of another key, or adds one.
func (c *changingCells) writeCell(t *rapid.T) {
	strip := rapid.SampledFrom([]string{"line-a", "west-tunnel"}).Draw(t, "strip")
	key := fmt.Sprint(rapid.IntRange(0, 15).Draw(t, "key"))
	text := cell.NewText(strings.Repeat("x", rapid.SampledFrom([]int{0, 1, 200}).Draw(t, "length")))
	c.changeCount++
	writes := []testWrite{{"west", c.changeCount, text}, {"central", c.changeCount, cell.Deleted}}
	written := newCell(c.local, strip, "note", key, writes[:rapid.IntRange(1, 2).Draw(t, "siblingCount")]...)
	if rapid.IntRange(0, 9).Draw(t, "isPresentState") > 0 {
		written.ChangeNumber = c.changeCount
	}
	index := slices.IndexFunc(c.cells, func(other node.Cell) bool { return other.Key == written.Key })
	if index < 0 {
		index = rapid.IntRange(0, len(c.cells)).Draw(t, "index")
	}
	c.cells = slices.Replace(c.cells, index, min(index+rapid.IntRange(0, 1).Draw(t, "replacedCount"), len(c.cells)), written)
	c.cells = slices.DeleteFunc(c.cells, func(other node.Cell) bool { return other.Key == written.Key && other != written })
}

func TestCachedReadsEqualUncachedOnes(t *testing.T) {
	local := loadCentral(t)
	tile := local.TilesByName["central"]
	rapid.Check(t, func(t *rapid.T) {
		content := &changingCells{local: local}
		cache := NewStripCache(rapid.SampledFrom([]int{0, 2000, 4 << 20}).Draw(t, "maxBytes"))
		for range 20 {
			content.writeCell(t)
		}
		compareEncodings := func(t *rapid.T, encode func(*StripCache) []byte) {
			expected := encode(nil)
			if actual := encode(cache); !bytes.Equal(actual, expected) {
				t.Fatalf("the cache gave %.300q, expected %.300q", actual, expected)
			}
			if cache.byteCount > cache.maxBytes {
				t.Fatalf("the cache holds %d bytes, expected at most %d", cache.byteCount, cache.maxBytes)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"write": content.writeCell,
			"settle": func(t *rapid.T) {
				settled := &content.cells[rapid.IntRange(0, len(content.cells)-1).Draw(t, "index")]
				settled.IsSettled = !settled.IsSettled
			},
			"readOverlap": func(t *rapid.T) {
				result := &node.OverlapResult{OverlapState: node.OverlapState{Overlap: tile.OverlapsByName["west-central"]}, Cells: content.cells}
				compareEncodings(t, func(cache *StripCache) []byte {
					return AppendReadOverlapResponse([]byte("earlier"), cache, result)
				})
			},
			"readTile": func(t *rapid.T) {
				request := &TileRead{ReadTileRequest: &node.ReadTileRequest{Tile: tile}}
				result := &node.TileResult{Cells: content.cells, Overlaps: []node.OverlapState{{Overlap: tile.OverlapsByName["west-central"]}}}
				compareEncodings(t, func(cache *StripCache) []byte {
					return appendPage(nil, cache, request, result, result.Cells, node.Page{}, pageCursor{})
				})
			},
		})
	})
}

func TestUnchangedCellsAreNotEncodedAgain(t *testing.T) {
	local, cache := loadCentral(t), NewStripCache(1<<20)
	result := &node.OverlapResult{OverlapState: node.OverlapState{Overlap: local.TilesByName["central"].OverlapsByName["west-central"]}}
	for index := range uint64(minCachedCellCount) {
		result.Cells = append(result.Cells, newCell(local, "line-a", "note", fmt.Sprint(index), testWrite{"west", 1, cell.Deleted}))
		result.Cells[index].ChangeNumber = index + 1
	}
	expected := AppendReadOverlapResponse(nil, cache, result)
	for index := range result.Cells {
		result.Cells[index].Register = ""
	}
	if actual := AppendReadOverlapResponse(nil, cache, result); !bytes.Equal(actual, expected) {
		t.Errorf("the second read is %q, expected the copy %q", actual, expected)
	}
}

func TestLargeStripIsNotCached(t *testing.T) {
	local, cache := loadCentral(t), NewStripCache(8*maxCachedStripBytes)
	result := &node.OverlapResult{OverlapState: node.OverlapState{Overlap: local.TilesByName["central"].OverlapsByName["west-central"]}}
	for index := range uint64(maxCachedStripBytes / maxTextBytes) {
		text := cell.NewText(strings.Repeat("x", maxTextBytes))
		result.Cells = append(result.Cells, newCell(local, "line-a", "note", fmt.Sprint(index), testWrite{"west", 1, text}))
		result.Cells[index].ChangeNumber = index + 1
	}
	expected := AppendReadOverlapResponse(nil, nil, result)
	for range 2 {
		if actual := AppendReadOverlapResponse(nil, cache, result); !bytes.Equal(actual, expected) || cache.byteCount != 0 {
			t.Errorf("the read has %d bytes and the cache %d, expected %d and none", len(actual), cache.byteCount, len(expected))
		}
	}
}
