package citysim

import (
	"context"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// ReadTimeout is the client API's default for reads and watches.
const ReadTimeout = 100 * time.Millisecond

// City is a simulated cluster with a gateway for each tile.
type City struct {
	*sim.Cluster
	Workload bench.Workload
	Source   *bench.Source
	// Gateways is by tile name.
	Gateways map[string]*Gateway
}

// Start returns a city whose tiles hold every key of workload. Its disks store nothing, so no node may restart.
func Start(ctx context.Context, shape generate.Options, settings sim.Options, workload bench.Workload) (*City, error) {
	settings.DiscardsDiskWrites = true
	return startCity(ctx, shape, settings, workload)
}

func startCity(ctx context.Context, shape generate.Options, settings sim.Options, workload bench.Workload) (*City, error) {
	file, err := generate.Generate(shape)
	if err != nil {
		return nil, err
	}
	return startCityFromFile(ctx, file, settings, workload)
}

func startCityFromFile(ctx context.Context, file *topology.File, settings sim.Options, workload bench.Workload) (_ *City, err error) {
	c := &City{Workload: workload, Gateways: map[string]*Gateway{}}
	if c.Cluster, err = StartCluster(file, settings); err != nil {
		return nil, err
	}
	if c.Source, err = bench.NewSource(c.Topology, workload); err != nil {
		return nil, err
	}
	for _, tile := range file.Tiles {
		c.Gateways[tile.Name] = NewGateway(c.Cluster, tile.Name)
	}
	c.Source.VisitPreload(func(writes []bench.Write) { c.Gateways[writes[0].Tile].LoadKeys(writes) })
	return c, waitUntilDrained(ctx, c.Cluster)
}

// Clients receives the operations of a workload.
type Clients struct {
	SendWrite func(*Gateway, bench.Write)
	// ReadOverlap and ReadTile return the callback for the result of a read that is about to be sent.
	// If they are nil, the results are discarded.
	ReadOverlap func(*topology.LocalOverlap) func(node.OverlapResult, error)
	ReadTile    func(*topology.LocalTile) func(node.TileResult, error)
}

// repeatAction runs action now, and again after each interval that it returns, unless rate is 0.
func (c *City) repeatAction(rate float64, action func() time.Duration) {
	var run func()
	run = func() { c.Schedule(action(), run) }
	if rate > 0 {
		run()
	}
}

// StartLoad starts the writes and the reads of the workload.
func (c *City) StartLoad(clients Clients) {
	sendWrite := func(write bench.Write) { clients.SendWrite(c.Gateways[write.Tile], write) }
	c.repeatAction(c.Workload.WriteRate, func() time.Duration { return c.Source.DrawWrites(sendWrite) })
	c.repeatAction(c.Workload.OverlapReadRate, func() time.Duration {
		side, interval := c.Source.DrawOverlapRead()
		owner, tile := c.Gateways[side.Tile].GetOwner()
		if tile == nil {
			return interval
		}
		request := &node.ReadOverlapRequest{Overlap: tile.OverlapsByName[side.Overlap], Timeout: ReadTimeout, Done: func(node.OverlapResult, error) {}}
		if clients.ReadOverlap != nil {
			request.Done = clients.ReadOverlap(request.Overlap)
		}
		owner.Submit(func(n *node.Node) { n.ReadOverlap(request) })
		return interval
	})
	c.repeatAction(c.Workload.TileReadRate, func() time.Duration {
		tileName, interval := c.Source.DrawTileRead()
		owner, tile := c.Gateways[tileName].GetOwner()
		if tile == nil {
			return interval
		}
		request := &node.ReadTileRequest{Tile: tile, Timeout: ReadTimeout, Done: func(node.TileResult, error) {}}
		if clients.ReadTile != nil {
			request.Done = clients.ReadTile(tile)
		}
		owner.Submit(func(n *node.Node) { n.ReadTile(request) })
		return interval
	})
}
