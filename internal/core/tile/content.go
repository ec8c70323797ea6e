package tile

import (
	"math"

	"github.com/sarnhold-transit/sheafstore/internal/core/claim"
	"github.com/sarnhold-transit/sheafstore/internal/core/expiry"
	"github.com/sarnhold-transit/sheafstore/internal/core/order"
	"github.com/sarnhold-transit/sheafstore/internal/core/producer"
	"github.com/sarnhold-transit/sheafstore/internal/core/purge"
	"github.com/sarnhold-transit/sheafstore/internal/core/restore"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// tileContent is what a tile's log describes.
type tileContent struct {
	host *Host
	// id differs for any two contents of a tile, since each may hold its cells in another order.
	id        uint64
	section   *section.Tile
	producers *producer.Table
	purger    *purge.Purger
	sequences *order.Tracker
	authority claim.Authority
	changes   changeLog
	lost      lostWrites
	// expiry is nil except in an ownedTile.
	expiry *expiry.Tracker
	// restoreSummary covers the loaded records, and the writes that have committed since.
	restoreSummary restore.Summary
	// strips is parallel to the section's strips.
	strips []stripLogging
	// openNeighbours holds, by strip index, the neighbours towards which the log may mark a wide strip as open.
	openNeighbours map[int][]cell.TileID
	decompressor   stored.Decompressor
	// observeRecord is nil except in a Replay.
	observeRecord func(*stored.Record, []section.Update)
}

func (h *Host) newContent(tile *topology.LocalTile) tileContent {
	cells, limits := h.Store.NewTile(tile), producer.Limits{Retention: h.ProducerRetention, MaxCount: h.MaxProducerCount, ReceiptBytes: h.ReceiptBytes}
	producers := producer.NewTable(limits)
	if tile.ReuseTime != 0 {
		producers.SucceedRemovedTile(tile.ReuseTime, h.getDefinitionTime(tile.ID))
	}
	if tile.IsReuseUncertain {
		producers.SkipRetryWindow()
	}
	return tileContent{
		host: h, id: h.Random.Uint64()>>16 + 1, section: cells, producers: producers, purger: purge.NewPurger(cells), strips: make([]stripLogging, len(tile.Strips)),
		openNeighbours: map[int][]cell.TileID{}, sequences: order.NewTracker(cells),
	}
}

// isOutdated reports that the tile needs a new owner epoch, because the node has compiled another definition.
func (c *tileContent) isOutdated() bool {
	return c.section.LocalTile != c.host.Installed.Local.TilesByID[c.section.ID]
}

// hasCurrentDefinition reports that the installed cluster state prescribes the tile's definition.
func (c *tileContent) hasCurrentDefinition() bool {
	return !c.isOutdated() && c.host.Installed.HasDefinition(c.section.ID)
}

// followTopology takes the node's fields and departure, unless its topology prescribes another definition of the tile.
func (c *tileContent) followTopology() {
	if c.hasCurrentDefinition() {
		c.section.Local = c.host.Installed.Local
	}
}

// findField returns the field of key as the tile's definition has it, or nil.
func (c *tileContent) findField(key Key) *topology.Field {
	return c.section.Local.FieldsByID[key.Field.ID]
}

func (c *tileContent) newUndefinedFieldError(key Key) *Error {
	return NewRefusal(CodeUnavailable, "tile %q is changing to a topology that adds or removes field %q; retry", c.section.Name, key.Field.Name)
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
		if err == nil {
			err = c.sequences.Load(c.section, updates, record.Marks)
		}
		if err != nil {
			return nil, err
		}
		if c.observeRecord != nil {
			c.observeRecord(&record, updates)
		}
		for _, update := range updates {
			c.checkWholeView(update)
			c.host.Store.Load(update)
		}
		c.loadRecord(&record)
	}
	return rest, nil
}

// findCell returns the cell of key or nil, and leaves its encoding in host.key.
func (c *tileContent) findCell(key Key) *section.Cell {
	h := c.host
	h.key = section.AppendKey(h.key[:0], key.Field, key.Name)
	return c.section.Strips[key.Strip.Index].FindCell(h.key)
}
