package ingest

// A reading outlasts its tile's removal from the strip. No tile can replace it then, except by a write with a precondition, which
// supersedes every reading of the key. That is the vehicle's next observation on the strip, or a delete once it is no longer there.

import (
	"context"
	"maps"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

func (i *Ingester) isOrphaned(held holder) bool { return !i.network.HasTile(held.strip, held.tile) }

// hasOrphanedReading reports that a former tile of strip may have a reading of v.
func (i *Ingester) hasOrphanedReading(v *vehicle, strip string) bool {
	for held := range v.holders {
		if held.strip == strip && i.isOrphaned(held) {
			return true
		}
	}
	return false
}

// forgetOrphanedReadings follows a write that has superseded those of v on strip.
func (i *Ingester) forgetOrphanedReadings(v *vehicle, strip string) {
	maps.DeleteFunc(v.holders, func(held holder, _ bool) bool { return held.strip == strip && i.isOrphaned(held) })
}

// addPrecondition makes write supersede every reading that tile has for its key.
func (i *Ingester) addPrecondition(ctx context.Context, tile string, write *sheafv1.Write) error {
	key := &sheafv1.CellKey{Strip: write.Strip, Field: generate.FieldPosition, Key: write.Key}
	response, err := i.store.ReadTile(ctx, &sheafv1.ReadTileRequest{Tile: tile, Keys: []*sheafv1.CellKey{key}, Local: true})
	if err != nil {
		return err
	}
	var stored *sheafv1.Cell
	if len(response.Cells) > 0 {
		stored = response.Cells[0]
	}
	write.Precondition = client.IfUnchanged(stored)
	return nil
}

// deleteOrphanedReadings deletes every reading of key on strip, unless the strip has been removed.
func (i *Ingester) deleteOrphanedReadings(ctx context.Context, key, strip string, report *Report) error {
	if tile, exists := i.network.ListLines()[strip]; exists {
		write := &sheafv1.Write{Strip: strip, Field: generate.FieldPosition, Key: key, Delete: true}
		if err := i.addPrecondition(ctx, tile, write); err != nil {
			return err
		}
		if _, err := i.store.Write(ctx, tile, write); err != nil {
			return err
		}
		report.DeletedCount++
	}
	i.forgetOrphanedReadings(i.vehicles[key], strip)
	return nil
}
