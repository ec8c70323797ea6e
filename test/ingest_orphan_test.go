package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/ingest"
)

// The trains change their line after their station's tile was removed. One of the two remaining tiles refuses reads, and
// the other lags: it has none of their readings.
func TestIngestDeletesOrphanedReadingsAtATileThatHoldsThem(t *testing.T) {
	const trainCount, removedTile, holdingTile = 20, "terminus_T", "market-old_M"
	var spurVehicles, ringVehicles, readings []string
	for index := range trainCount {
		id := fmt.Sprint(10 + index)
		spurVehicles, ringVehicles = append(spurVehicles, formatSpurVehicle(id, "T", 0)), append(ringVehicles, strings.Replace(ringVehicle, `"a"`, `"`+id+`"`, 1))
		readings = append(readings, id+"@"+removedTile)
	}
	f := startImportedRing(t)
	f.ingestRecordings(0, nil, spurVehicles).checkSuccess(fmt.Sprint("written ", trainCount))
	f.waitForSpurReadings(readings...)
	topologyPath := f.editGeneration(func(file *topology.File) {
		file.Tiles = slices.DeleteFunc(file.Tiles, func(tile topology.TileSpec) bool { return tile.Name == removedTile })
		file.Overlaps = slices.DeleteFunc(file.Overlaps, func(overlap topology.OverlapSpec) bool { return slices.Contains(overlap.Tiles, removedTile) })
	})
	f.runCommand("topology", "apply", topologyPath, "--delete-data", "--address", f.Node("n2").ClientAddress()).checkSuccess()

	var isRefusing atomic.Bool
	alterReads := connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			read, isRead := request.Any().(*sheafv1.ReadTileRequest)
			switch {
			case !isRead || len(read.Keys) == 0 || read.Tile == holdingTile && !isRefusing.Load():
				return next(ctx, request)
			case read.Tile == holdingTile:
				return nil, connect.NewWireError(connect.CodeInvalidArgument, errors.New("injected failure"))
			}
			return connect.NewResponse(new(sheafv1.ReadTileResponse)), nil
		}
	})
	path := filepath.Join(t.TempDir(), "vehicles.pb")
	checkNoError(t, os.WriteFile(path, encodeFeed(t, 0, ringVehicles...), 0o600))
	store := f.connect(client.Config{CallOptions: []connect.ClientOption{connect.WithInterceptors(alterReads)}})
	ingester := ingest.New(store, ingest.Options{Sources: []ingest.Source{ingest.Source(path)}, Interval: time.Millisecond, MaxAge: time.Minute})
	checkNoError(t, ingester.UpdateNetwork(f.ctx))

	isRefusing.Store(true)
	waitUntil(t, func() error {
		if _, err := ingester.RunRound(f.ctx); err == nil || !strings.Contains(err.Error(), "injected failure") {
			return errors.Join(errors.New("the round lacks the injected failure"), err)
		}
		return nil
	})
	f.waitForSpurReadings(readings...)
	isRefusing.Store(false)
	waitUntil(t, func() error {
		_, err := ingester.RunRound(f.ctx)
		// The tile has the reading that the altered read hides. One that really lags would accept the delete, and keep the reading.
		if connect.CodeOf(err) == connect.CodeFailedPrecondition {
			t.Fatalf("a delete has gone to the tile that lacks the reading: %v", err)
		}
		return err
	})
	f.waitForSpurReadings()
}
