package bench

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/sarnhold-transit/sheafstore/client"
)

// maxConcurrentConnectCount bounds the clients of a shard that fetch their routes at the same time.
const maxConcurrentConnectCount = 16

// clientGroup holds clients that each serve a few neighbouring tiles, as gateways and dispatchers do.
type clientGroup struct {
	clients []*client.Client
	// clientsByTile is by tile index, and nil for a tile that the group does not serve.
	clientsByTile []*client.Client
}

func (g *clientGroup) getClient(t *tile) *client.Client { return g.clientsByTile[t.index] }

func (g *clientGroup) closeClients() {
	for _, store := range g.clients {
		if store != nil {
			store.Close()
		}
	}
}

// listWrittenAndReadTiles may repeat a tile.
func (p *plan) listWrittenAndReadTiles() []*tile {
	tiles := slices.Clone(p.tiles)
	for _, r := range p.routes {
		tiles = append(tiles, r.member.tile)
	}
	for _, o := range p.readOverlaps {
		tiles = append(tiles, o.tiles[:]...)
	}
	return tiles
}

// listWatchedTiles may repeat a tile.
func (p *plan) listWatchedTiles() (tiles []*tile) {
	for _, watched := range p.watchers {
		tiles = append(tiles, watched.getTile())
	}
	return tiles
}

// divideTiles returns the tiles of each client of this shard. The shard's share of totalClientCount is that of the
// topology's tiles, and at least one.
func (p *plan) divideTiles(tiles []*tile, totalClientCount int) (groups [][]*tile) {
	slices.SortFunc(tiles, func(a, b *tile) int { return int(a.index - b.index) })
	tiles = sortByLocation(slices.Compact(tiles))
	share := math.Round(float64(totalClientCount) * float64(len(p.tiles)) / float64(len(p.model.tiles)))
	count := min(max(int(share), 1), len(tiles))
	for index := range count {
		groups = append(groups, tiles[index*len(tiles)/count:(index+1)*len(tiles)/count])
	}
	return groups
}

// connectGroup returns clients that have the routes of their tiles, so that the load causes no first fetch.
func (r *run) connectGroup(ctx context.Context, groups [][]*tile, retryTimeout time.Duration, codec connect.Codec) (*clientGroup, error) {
	g := &clientGroup{clients: make([]*client.Client, len(groups)), clientsByTile: make([]*client.Client, len(r.model.tiles))}
	connections, ctx := errgroup.WithContext(ctx)
	connections.SetLimit(maxConcurrentConnectCount)
	for index, tiles := range groups {
		connections.Go(func() error {
			store, err := r.connect(ctx, retryTimeout, codec, tiles[0].node)
			if err != nil {
				return err
			}
			g.clients[index] = store
			for _, t := range tiles {
				g.clientsByTile[t.index] = store
			}
			return resolveRoutes(ctx, store, tiles)
		})
	}
	if err := connections.Wait(); err != nil {
		g.closeClients()
		return nil, err
	}
	return g, nil
}

// resolveRoutes asks concurrently, so that the tiles share their topology requests.
func resolveRoutes(ctx context.Context, store *client.Client, tiles []*tile) error {
	var group errgroup.Group
	for _, t := range tiles {
		group.Go(func() error {
			if _, err := store.GetAddress(ctx, t.name); err != nil {
				return fmt.Errorf("resolve the route of tile %q: %w", t.name, err)
			}
			return nil
		})
	}
	return group.Wait()
}
