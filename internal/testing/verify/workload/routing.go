package workload

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
)

const (
	// maxProbeAge is how long after its last answer to a probe a node counts as live.
	maxProbeAge = 5 * probeInterval
	// maxSessionCount sessions, one for each sessionInterval, reach back to before an owner was deposed.
	maxSessionCount = 16
	sessionInterval = 250 * time.Millisecond
)

// route is the node that receives a call for a tile, and whether it may forward the call.
type route struct {
	*nodeClient
	neverForward bool
	// tile, unless nil, learns the owner that the response names.
	tile *tileState
}

// tileState is what the clients have learned about a tile. It is safe for concurrent use.
type tileState struct {
	mutex                sync.Mutex
	owner, previousOwner *nodeClient
	epoch                uint64
	// replicas is the placement that revision made.
	replicas []*nodeClient
	revision uint64
	// sessions ends with the latest session. The earlier ones are at least sessionInterval apart.
	sessions       []string
	sessionAddedAt time.Time
}

func (s *tileState) noteOwner(owner *nodeClient, epoch uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if owner == nil || epoch <= s.epoch {
		return
	}
	if owner != s.owner {
		s.owner, s.previousOwner = owner, s.owner
	}
	s.epoch = epoch
}

func (s *tileState) getOwners() (owner, previousOwner *nodeClient, epoch uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.owner, s.previousOwner, s.epoch
}

func (s *tileState) noteSession(session string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if session == "" {
		return
	}
	if time.Since(s.sessionAddedAt) < sessionInterval {
		s.sessions[len(s.sessions)-1] = session
		return
	}
	s.sessions, s.sessionAddedAt = append(s.sessions[max(0, len(s.sessions)+1-maxSessionCount):], session), time.Now()
}

// chooseSession returns the latest session or an earlier one, or "" before the first write.
func (s *tileState) chooseSession(random *rand.Rand) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.sessions) == 0 {
		return ""
	}
	if random.IntN(2) == 0 {
		return s.sessions[len(s.sessions)-1]
	}
	return Choose(random, s.sessions)
}

// chooseRoute returns the owner, the previous owner, another replica or any node. The node may be down.
func (w *Workload) chooseRoute(random *rand.Rand, target *target) route {
	owner, previousOwner, _ := target.state.getOwners()
	switch choice := random.IntN(20); {
	case choice < 7:
		return route{owner, true, target.state}
	case choice < 9:
		return route{previousOwner, true, target.state}
	case choice < 10:
		return route{Choose(random, target.state.getReplicas()), true, target.state}
	case choice < 12:
		return route{previousOwner, false, target.state}
	default:
		return route{Choose(random, w.nodes), false, target.state}
	}
}

// chooseLiveRoute is chooseRoute for a client that waits for each call, which a paused node would stop.
func (w *Workload) chooseLiveRoute(random *rand.Rand, target *target) route {
	if chosen := w.chooseRoute(random, target); chosen.isLive() {
		return chosen
	}
	return w.chooseForwardingRoute(random, target)
}

// chooseForwardingRoute returns a route that reaches the tile's owner, if it has one.
func (w *Workload) chooseForwardingRoute(random *rand.Rand, target *target) route {
	return route{w.chooseLiveNode(random), false, target.state}
}

// chooseLiveNode returns a node that answers its probes, or any if none does.
func (w *Workload) chooseLiveNode(random *rand.Rand) *nodeClient {
	if live := slices.DeleteFunc(slices.Clone(w.nodes), func(c *nodeClient) bool { return !c.isLive() }); len(live) > 0 {
		return Choose(random, live)
	}
	return Choose(random, w.nodes)
}

func (c *nodeClient) isLive() bool {
	return c.history.Now()-time.Duration(c.probedAt.Load()) < maxProbeAge
}

// noteOwner copies the owner that the headers of a response name into record.
func (r route) noteOwner(record *history.Record, header http.Header) {
	found, isKnown := r.clientsByAddress.Load(header.Get(sheafv1.OwnerHeader))
	if !isKnown || r.tile == nil {
		return
	}
	owner := found.(*nodeClient)
	// An absent epoch is 0, which means unknown.
	epoch, _ := strconv.ParseUint(header.Get(sheafv1.EpochHeader), 10, 64)
	record.Owner, record.Epoch = owner.name, epoch
	r.tile.noteOwner(owner, epoch)
}

// SuspectOwner makes all replicas of a tile of the run check its owner at the same moment.
func (w *Workload) SuspectOwner(ctx context.Context, tile string) {
	target := w.targets[w.model.Tiles[tile]]
	_, _, epoch := target.state.getOwners()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, replica := range target.state.getReplicas() {
		// Only the suspicion matters. The other clients learn the outcome.
		group.Go(func() {
			_, _ = replica.grpc.LocateTile(ctx, &sheafv1.LocateTileRequest{Tile: tile, SuspectedEpoch: epoch})
		})
	}
	group.Wait()
}
