package abandonment

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/gzip"
	"github.com/zeebo/xxh3"

	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/core/tile"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
)

// A file is one gzip stream, whose checksum and length cover all of it:
//
//	| fileMagic | cluster state, as a delta from revision 0: bytes | (Tile: 8 | log: bytes) ... |
//
// The state is the one that defined the logs' cells. A log may end inside a record.
const fileMagic = "sheaf abandoned logs 1\n"

// FilePrefix begins the name of each file.
const FilePrefix = "abandoned-"

// content is that of one file. Any goroutine may read it.
type content struct {
	state *clusterstate.State
	logs  []replication.FrozenLog
}

// makeName returns another name for other logs, so a file replaces only its own copy.
func (c *content) makeName() string {
	var identity []byte
	for _, log := range c.logs {
		identity = fmt.Appendln(identity, log.Tile, log.Epoch, log.GetEnd())
	}
	return fmt.Sprintf("%sgeneration-%d-%016x", FilePrefix, c.state.Document.Generation, xxh3.Hash(identity))
}

func (c *content) write(output io.Writer) error {
	compressor, err := gzip.NewWriterLevel(output, gzip.BestSpeed)
	if err != nil {
		return err
	}
	if _, err := compressor.Write(codec.AppendBytes([]byte(fileMagic), c.state.AppendDelta(nil, 0))); err != nil {
		return err
	}
	for _, log := range c.logs {
		if _, err := compressor.Write(codec.AppendVarints(codec.AppendFixed(nil, log.Tile), log.GetLength())); err != nil {
			return err
		}
		if _, err := log.WriteTo(compressor); err != nil {
			return err
		}
	}
	return compressor.Close()
}

// Tile is the content of one log.
type Tile struct {
	Name string
	// Cells is in order of strip, field and key.
	Cells []Cell
}

// Cell is one key as its tile would have shown it. The first of Siblings is its value, and the others are conflicts.
type Cell struct {
	Strip, Field, Key string
	Siblings          []cell.Sibling
}

// ErrNotAbandonedLogs reports a file of another kind.
var ErrNotAbandonedLogs = errors.New("the file holds no abandoned logs, expected one whose name begins with " + FilePrefix)

// ReadFile returns the tiles of a file in order of their names.
func ReadFile(input io.Reader) (tiles []Tile, err error) {
	data, err := decompressFile(input)
	if err != nil {
		return nil, err
	}
	d := codec.Decoder{Input: data}
	state, compiled, err := clusterstate.DecodeAndCompile(d.ReadBytes())
	if err != nil {
		return nil, fmt.Errorf("decode the file's topology: %w", err)
	}
	logs := map[cell.TileID][]byte{}
	for d.HasMore() {
		id := cell.TileID(d.ReadFixed())
		logs[id] = d.ReadBytes()
	}
	outline, err := compiled.LocalizeOutline(compiled.Nodes[0].Name)
	if err = cmp.Or(d.Err, err); err != nil {
		return nil, err
	}
	local := state.Localize(outline, outline)
	hasLog := func(id cell.TileID) bool { return logs[id] != nil }
	for _, definition := range compiled.DefineTiles(hasLog, state.Document.FieldVersion) {
		replay := tile.NewReplay(state, local, definition)
		if err := replay.Load(replication.TrimPartialRecord(logs[definition.ID]), nil); err != nil {
			return nil, fmt.Errorf("load the log of tile %q: %w", definition.Name, err)
		}
		tiles = append(tiles, Tile{definition.Name, listCells(replay)})
	}
	slices.SortFunc(tiles, func(a, b Tile) int { return cmp.Compare(a.Name, b.Name) })
	return tiles, nil
}

// decompressFile returns what follows fileMagic.
func decompressFile(input io.Reader) ([]byte, error) {
	decompressor, err := gzip.NewReader(input)
	magic := make([]byte, len(fileMagic))
	if err == nil {
		_, err = io.ReadFull(decompressor, magic)
	}
	if err != nil || !bytes.Equal(magic, []byte(fileMagic)) {
		return nil, errors.Join(ErrNotAbandonedLogs, err)
	}
	data, err := io.ReadAll(decompressor)
	if err != nil {
		return nil, fmt.Errorf("the file is damaged or incomplete: %w", err)
	}
	return data, nil
}

func listCells(replay *tile.Replay) (cells []Cell) {
	for _, strip := range replay.Strips() {
		for _, c := range strip.ListCellsFrom(0) {
			if siblings := strip.AppendSiblings(nil, c.Field, c.Register()); len(siblings) > 0 {
				cells = append(cells, Cell{strip.Name, c.Field.Name, c.Name(), siblings})
			}
		}
	}
	slices.SortFunc(cells, func(a, b Cell) int {
		return cmp.Or(cmp.Compare(a.Strip, b.Strip), cmp.Compare(a.Field, b.Field), cmp.Compare(a.Key, b.Key))
	})
	return cells
}
