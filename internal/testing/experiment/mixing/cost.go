package mixing

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

const (
	// maxJunctionSize separates the junctions of a generated city from its lines.
	maxJunctionSize = 8
	// minCityTileCount gives a city at least one line.
	minCityTileCount = 4 * maxJunctionSize
	// drainDuration lets the last writes of a window reach every watcher.
	drainDuration = 2 * time.Second
)

// Work counts what the nodes of a city do. A datagram with an exchange counts as one, whatever else it carries.
type Work struct{ Broadcasts, Acknowledgements, Exchanges, Replication, Fsyncs float64 }

// CountDatagrams returns the datagrams of all kinds.
func (w Work) CountDatagrams() float64 {
	return w.Broadcasts + w.Acknowledgements + w.Exchanges + w.Replication
}

// addScaled returns w + factor*other.
func (w Work) addScaled(other Work, factor float64) Work {
	return Work{
		w.Broadcasts + factor*other.Broadcasts, w.Acknowledgements + factor*other.Acknowledgements,
		w.Exchanges + factor*other.Exchanges, w.Replication + factor*other.Replication, w.Fsyncs + factor*other.Fsyncs,
	}
}

// Cost is what the mean write to one kind of wide strip causes in a city whose overlaps are all watched.
type Cost struct {
	Kind                    string
	TileCount, OverlapCount float64
	// Actual is net of the idle city, so a message that replaces a heartbeat is free. Minimum counts a
	// commit on each tile and a round on each overlap. It assumes that the rounds deliver the write.
	Actual, Minimum Work
	// Latencies holds, in increasing order, the time from each write until every watcher of its strip
	// had an agreed event with it.
	Latencies []time.Duration
}

// cityStrip is a wide strip, with its state on each of its tiles.
type cityStrip struct {
	members      []cityMember
	overlapCount int
}

type cityMember struct {
	node  *sim.Node
	strip *topology.LocalStrip
}

// watchedCity is a simulated city in the reference layout, with a watcher on one side of each overlap.
type watchedCity struct {
	cluster *sim.Cluster
	random  *rand.Rand
	work    Work
	// missingOverlaps holds, for each key on its way, the overlaps that have not agreed on it.
	missingOverlaps map[string]map[topology.OverlapID]bool
	sentAt          map[string]time.Duration
	latencies       []time.Duration
}

// MeasureCosts writes to the junctions of a simulated city and then to its lines, at the rates of the city load.
func MeasureCosts(ctx context.Context, tileCount int, seed uint64) ([]Cost, error) {
	if tileCount < minCityTileCount {
		return nil, fmt.Errorf("tile count is %d, expected at least %d", tileCount, minCityTileCount)
	}
	file, err := generate.Generate(generate.Options{TileCount: tileCount, Seed: seed})
	if err != nil {
		return nil, err
	}
	c := &watchedCity{
		random:          rand.New(rand.NewPCG(seed, 2)),
		missingOverlaps: map[string]map[topology.OverlapID]bool{}, sentAt: map[string]time.Duration{},
	}
	if c.cluster, err = startSimulation(file, sim.NewOptions(seed)); err != nil {
		return nil, err
	}
	c.cluster.OnSend, c.cluster.OnDurable = c.countDatagram, func(*sim.Node, []byte) { c.work.Fsyncs++ }
	c.startWatches(file)
	c.cluster.RunFor(drainDuration)
	idle, workload := c.runWindow(), bench.NewWorkload(tileCount)
	junctions, lines := c.listStrips()
	junctionCost, err := c.measureCost(ctx, "junction", junctions, workload.JunctionShare*workload.WriteRate, idle)
	if err != nil {
		return nil, err
	}
	lineCost, err := c.measureCost(ctx, "line", lines, workload.WideRate, idle)
	return []Cost{junctionCost, lineCost}, err
}

func (c *watchedCity) countDatagram(_ *sim.Node, datagram wire.Datagram) {
	count := &c.work.Replication
	_, frames, _ := wire.DecodeHeader(datagram.Payload)
	_ = codec.VisitFrames(frames, func(frame []byte) error {
		switch messageType := wire.MessageType(frame[0]); {
		case count == &c.work.Exchanges:
		case messageType == wire.TypeBroadcast:
			count = &c.work.Broadcasts
		case messageType == wire.TypeBroadcastAck:
			count = &c.work.Acknowledgements
		case messageType == wire.TypeExchange || datagram.Class != wire.ClassCommit:
			count = &c.work.Exchanges
		}
		return nil
	})
	*count++
}

// startWatches gives each tile one watch, of the overlaps for which a coin has chosen its side.
func (c *watchedCity) startWatches(file *topology.File) {
	overlapsByTile := map[string][]*topology.LocalOverlap{}
	for _, overlap := range file.Overlaps {
		tile := overlap.Tiles[c.random.IntN(len(overlap.Tiles))]
		overlapsByTile[tile] = append(overlapsByTile[tile], c.cluster.GetOwner(tile).Local.TilesByName[tile].OverlapsByName[overlap.Name])
	}
	for _, tile := range slices.Sorted(maps.Keys(overlapsByTile)) {
		submitWatch(c.cluster, c.cluster.GetOwner(tile), overlapsByTile[tile], c)
	}
}

// IsFull implements node.WatchSink.
func (c *watchedCity) IsFull() bool { return false }

// End implements node.WatchSink.
func (c *watchedCity) End(err error) { c.cluster.Failf("a watch of a healthy city ended: %w", err) }

// Deliver implements node.WatchSink.
func (c *watchedCity) Deliver(event node.WatchEvent) {
	if event.Status != node.StatusAgreed {
		c.cluster.Failf("overlap %q of a healthy city is unsettled with reason %v", event.Overlap.Name, event.Reason)
	}
	for _, changed := range event.Cells {
		missing := c.missingOverlaps[changed.Name]
		if delete(missing, event.Overlap.ID); missing != nil && len(missing) == 0 {
			c.latencies = append(c.latencies, c.cluster.Now()-c.sentAt[changed.Name])
			delete(c.missingOverlaps, changed.Name)
		}
	}
}

func (c *watchedCity) listStrips() (junctions, lines []*cityStrip) {
	strips := map[topology.StripID]*cityStrip{}
	for _, tile := range c.cluster.Topology.File.Tiles {
		n := c.cluster.GetOwner(tile.Name)
		for _, strip := range n.Local.TilesByName[tile.Name].Strips {
			if len(strip.Members) < gossip.MinWideStripSize {
				continue
			}
			if strips[strip.ID] == nil {
				if strips[strip.ID] = new(cityStrip); len(strip.Members) <= maxJunctionSize {
					junctions = append(junctions, strips[strip.ID])
				} else {
					lines = append(lines, strips[strip.ID])
				}
			}
			s, member := strips[strip.ID], cityMember{node: n, strip: strip}
			for _, overlap := range strip.Overlaps {
				if overlap.IsCoordinator {
					s.overlapCount++
				}
			}
			s.members = append(s.members, member)
		}
	}
	return junctions, lines
}

// runWindow returns the work of the next heartbeatPeriod.
func (c *watchedCity) runWindow() Work {
	c.work = Work{}
	c.cluster.RunFor(heartbeatPeriod)
	return c.work
}

func (c *watchedCity) measureCost(ctx context.Context, kind string, strips []*cityStrip, writesPerSecond float64, idle Work) (Cost, error) {
	writeCount := int(writesPerSecond * heartbeatPeriod.Seconds())
	cost, share := Cost{Kind: kind}, 1/float64(writeCount)
	for index := range writeCount {
		s := strips[index%len(strips)]
		origin := s.members[c.random.IntN(len(s.members))]
		c.cluster.Schedule(time.Duration(c.random.Int64N(int64(heartbeatPeriod))), func() { c.startWrite(s, origin, kind+strconv.Itoa(index)) })
		tileCount, overlapCount := float64(len(s.members)), float64(s.overlapCount)
		cost.TileCount, cost.OverlapCount = cost.TileCount+share*tileCount, cost.OverlapCount+share*overlapCount
		cost.Minimum = cost.Minimum.addScaled(Work{Exchanges: 2 * overlapCount, Replication: 2 * tileCount, Fsyncs: 2 * tileCount}, share)
	}
	c.latencies = nil
	cost.Actual = Work{}.addScaled(c.runWindow().addScaled(idle, -1), share)
	c.cluster.RunFor(drainDuration)
	if cost.Latencies = slices.Sorted(slices.Values(c.latencies)); len(cost.Latencies) != writeCount {
		c.cluster.Failf("%d of %d writes to a %s were agreed on every overlap within %v", len(cost.Latencies), writeCount, kind, drainDuration)
	}
	return cost, cmp.Or(c.cluster.Err(), ctx.Err())
}

func (c *watchedCity) startWrite(s *cityStrip, origin cityMember, name string) {
	c.missingOverlaps[name], c.sentAt[name] = map[topology.OverlapID]bool{}, c.cluster.Now()
	for _, member := range s.members {
		for _, overlap := range member.strip.Overlaps {
			c.missingOverlaps[name][overlap.ID] = true
		}
	}
	key := node.Key{Strip: origin.strip, Field: origin.node.Local.FieldsByName[generate.FieldPosition], Name: name}
	submitWrite(c.cluster, origin.node, key, cell.NewInteger(c.random.Int64N(maxPosition)))
}
