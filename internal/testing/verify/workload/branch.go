package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

const (
	// branchWritesPerSecond applies during a change. Each write adds a key, so at other times only idleWriteShare are sent.
	branchWritesPerSecond = 300
	idleWriteShare        = 0.1
	branchReadsPerSecond  = 10
)

// Branch is the clients of the tiles that a run removes and adds again. They write each key once, and read whole tiles.
type Branch struct {
	// Model is the last generation of the branch that was applied, or nil.
	Model atomic.Pointer[model.Model]
	// Workload supplies the nodes.
	Workload   atomic.Pointer[Workload]
	IsChanging atomic.Bool
}

// Run writes and reads until ctx ends.
func (b *Branch) Run(ctx context.Context) {
	var group sync.WaitGroup
	w := b.Workload.Load()
	group.Go(func() {
		startAtRate(ctx, w.newRandom(), branchWritesPerSecond, func(random *rand.Rand) {
			if current := b.Model.Load(); current != nil && (b.IsChanging.Load() || w.findIdleTime() == 0 && random.Float64() < idleWriteShare) {
				b.writeKey(ctx, random, current)
			}
		})
	})
	startAtRate(ctx, w.newRandom(), branchReadsPerSecond, func(random *rand.Rand) {
		if current := b.Model.Load(); current != nil {
			b.readTile(ctx, random, Choose(random, current.File.Tiles).Name)
		}
	})
	group.Wait()
}

func (b *Branch) writeKey(ctx context.Context, random *rand.Rand, current *model.Model) {
	w, tile := b.Workload.Load(), current.Tiles[Choose(random, current.File.Tiles).Name]
	client, serial := w.chooseLiveNode(random), int64(w.valueCount.Add(1))
	recordCall(ctx, route{nodeClient: client}, history.KindBranchWrite, client.chooseProtocol(random).Write, &sheafv1.WriteRequest{
		Tile: tile.Name, Writes: []*sheafv1.Write{{
			Strip: Choose(random, tile.Strips).Name, Field: Choose(random, current.File.Fields).Name, Key: fmt.Sprint(serial),
			Value: &sheafv1.Value{Kind: &sheafv1.Value_Integer{Integer: serial}},
		}},
	})
}

// readTile records all pages of the tile as one response, and reports whether every overlap was agreed in each.
func (b *Branch) readTile(ctx context.Context, random *rand.Rand, tile string) bool {
	client := b.Workload.Load().chooseLiveNode(random)
	response, failure := recordCall(ctx, route{nodeClient: client}, history.KindBranchRead,
		func(ctx context.Context, _ *sheafv1.ReadTileRequest) (*sheafv1.ReadTileResponse, error) {
			whole := &sheafv1.ReadTileResponse{}
			for token := ""; ; {
				page, err := client.grpc.ReadTile(ctx, &sheafv1.ReadTileRequest{Tile: tile, PageToken: token})
				whole.Cells, whole.Overlaps = append(whole.Cells, page.GetCells()...), append(whole.Overlaps, page.GetOverlaps()...)
				if token = page.GetNextPageToken(); token == "" {
					return whole, err
				}
			}
		}, &sheafv1.ReadTileRequest{Tile: tile})
	return failure == nil && history.IsAgreed(response)
}

// ReadUntilAgreed reads each tile until its overlaps are agreed. Once ctx has ended, each gets one read.
func (b *Branch) ReadUntilAgreed(ctx context.Context) {
	current, random := b.Model.Load(), b.Workload.Load().newRandom()
	for index := 0; current != nil && index < len(current.File.Tiles); {
		if b.readTile(ctx, random, current.File.Tiles[index].Name) || !Sleep(ctx, failureDelay) {
			index++
		}
	}
}
