package ingest

// A reading outlasts its tile's removal from the strip. No tile can replace it then, except by a write with a precondition, which
// supersedes every reading of the key. That is the vehicle's next observation on the strip, or a delete once it is no longer there.

import (
	"context"
	"slices"
	"sync"

	"connectrpc.com/connect"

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

// forgetSupersededOrphans follows the commit of write.
func (i *Ingester) forgetSupersededOrphans(write *sheafv1.Write) {
	for _, version := range write.Precondition.GetVersions() {
		if held := (holder{version.Origin, write.Strip}); i.isOrphaned(held) {
			delete(i.vehicles[write.Key].holders, held)
		}
	}
}

// readOrphanPrecondition returns a precondition that names every reading of key at source, or nil if none of them is orphaned.
func (i *Ingester) readOrphanPrecondition(ctx context.Context, source holder, key string) (*sheafv1.Precondition, error) {
	cellKey := &sheafv1.CellKey{Strip: source.strip, Field: generate.FieldPosition, Key: key}
	response, err := i.store.ReadTile(ctx, &sheafv1.ReadTileRequest{Tile: source.tile, Keys: []*sheafv1.CellKey{cellKey}, Local: true})
	if err != nil || len(response.Cells) == 0 {
		return nil, err
	}
	precondition := client.IfUnchanged(response.Cells[0])
	if !slices.ContainsFunc(precondition.Versions, func(version *sheafv1.Version) bool { return i.isOrphaned(holder{version.Origin, source.strip}) }) {
		return nil, nil
	}
	return precondition, nil
}

// orphanRead holds the results of readOrphanPrecondition at tile.
type orphanRead struct {
	tile         string
	precondition *sheafv1.Precondition
	err          error
}

// findOrphanedReading asks every tile of strip, since any may be unavailable, lag, or be outside a limited token's scope. It returns
// the first read with a precondition, or else one that has failed, or else the zero value.
func (i *Ingester) findOrphanedReading(ctx context.Context, strip, key string) (failed orphanRead) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	defer group.Wait() // The reads use i.network.
	defer cancel()
	tiles := i.network.ListTiles(strip)
	reads := make(chan orphanRead, len(tiles))
	for _, tile := range tiles {
		group.Go(func() {
			precondition, err := i.readOrphanPrecondition(ctx, holder{tile, strip}, key)
			reads <- orphanRead{tile, precondition, err}
		})
	}
	deniedCount := 0
	for range tiles {
		read := <-reads
		isDenied := connect.CodeOf(read.err) == connect.CodePermissionDenied
		if isDenied {
			deniedCount++
		}
		if read.precondition != nil || deniedCount == len(tiles) {
			return read
		}
		if read.err != nil && !isDenied {
			failed = read
		}
	}
	return failed
}

// deleteOrphanedReading deletes every reading of key at a tile that holds an orphaned one. It forgets held if no tile does.
func (i *Ingester) deleteOrphanedReading(ctx context.Context, key string, held holder, report *Report) error {
	ctx, cancel := context.WithTimeout(ctx, i.options.computeCallTimeout())
	defer cancel()
	read := i.findOrphanedReading(ctx, held.strip, key)
	if read.err != nil {
		return read.err
	}
	if read.precondition == nil {
		delete(i.vehicles[key].holders, held)
		return nil
	}
	write := &sheafv1.Write{Strip: held.strip, Field: generate.FieldPosition, Key: key, Delete: true, Precondition: read.precondition}
	if _, err := i.store.Write(ctx, read.tile, write); err != nil {
		return err
	}
	report.DeletedCount++
	i.forgetSupersededOrphans(write)
	return nil
}
