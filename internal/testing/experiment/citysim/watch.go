package citysim

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// Sink receives the events of one tile, from whichever node owns it.
type Sink interface {
	// Deliver receives an event of owner.
	Deliver(owner *sim.Node, event node.WatchEvent)
	// Interrupt reports that the watch has lost its owner. The next events are the new owner's snapshots.
	Interrupt()
}

// tileWatch moves a watch to each new owner of its tile, as the Go client does.
type tileWatch struct {
	sink           Sink
	overlapIndexes []int
	current        *ownerWatch
}

// ownerWatch is the part of a tileWatch on one owner. It implements node.WatchSink.
type ownerWatch struct {
	*tileWatch
	owner  *sim.Node
	handle *node.Watch
}

func (*ownerWatch) IsFull() bool { return false }

func (w *ownerWatch) Deliver(event node.WatchEvent) {
	if w.current == w {
		w.sink.Deliver(w.owner, event)
	}
}

func (w *ownerWatch) End(error) {
	if w.current == w {
		w.current = nil
		w.sink.Interrupt()
	}
}

func (w *tileWatch) moveToOwner(gateway *Gateway) {
	if previous := w.current; previous != nil {
		previous.End(nil)
		previous.owner.Submit(func(n *node.Node) {
			if previous.handle != nil {
				n.StopWatch(previous.handle)
			}
		})
	}
	owner, tile := gateway.GetOwner()
	next := &ownerWatch{tileWatch: w, owner: owner}
	request := &node.WatchRequest{Tile: tile, Timeout: ReadTimeout, HeartbeatInterval: agreement.MaxCheckInterval, Sink: next}
	for _, index := range w.overlapIndexes {
		request.Overlaps = append(request.Overlaps, tile.Overlaps[index])
	}
	w.current = next
	owner.Submit(func(n *node.Node) {
		var err error
		if next.handle, err = n.StartWatch(request); isNotOwner(err) {
			next.End(err)
		} else if err != nil {
			gateway.cluster.Failf("start a watch of tile %q: %w", tile.Name, err)
		}
	})
}

// StartWatches starts one watch on each tile that has watched overlaps, with the sink that newSink returns.
func (c *City) StartWatches(newSink func(tile *topology.LocalTile, overlapIndexes []int) Sink) {
	var gateways []*Gateway
	watches := map[*Gateway]*tileWatch{}
	for _, side := range c.Source.ListWatches() {
		g := c.Gateways[side.Tile]
		if watches[g] == nil {
			gateways, watches[g] = append(gateways, g), new(tileWatch)
		}
		watches[g].overlapIndexes = append(watches[g].overlapIndexes, g.Tile.OverlapsByName[side.Overlap].Index)
	}
	for _, g := range gateways {
		watches[g].sink = newSink(g.Tile, watches[g].overlapIndexes)
		watches[g].moveToOwner(g)
	}
	c.OnOwnerEpochBegin = func(_ *sim.Node, tile *topology.LocalTile, _ uint64) {
		g := c.Gateways[tile.Name]
		if g.OwnerChangedAt = c.Now(); watches[g] != nil {
			c.Schedule(0, func() { watches[g].moveToOwner(g) })
		}
	}
}
