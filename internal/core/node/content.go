package node

import (
	"math"

	"github.com/sarnhold-transit/sheafstore/internal/core/producer"
	"github.com/sarnhold-transit/sheafstore/internal/core/purge"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// tileContent is what a tile's log describes.
type tileContent struct {
	node *Node
	// id differs for any two contents of a tile, since each may hold its cells in another order.
	id        uint64
	section   *section.Tile
	producers *producer.Table
	purger    *purge.Purger
	// strips is parallel to the section's strips.
	strips []stripLogging
	// openNeighbours holds, by strip index, the neighbours towards which the log may mark a wide strip as open.
	openNeighbours map[int][]cell.TileID
	decompressor   stored.Decompressor
}

func (n *Node) newContent(tile *topology.LocalTile) tileContent {
	cells, limits := n.store.NewTile(tile), producer.Limits{Retention: n.config.ProducerRetention, MaxCount: n.config.MaxProducerCount, ReceiptBytes: n.config.ReceiptBytes}
	producers := producer.NewTable(limits)
	if tile.ReuseTime != 0 {
		producers.SucceedRemovedTile(tile.ReuseTime, n.getDefinitionTime(tile.ID))
	}
	if tile.IsReuseUncertain {
		producers.SkipRetryWindow()
	}
	return tileContent{
		node: n, id: n.random.Uint64()>>16 + 1, section: cells, producers: producers, purger: purge.NewPurger(cells), strips: make([]stripLogging, len(tile.Strips)),
		openNeighbours: map[int][]cell.TileID{},
	}
}

// isOutdated reports that the tile needs a new owner epoch, because the node has compiled another definition.
func (c *tileContent) isOutdated() bool {
	return c.section.LocalTile != c.node.local.TilesByID[c.section.ID]
}

// hasCurrentDefinition reports that the installed cluster state prescribes the tile's definition.
func (c *tileContent) hasCurrentDefinition() bool {
	return !c.isOutdated() && c.node.hasDefinition(c.section.ID)
}

// followTopology takes the node's fields and departure, unless its topology prescribes another definition of the tile.
func (c *tileContent) followTopology() {
	if c.hasCurrentDefinition() {
		c.section.Local = c.node.local
	}
}

// findField returns the field of key as the tile's definition has it, or nil.
func (c *tileContent) findField(key Key) *topology.Field {
	return c.section.Local.FieldsByID[key.Field.ID]
}

func (c *tileContent) newUndefinedFieldError(key Key) *Error {
	return newRefusal(CodeUnavailable, "tile %q is changing to a topology that adds or removes field %q; retry", c.section.Name, key.Field.Name)
}

// Load implements replication.StateMachine.
func (c *tileContent) Load(records []byte) error {
	_, err := c.loadPart(records, math.MaxInt)
	return err
}

// loadPart applies about maxBytes of records after decompression, and returns the rest.
func (c *tileContent) loadPart(records []byte, maxBytes int) (rest []byte, err error) {
	var record stored.Record
	var updates []section.Update
	var frame, decompressed []byte
	for rest = records; len(rest) > 0 && maxBytes > 0; maxBytes -= len(decompressed) {
		if frame, rest, err = codec.SplitFrame(rest); err == nil {
			decompressed, err = c.decompressor.Append(decompressed[:0], frame)
		}
		if err == nil {
			err = record.Decode(decompressed)
		}
		if err == nil {
			updates, err = section.DecodeStoredCells(updates[:0], c.section, record.Cells)
		}
		if err != nil {
			return nil, err
		}
		for _, update := range updates {
			c.node.store.Load(update)
		}
		c.loadRecord(&record)
	}
	return rest, nil
}

func (c *tileContent) loadRecord(record *stored.Record) {
	c.producers.LoadRecord(record, c.node.clock.Now)
	// A strip without cells may have been removed from the topology.
	switch strip := c.section.StripsByStoredID[record.Strip]; {
	case strip == nil:
	case record.Type == stored.RecordWatermark || record.Type == stored.RecordJoin:
		c.purger.ApplyRecord(strip, record)
	default:
		c.loadMarker(strip, record)
	}
}

// findCell returns the cell of key or nil, and leaves its encoding in node.key.
func (c *tileContent) findCell(key Key) *section.Cell {
	n := c.node
	n.key = section.AppendKey(n.key[:0], key.Field, key.Name)
	return c.section.Strips[key.Strip.Index].FindCell(n.key)
}

// InspectCell returns the register that an owned tile holds for key now, for the simulator's measurements.
func (n *Node) InspectCell(key Key) cell.Register {
	if t := n.tiles[key.Strip.Tile.ID]; t != nil && t.section.LocalTile == key.Strip.Tile && t.findCell(key) != nil {
		return t.findCell(key).Register()
	}
	return ""
}

// InspectReplicas returns the tiles of which the node holds a log, for the simulator's checks.
func (n *Node) InspectReplicas() []cell.TileID { return n.host.ListStoredTiles() }

// InspectStrip returns the cells that an owned tile holds now, for the simulator's measurements.
func (n *Node) InspectStrip(strip *topology.LocalStrip) []Cell {
	t := n.getTile(strip.Tile)
	if t == nil {
		return nil
	}
	view := n.store.TakeView(t.section.Strips[strip.Index : strip.Index+1])
	return appendChanges(nil, &view, &section.View{})
}

// InspectLacksCells reports that an owned tile has joined strip and has not received its cells, for the simulator's checks.
func (n *Node) InspectLacksCells(strip *topology.LocalStrip) bool {
	t := n.getTile(strip.Tile)
	return t != nil && t.purger.LacksCells(t.section.Strips[strip.Index])
}

// InspectIsStale reports that an owned tile may lack cells of strip which an earlier owner has shown, for the simulator's checks.
func (n *Node) InspectIsStale(strip *topology.LocalStrip) bool {
	t := n.getTile(strip.Tile)
	return t != nil && t.strips[strip.Index].isStale
}
