package restore

import (
	"fmt"

	"github.com/sarnhold-transit/sheafstore/internal/core/order"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// fieldIDSize is the length of the topology.FieldID that begins a cell's key.
const fieldIDSize = 4

// Part is a run of the records that a snapshot has for one tile. A log may hold any of them more than once.
type Part struct {
	// Index counts the tile's parts from 0.
	Index  uint64
	IsLast bool
	// Records holds encodings of stored.Record that have passed ValidateRecord.
	Records [][]byte
}

// ValidateRecord refuses a record that a later owner could not load, or that no snapshot has.
func ValidateRecord(encoded []byte) error {
	var record stored.Record
	if err := record.Decode(encoded); err != nil {
		return err
	}
	if err := order.ValidateStoredMarks(record.Marks); err != nil {
		return err
	}
	switch record.Type {
	case stored.RecordCells:
		return validateCells(record.Cells)
	case stored.RecordReceipts, stored.RecordWatermark, stored.RecordForget, stored.RecordRetryWindowEnd, stored.RecordProducersLost:
	default:
		return fmt.Errorf("a snapshot has no record of type %d", record.Type)
	}
	if len(record.Cells) > 0 {
		return codec.ErrMalformed
	}
	for _, receipt := range record.Receipts {
		if _, err := receipt.Results.MapOrigins(func(origin cell.TileID) cell.TileID { return origin }); err != nil {
			return err
		}
	}
	return nil
}

func validateCells(cells []byte) error {
	for d := (codec.Decoder{Input: cells}); d.HasMore(); {
		strip, key, register := topology.StripID(d.ReadFixed()), d.ReadBytes(), cell.Register(d.ReadBytes())
		if d.Err != nil || strip == 0 || len(key) < fieldIDSize {
			return codec.ErrMalformed
		}
		if err := register.Validate(); err != nil {
			return err
		}
	}
	return nil
}

// TileRequest is a request of the command to the owner of a tile.
type TileRequest struct {
	Tile cell.TileID
	// Attempt, unless 0, is the clusterstate.Restore.Attempt that the cluster state has had since Revision.
	Attempt, Revision uint64
	// Part is nil to inspect the tile.
	Part *Part
}
