package trains

import (
	"context"
	"fmt"
	"sync"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
)

// gateway moves the trains of one tile.
type gateway struct {
	*run
	tile int
	// views holds the tile's borders by overlap name.
	views map[string]*borderView
	// departures receives the trips that begin at this tile, when they are due.
	departures chan *trip
}

func newGateway(r *run, tile int) *gateway {
	g := &gateway{run: r, tile: tile, views: map[string]*borderView{}}
	for border := max(tile-1, 0); border <= min(tile, r.getLastStep()-1); border++ {
		g.views[r.file.Overlaps[border].Name] = newBorderView(r.line, border, tile)
	}
	if len(g.views) == 1 {
		g.departures = make(chan *trip, len(r.trips))
	}
	return g
}

// serveWithRestarts returns when ctx ends. The gateways' restarts are spread evenly over the departures.
func (g *gateway) serveWithRestarts(ctx context.Context) {
	for count := 0; ctx.Err() == nil; count++ {
		var restart <-chan time.Time
		if count < g.options.RestartCount {
			share := (float64(count) + (float64(g.tile)+0.5)/float64(len(g.file.Tiles))) / float64(g.options.RestartCount)
			restart = time.After(time.Duration(share*float64(g.options.Duration)) - g.readClock())
		}
		g.serveUntilRestart(ctx, restart)
	}
}

// serveUntilRestart is one life of a gateway's process: new connections, new producers and a new snapshot.
func (g *gateway) serveUntilRestart(ctx context.Context, restart <-chan time.Time) {
	store, err := client.Connect(ctx, g.clientConfig)
	if err != nil {
		g.abort(err)
		return
	}
	defer store.Close()
	// calls counts the watch and the unfinished writes.
	var calls sync.WaitGroup
	defer calls.Wait()
	watchCtx, cancelWatch := context.WithCancel(ctx)
	defer cancelWatch()

	tileName := g.file.Tiles[g.tile].Name
	sendStep := func(o offer) {
		step := g.getStep(o.trip, g.tile)
		if !o.trip.sentCount.CompareAndSwap(int32(step), int32(step+1)) {
			return
		}
		if step > 0 {
			now := g.readClock()
			g.recordHandover(now - time.Duration(o.trip.sentAt.Swap(int64(now))))
		}
		calls.Add(1)
		store.WriteAsync(ctx, tileName, g.buildStep(o.trip, g.tile, o.position, o.control), func(_ []*sheafv1.WriteResult, err error) {
			defer calls.Done()
			if err != nil {
				g.abort(fmt.Errorf("write key %q at tile %q: %w", o.trip.formatKey(), tileName, err))
				return
			}
			if o.trip.recordAcknowledgement(step); step == g.getLastStep() {
				g.arrivalCount.Add(1)
			}
		})
	}
	calls.Go(func() {
		err := store.Watch(watchCtx, &sheafv1.WatchRequest{Tile: tileName}, func(event *sheafv1.WatchEvent) error {
			offers, err := g.views[event.Overlap].applyEvent(event)
			if err != nil {
				g.abort(fmt.Errorf("wrong event of overlap %q at tile %q: %w", event.Overlap, tileName, err))
			}
			for _, o := range offers {
				sendStep(o)
			}
			return err
		})
		if watchCtx.Err() == nil {
			g.abort(fmt.Errorf("watch tile %q: %w", tileName, err))
		}
	})
	for {
		select {
		case <-ctx.Done():
			return
		case <-restart:
			return
		case t := <-g.departures:
			sendStep(offer{trip: t})
		}
	}
}
