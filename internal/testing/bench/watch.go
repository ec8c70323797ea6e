package bench

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// watchPollInterval is how often the start and the end of a run check the watchers.
const watchPollInterval = 20 * time.Millisecond

// watcher follows one side of an overlap.
type watcher struct {
	index int32
	side  side
	// views holds the overlap's strips that this shard owns, by name.
	views map[string]stripView
	// unsettled holds the siblings that unsettled events delivered. The next agreed event lists only
	// what changed since, so it confirms these too.
	unsettled map[uint32][]observation
	// agreedEventCount lets other goroutines wait for agreed events.
	agreedEventCount atomic.Int64
	heal             healTimer
	// agreedAt is the time of the latest agreed event.
	agreedAt time.Duration
}

// tileWatch is the one Watch call of a tile.
type tileWatch struct {
	*run
	tile     *tile
	watchers map[string]*watcher
	events   chunkList[observation]
	counts   ReadCounts
	siblings []observation
	// longestGaps holds FaultResult.WatchGap for each fault.
	longestGaps []time.Duration
}

// watchGroup is the watches of a shard.
type watchGroup struct {
	watchers []*watcher
	watches  []*tileWatch
	// ctx ends when a watch fails for good.
	ctx    context.Context
	cancel context.CancelCauseFunc
	group  sync.WaitGroup
}

func (r *run) newWatcher(index int) *watcher {
	w := &watcher{index: int32(index), side: r.watchers[index], views: map[string]stripView{}}
	for stripIndex, s := range w.side.overlap.strips {
		if firstKey, isOwned := r.firstKeys[s.name]; isOwned {
			w.views[s.name] = stripView{firstKey, s.getMember(w.side.getTile()), w.side.listRestrictions(stripIndex, r.model.fields)}
		}
	}
	return w
}

func (r *run) startWatches(ctx context.Context, dispatchers *clientGroup) *watchGroup {
	g := &watchGroup{}
	g.ctx, g.cancel = context.WithCancelCause(ctx)
	watchesByTile := map[*tile]*tileWatch{}
	for index := range r.watchers {
		w := r.newWatcher(index)
		t := w.side.getTile()
		if watchesByTile[t] == nil {
			watchesByTile[t] = &tileWatch{run: r, tile: t, watchers: map[string]*watcher{}, longestGaps: make([]time.Duration, len(r.Faults))}
			g.watches = append(g.watches, watchesByTile[t])
		}
		g.watchers, watchesByTile[t].watchers[w.side.overlap.name] = append(g.watchers, w), w
	}
	for _, watch := range g.watches {
		request := &sheafv1.WatchRequest{Tile: watch.tile.name}
		for name := range watch.watchers {
			request.Overlaps = append(request.Overlaps, name)
		}
		g.group.Go(func() {
			err := dispatchers.getClient(watch.tile).Watch(g.ctx, request, watch.handleEvent)
			g.cancel(fmt.Errorf("watch tile %q: %w", watch.tile.name, err))
		})
	}
	return g
}

// waitUntilAgreed waits until each watcher has had eventCount more agreed events.
func (g *watchGroup) waitUntilAgreed(eventCount int64, timeout time.Duration) error {
	deadline := time.Now().Add(timeout)
	targets := make([]int64, len(g.watchers))
	for index, w := range g.watchers {
		targets[index] = w.agreedEventCount.Load() + eventCount
	}
	for index, w := range g.watchers {
		for w.agreedEventCount.Load() < targets[index] {
			if time.Now().After(deadline) {
				return fmt.Errorf("the watcher of overlap %q at tile %q had no agreed event within %v", w.side.overlap.name, w.side.getTile().name, timeout)
			}
			if sleepUntil(g.ctx, time.Now().Add(watchPollInterval)) != nil {
				return context.Cause(g.ctx)
			}
		}
	}
	return nil
}

func (g *watchGroup) stop() {
	g.cancel(nil)
	g.group.Wait()
}

func (t *tileWatch) handleEvent(event *sheafv1.WatchEvent) error {
	w := t.watchers[event.Overlap]
	if w == nil {
		t.violations.addf("the watch of tile %q sent an event for overlap %q, which it did not request", t.tile.name, event.Overlap)
		return nil
	}
	now, isAgreed := t.readClock(), event.Status == sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED
	if _, isMeasured := t.getSecond(now); isMeasured {
		t.counts.record(isAgreed)
	}
	if t.HealAt != 0 && now >= 0 {
		w.heal.observeEvent(now-t.Warmup-t.HealAt, isAgreed)
	}
	if event.Snapshot {
		w.unsettled = nil
	}
	for _, listed := range event.Cells {
		view, isOwned := w.views[listed.Strip]
		if !isOwned {
			continue
		}
		key, exists := t.findKey(view, listed)
		if !exists {
			continue
		}
		var err error
		if t.siblings, err = t.appendSiblings(t.siblings[:0], view, key, listed); err != nil {
			t.violations.addf("%s in an event at tile %q: %v", t.describeKey(key), t.tile.name, err)
		}
		if isAgreed {
			delete(w.unsettled, key)
			t.recordAgreed(w, t.siblings, now)
			continue
		}
		if w.unsettled == nil {
			w.unsettled = map[uint32][]observation{}
		}
		w.unsettled[key] = append(w.unsettled[key][:0], t.siblings...)
	}
	if isAgreed {
		for _, siblings := range w.unsettled {
			t.recordAgreed(w, siblings, now)
		}
		w.unsettled = nil
		t.recordGap(w.agreedAt, now)
		w.agreedAt = now
		w.agreedEventCount.Add(1)
	}
	return nil
}

func (t *tileWatch) recordAgreed(w *watcher, siblings []observation, now time.Duration) {
	for _, sibling := range siblings {
		sibling.watcherIndex, sibling.agreedAt = w.index, now
		t.events.add(sibling)
	}
}
