package client

// A probe through a gateway ends at the tile's owner, and makes that gateway connect to the owner and suspect it. If the owner is
// only late, each such probe delays it further. All tiles of one owner therefore take turns, at about the pace of a single
// tile. Once a probe has found a path that helps, the waiting tiles all try it at once.

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/sarnhold-transit/sheafstore/client/internal/routing"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

const (
	// The turns are minProbeInterval apart, which is just below the gap between the probes of one tile. Each probe that a node has
	// answered in vain doubles that, and so does each probeBackoffCount-th that no node has answered.
	minProbeInterval, maxProbeInterval = 450 * time.Millisecond, 2 * time.Second
	probeBackoffCount                  = 8
	// The backoff ends after probeSeriesTimeout without a turn.
	probeSeriesTimeout = 2 * maxProbeInterval
)

// probeQueue holds the probes of one owner's tiles that wait for their turn.
type probeQueue struct {
	mutex sync.Mutex
	// routes is in the order of arrival. probes has the latest request of each.
	routes []*route
	probes map[*route]queuedProbe
	// hasChanged is nil unless runTurns runs.
	hasChanged wait.Signal
	// backoffLevel rises by probeBackoffCount for each doubling.
	backoffLevel int
	lastTurnTime time.Time
	// endTimes holds when the last probe of each destination ended or times out. It also stands for the requests before then.
	endTimes map[endpoint]time.Time
}

type queuedProbe struct {
	route       *route
	called      *target
	owner       string
	destination endpoint
	requestTime time.Time
}

// queueProbe needs the route's mutex.
func (r *route) queueProbe(destination endpoint) {
	state := r.router.getLiveness(r.owner)
	q := &state.gatewayProbes
	if !destination.isGateway {
		q = &state.ownerProbes
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.probes == nil {
		q.probes = map[*route]queuedProbe{}
	}
	if _, isQueued := q.probes[r]; !isQueued {
		q.routes = append(q.routes, r)
	}
	if q.probes[r] = (queuedProbe{r, r.target.Load(), r.owner, destination, time.Now()}); q.hasChanged == nil {
		q.hasChanged = wait.NewSignal()
		go q.runTurns(r.router.ctx, q.hasChanged)
	}
	q.hasChanged.Notify()
}

// runTurns returns when the queue is empty or ctx ends.
func (q *probeQueue) runTurns(ctx context.Context, hasChanged wait.Signal) {
	for ctx.Err() == nil {
		switch probe, delay := q.takeNextProbe(); {
		case delay > 0:
			select {
			case <-time.After(delay):
			case <-hasChanged:
			case <-ctx.Done():
			}
		case probe.route == nil:
			return
		case probe.isNeeded():
			q.startTurn(probe.destination)
			go q.runProbe(probe)
		}
	}
}

func (q *probeQueue) startTurn(destination endpoint) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.lastTurnTime, q.endTimes[destination] = time.Now(), time.Now().Add(tileProbeTimeout)
}

// takeNextProbe returns a probe, or the delay until its next call, or neither if the queue is empty.
func (q *probeQueue) takeNextProbe() (probe queuedProbe, delay time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.routes) == 0 {
		q.hasChanged = nil
		return queuedProbe{}, 0
	}
	elapsed := time.Since(q.lastTurnTime)
	if elapsed > probeSeriesTimeout {
		q.backoffLevel, q.endTimes = 0, map[endpoint]time.Time{}
	}
	if interval := min(minProbeInterval<<min(q.backoffLevel/probeBackoffCount, 8), maxProbeInterval); elapsed < interval {
		return queuedProbe{}, interval - elapsed
	}
	index := slices.IndexFunc(q.routes, func(r *route) bool {
		return q.probes[r].requestTime.After(q.endTimes[q.probes[r].destination])
	})
	if index < 0 {
		return queuedProbe{}, maxProbeInterval
	}
	probe = q.probes[q.routes[index]]
	delete(q.probes, probe.route)
	q.routes = slices.Delete(q.routes, index, index+1)
	return probe, 0
}

// isNeeded is false if the tile has a new target or has been served since the request. It takes the route's mutex.
func (p queuedProbe) isNeeded() bool {
	r := p.route
	if !p.called.isGateway && r.router.client.isReconnecting(p.called.endpoint) {
		return false // The probe's handshakes would compete with those of the reconnection (journal/decisions/reconnection.md).
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return p.called.ctx.Err() == nil && !r.selector.IsIdle()
}

// hasFoundPath takes a probe that was served after duration. It is false if a late owner explains that. It takes the route's mutex.
func (p queuedProbe) hasFoundPath(duration time.Duration) bool {
	r := p.route
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.owner != p.owner {
		return true
	}
	if p.called.address != p.owner {
		return duration < maxInputAge
	}
	hasRecentInput, _ := r.router.client.inspectConnection(p.called.endpoint)
	return !hasRecentInput
}

func (q *probeQueue) runProbe(probe queuedProbe) {
	startTime := time.Now()
	outcome := probe.route.probe(probe.destination)
	hasFoundPath := outcome == routing.Served && probe.hasFoundPath(time.Since(startTime))
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.endTimes[probe.destination] = time.Now()
	switch {
	case hasFoundPath:
		for _, waiting := range q.probes {
			go func() {
				if waiting.isNeeded() {
					waiting.route.probe(probe.destination)
				}
			}()
		}
		q.routes, q.probes, q.lastTurnTime = nil, nil, time.Time{}
	case outcome == routing.Unreachable:
		q.backoffLevel++
	default:
		q.backoffLevel += probeBackoffCount
	}
	if q.hasChanged != nil {
		q.hasChanged.Notify()
	}
}
