package mixing

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// simulatedCluster implements cluster with the simulator.
type simulatedCluster struct {
	ctx          context.Context
	cluster      *sim.Cluster
	line         *line
	tilesByOwner map[*sim.Node][]int
	counts       MessageCounts
	links        map[nodePair]bool
	// needsWatches makes the next observe start the watches.
	needsWatches bool
}

// startSimulation returns a cluster whose nodes are ready. Their disks store nothing.
func startSimulation(file *topology.File, options sim.Options) (*sim.Cluster, error) {
	compiled, err := topology.Compile(file)
	if err != nil {
		return nil, err
	}
	options.DiscardsDiskWrites = true
	cluster := sim.NewCluster(compiled, options)
	cluster.StartAll()
	if !cluster.WaitUntilReady(startTimeout) {
		return nil, cmp.Or(cluster.Err(), errors.New("the simulated nodes did not become ready"))
	}
	return cluster, nil
}

// submitWrite sends a write to the owner of its key. Its failure fails the cluster.
func submitWrite(cluster *sim.Cluster, owner *sim.Node, key node.Key, value cell.Value) {
	owner.Submit(func(machine *node.Node) {
		machine.Write(&node.WriteRequest{
			Tile: key.Strip.Tile, Writes: []node.Write{{Key: key, Value: value}},
			Done: func(_ node.WriteResults, err error) {
				if err != nil {
					cluster.Failf("writing key %q to tile %q: %w", key.Name, key.Strip.Tile.Name, err)
				}
			},
		})
	})
}

func submitWatch(cluster *sim.Cluster, owner *sim.Node, overlaps []*topology.LocalOverlap, sink node.WatchSink) {
	request := &node.WatchRequest{Tile: overlaps[0].Tile, Overlaps: overlaps, Timeout: watchTimeout, HeartbeatInterval: agreement.MaxCheckInterval, Sink: sink}
	owner.Submit(func(machine *node.Node) {
		if _, err := machine.StartWatch(request); err != nil {
			cluster.Failf("watching tile %q: %w", request.Tile.Name, err)
		}
	})
}

// discardingSink is a node.WatchSink that ignores its events.
type discardingSink struct{}

func (discardingSink) IsFull() bool            { return false }
func (discardingSink) End(error)               {}
func (discardingSink) Deliver(node.WatchEvent) {}

func startSimulatedCluster(ctx context.Context, l *line, options sim.Options, disablesShortcuts bool) (*simulatedCluster, error) {
	options.Configure = func(config *node.Config) { config.DisableShortcuts = disablesShortcuts }
	cluster, err := startSimulation(l.file, options)
	if err != nil {
		return nil, err
	}
	c := &simulatedCluster{ctx: ctx, cluster: cluster, line: l, needsWatches: true, tilesByOwner: map[*sim.Node][]int{}}
	for tile := range l.countTiles() {
		c.tilesByOwner[c.getOwner(tile)] = append(c.tilesByOwner[c.getOwner(tile)], tile)
	}
	c.cluster.OnSend = c.countDatagram
	c.cluster.Network.Intercept = func(packet *sim.Packet) bool {
		return c.links != nil && !c.links[nodePair{packet.From.Name, packet.To.Name}]
	}
	return c, nil
}

// countDatagram counts each message of a datagram.
func (c *simulatedCluster) countDatagram(_ *sim.Node, datagram wire.Datagram) {
	_, frames, _ := wire.DecodeHeader(datagram.Payload)
	_ = codec.VisitFrames(frames, func(frame []byte) error {
		var broadcast wire.Broadcast
		switch messageType := wire.MessageType(frame[0]); {
		case (messageType == wire.TypeBroadcast || messageType == wire.TypeBroadcastAck) && broadcast.Decode(frame[1:]) == nil && broadcast.Kind == wire.BroadcastNotice:
			c.counts.Notice++
		case messageType == wire.TypeBroadcast || messageType == wire.TypeBroadcastAck:
			c.counts.Broadcast++
		case messageType == wire.TypePing || messageType == wire.TypePong:
			c.counts.Ping++
		case datagram.Class == wire.ClassCommit:
			c.counts.Replication++
		default:
			c.counts.Overlap++
		}
		return nil
	})
}

func (c *simulatedCluster) getOwner(tile int) *sim.Node {
	return c.cluster.GetNode(c.line.getOwner(tile))
}

func (c *simulatedCluster) resolveKey(tile int, name string) node.Key {
	local := c.getOwner(tile).Local
	strip := local.TilesByName[c.line.file.Tiles[tile].Name].StripsByName[stripName]
	return node.Key{Strip: strip, Field: local.FieldsByName[generate.FieldPosition], Name: name}
}

func (c *simulatedCluster) getTime() time.Duration { return c.cluster.Now() }

func (c *simulatedCluster) waitUntil(deadline time.Duration) error {
	c.cluster.RunFor(max(deadline-c.cluster.Now(), 0))
	return cmp.Or(c.cluster.Err(), c.ctx.Err())
}

func (c *simulatedCluster) startWrite(tile int, name string, position int64) {
	submitWrite(c.cluster, c.getOwner(tile), c.resolveKey(tile, name), cell.NewInteger(position))
}

// observe watches every live tile, and reads a node's tiles after each datagram and each fsync, which are what can change them.
func (c *simulatedCluster) observe(tracker *tracker) error {
	for tile, spec := range c.line.file.Tiles {
		if owner := c.getOwner(tile); !tracker.isDead[tile] && c.needsWatches {
			overlap := owner.Local.TilesByName[spec.Name].OverlapsByName[c.line.getWatchedOverlap(tile)]
			submitWatch(c.cluster, owner, []*topology.LocalOverlap{overlap}, discardingSink{})
		}
	}
	c.needsWatches = false
	inspectNode := func(n *sim.Node) {
		c.cluster.Schedule(0, func() {
			for _, tile := range c.tilesByOwner[n] {
				for _, key := range tracker.listMissingKeys(tile) {
					if state, err := c.readCell(tile, key); err != nil {
						c.cluster.Failf("reading key %q of tile %d: %w", key, tile, err)
					} else if len(state.origins) > 0 {
						tracker.recordArrival(tile, key, state.position, c.getTime())
					}
				}
			}
		})
	}
	c.cluster.OnReceive = func(packet *sim.Packet) { inspectNode(packet.To) }
	c.cluster.OnDurable = func(n *sim.Node, _ []byte) { inspectNode(n) }
	return nil
}

func (c *simulatedCluster) readCell(tile int, name string) (state cellState, _ error) {
	key := c.resolveKey(tile, name)
	for index, sibling := range key.Strip.AppendSiblings(nil, key.Field, c.getOwner(tile).StateMachine().InspectTiles().InspectCell(key)) {
		if state.origins = append(state.origins, sibling.Origin); index == 0 {
			state.position = sibling.Value.Integer()
		}
	}
	slices.Sort(state.origins)
	return state, nil
}

func (c *simulatedCluster) countMessages() (MessageCounts, error) { return c.counts, nil }

// getIdlePeriod returns a common multiple of the probe interval and heartbeatPeriod.
func (c *simulatedCluster) getIdlePeriod() time.Duration {
	return probeInterval * (heartbeatPeriod / time.Second)
}

func (c *simulatedCluster) readMaxHopCount() (hopCount int, err error) {
	for _, n := range c.cluster.Nodes {
		if n.IsRunning() {
			hopCount = max(hopCount, int(n.StateMachine().Summarize().MaxBroadcastHopCount))
		}
	}
	return hopCount, nil
}

func (c *simulatedCluster) kill(nodes []string) {
	for _, name := range nodes {
		c.cluster.GetNode(name).Crash()
	}
}

func (c *simulatedCluster) restrictLinks(links map[nodePair]bool) { c.links = links }

func (c *simulatedCluster) close() error { return nil }
