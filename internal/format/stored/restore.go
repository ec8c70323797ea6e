package stored

import (
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// RecordRestore states how much of a snapshot the records before it hold. Only the log of a restored tile has one.
//
//	| RecordRestore: 1 | PartCount: v | IsComplete, HasWrites: 1 |
const RecordRestore RecordType = 17

// RestoreProgress is the content of a RecordRestore.
type RestoreProgress struct {
	// PartCount is the number of parts that the log holds. IsComplete reports that the snapshot has no further one for the tile.
	PartCount  uint64
	IsComplete bool
	// HasWrites reports that a client has written to the tile since. A log rewrite restates it, because it drops each RecordWrite.
	HasWrites bool
}

func appendRestoreProgress(buffer []byte, progress RestoreProgress) []byte {
	return codec.AppendFlags(codec.AppendVarints(buffer, progress.PartCount), progress.IsComplete, progress.HasWrites)
}

func readRestoreProgress(d *codec.Decoder) RestoreProgress {
	progress := RestoreProgress{PartCount: d.ReadVarint()}
	d.ReadFlags(&progress.IsComplete, &progress.HasWrites)
	return progress
}

// MapOrigins returns the results with each origin replaced by its image under convert.
func (r Results) MapOrigins(convert func(cell.TileID) cell.TileID) (Results, error) {
	if r == "" {
		return "", nil
	}
	d, converted := codec.Decoder{Input: []byte(r)}, make([]byte, 0, len(r))
	converted = codec.AppendFixed(converted, convert(cell.TileID(d.ReadFixed())))
	for d.HasMore() {
		converted = codec.AppendFixed(converted, d.ReadFixed())
		predecessorCount := d.ReadCount(16)
		converted = codec.AppendVarints(converted, uint64(predecessorCount))
		for range predecessorCount {
			converted = codec.AppendFixed(converted, convert(cell.TileID(d.ReadFixed())))
			converted = codec.AppendFixed(converted, d.ReadFixed())
		}
	}
	return Results(converted), d.Err
}
