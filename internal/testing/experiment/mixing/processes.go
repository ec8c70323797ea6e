package mixing

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// watchTimeout is how long a watch waits for a dead neighbour before it reports the tile's own cells.
const watchTimeout = 100 * time.Millisecond

// processCluster implements cluster with one process for each node, and sees them only as a client does.
type processCluster struct {
	// ctx ends with the first failure as its cause.
	ctx       context.Context
	fail      context.CancelCauseFunc
	line      *line
	directory string
	ports     localcluster.PortAllocator
	cluster   *localcluster.Cluster
	client    *client.Client
	startTime time.Time
	watches   sync.WaitGroup
}

func startProcessCluster(ctx context.Context, l *line, options Options, scenario Scenario) (_ *processCluster, err error) {
	c := &processCluster{line: l, startTime: time.Now()}
	if c.directory, err = os.MkdirTemp(options.ParentDirectory, "sheaf-mixing-"); err != nil {
		return nil, err
	}
	c.ctx, c.fail = context.WithCancelCause(ctx)
	if err := c.startNodes(options, scenario); err != nil {
		return nil, errors.Join(err, c.close())
	}
	return c, nil
}

func (c *processCluster) startNodes(options Options, scenario Scenario) (err error) {
	file := c.line.file
	for index := range file.Nodes {
		n := &file.Nodes[index]
		if n.PeerAddress, n.ClientAddress, err = c.ports.AllocateNodeAddresses(n.Name); err != nil {
			return err
		}
	}
	clusterOptions := localcluster.Options{
		BinaryPath: options.BinaryPath, TopologyPath: filepath.Join(c.directory, "topology.json"), DataDirectory: c.directory,
		Bootstrap: true, RelayNetwork: scenario.restrictsLinks, Environment: []string{"GOMAXPROCS=1"},
		NodeFlags: []string{"--disable-shortcuts=" + strconv.FormatBool(scenario.disablesShortcuts)},
	}
	if err := localcluster.WriteTopology(clusterOptions.TopologyPath, file); err != nil {
		return err
	}
	if c.cluster, err = localcluster.Start(c.ctx, clusterOptions); err != nil {
		return err
	}
	c.client, err = client.Connect(c.ctx, client.Config{Seeds: []string{file.Nodes[0].ClientAddress}})
	return err
}

func (c *processCluster) getTime() time.Duration { return time.Since(c.startTime) }

func (c *processCluster) waitUntil(deadline time.Duration) error {
	_ = wait.Sleep(c.ctx, deadline-c.getTime()) // The cause is returned even if the deadline has passed too.
	return context.Cause(c.ctx)
}

func (c *processCluster) startWrite(tile int, key string, position int64) {
	writes := []*sheafv1.Write{client.Put(stripName, generate.FieldPosition, key, client.Integer(position))}
	c.client.WriteAsync(c.ctx, c.line.file.Tiles[tile].Name, writes, func(_ []*sheafv1.WriteResult, err error) {
		if err != nil {
			c.fail(fmt.Errorf("writing key %q to tile %d: %w", key, tile, err))
		}
	})
}

// observe watches one overlap of each live tile, and returns when every watch has sent its snapshot.
// Tiles 2k and 2k+1 watch the same overlap, so the watches' rounds carry a write no more than one hop.
func (c *processCluster) observe(tracker *tracker) error {
	file, snapshots := c.line.file, make(chan struct{}, c.line.countTiles())
	watchCount := 0
	for tile := range file.Tiles {
		if tracker.isDead[tile] {
			continue
		}
		watchCount++
		request := &sheafv1.WatchRequest{Tile: file.Tiles[tile].Name, Overlaps: []string{c.line.getWatchedOverlap(tile)}, TimeoutMs: uint32(watchTimeout.Milliseconds())}
		reportSnapshot := sync.OnceFunc(func() { snapshots <- struct{}{} })
		c.watches.Go(func() {
			c.fail(c.client.Watch(c.ctx, request, func(event *sheafv1.WatchEvent) error {
				reportSnapshot()
				for _, changed := range event.GetCells() {
					tracker.recordArrival(tile, changed.GetKey(), changed.GetValue().GetInteger(), c.getTime())
				}
				return nil
			}))
		})
	}
	for range watchCount {
		select {
		case <-snapshots:
		case <-c.ctx.Done():
		}
	}
	return context.Cause(c.ctx)
}

func (c *processCluster) readCell(tile int, key string) (state cellState, err error) {
	response, err := c.client.ReadTile(c.ctx, &sheafv1.ReadTileRequest{
		Tile: c.line.file.Tiles[tile].Name, Local: true, Keys: []*sheafv1.CellKey{{Strip: stripName, Field: generate.FieldPosition, Key: key}},
	})
	for _, found := range response.GetCells() {
		if found.GetVersion() != nil {
			state = cellState{found.GetValue().GetInteger(), []string{found.GetVersion().GetOrigin()}}
		}
		for _, conflict := range found.GetConflicts() {
			state.origins = append(state.origins, conflict.GetVersion().GetOrigin())
		}
	}
	slices.Sort(state.origins)
	return state, err
}

func (c *processCluster) countMessages() (counts MessageCounts, err error) {
	const metric = "sheaf_peer_sent_packets_total"
	err = c.visitMetrics(func(series string, value float64) {
		if series == fmt.Sprintf("%s{class=%q}", metric, wire.ClassGossip) {
			counts.Broadcast += value
		}
	})
	return counts, err
}

func (c *processCluster) getIdlePeriod() time.Duration { return probeInterval }

func (c *processCluster) readMaxHopCount() (hopCount int, err error) {
	err = c.visitMetrics(func(series string, value float64) {
		if series == "sheaf_broadcast_max_hops" {
			hopCount = max(hopCount, int(value))
		}
	})
	return hopCount, err
}

// visitMetrics scrapes the running nodes at once, and calls visit for one sample at a time.
func (c *processCluster) visitMetrics(visit func(series string, value float64)) error {
	var mutex sync.Mutex
	var scrapes sync.WaitGroup
	for _, n := range c.cluster.Nodes() {
		if n.IsRunning() {
			scrapes.Go(func() {
				if err := c.cluster.ScrapeMetrics(c.ctx, n, func(series string, value float64) {
					mutex.Lock()
					defer mutex.Unlock()
					visit(series, value)
				}); err != nil {
					c.fail(fmt.Errorf("scraping node %q: %w", n.Name(), err))
				}
			})
		}
	}
	scrapes.Wait()
	return context.Cause(c.ctx)
}

func (c *processCluster) kill(nodes []string) {
	for _, name := range nodes {
		localcluster.Group{c.cluster.Node(name)}.Kill()
	}
}

func (c *processCluster) restrictLinks(links map[nodePair]bool) {
	if c.cluster.Network().Heal(); links == nil {
		return
	}
	names := c.cluster.Nodes().Names()
	for _, from := range names {
		c.cluster.Network().CutOneWay([]string{from}, slices.DeleteFunc(slices.Clone(names), func(to string) bool { return links[nodePair{from, to}] }))
	}
}

func (c *processCluster) close() error {
	c.fail(nil)
	c.watches.Wait()
	if c.client != nil {
		c.client.Close()
	}
	if c.cluster != nil {
		c.cluster.Close()
	}
	c.ports.Release()
	return os.RemoveAll(c.directory)
}
