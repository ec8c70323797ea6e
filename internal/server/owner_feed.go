package server

// Every Go client keeps a call of WatchOwners open at each replica of its tiles. When a thousand reconnect, or a failover wakes
// them, all need the same response, so they share one snapshot of the node's tiles and one encoding of each difference.

import (
	"context"
	"sync"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
)

// hostedState is what WatchOwners tells of a tile. owner is zero unless it is this node.
type hostedState struct {
	route *topology.Route
	owner node.Ownership
}

// ownerSnapshot holds the hosted tiles as of a value of owners.Table.ChangeCount. It is immutable, and its zero value precedes all others.
type ownerSnapshot struct {
	changeCount, generation uint64
	states                  map[*owners.Tile]hostedState
}

// ownerUpdate is a response and its encoding. It is immutable.
type ownerUpdate struct {
	response *sheafv1.WatchOwnersResponse
	data     []byte
}

// ownerFeed holds the latest snapshot, and the updates to it by the changeCount of an earlier one. An update is nil if nothing differs.
type ownerFeed struct {
	mutex   sync.Mutex
	latest  ownerSnapshot
	updates map[uint64]*ownerUpdate
}

// advance returns the present snapshot of table, and the update from base to that.
func (f *ownerFeed) advance(table *owners.Table, base ownerSnapshot) (ownerSnapshot, *ownerUpdate, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if table.ChangeCount() != f.latest.changeCount {
		f.latest, f.updates = takeOwnerSnapshot(table), map[uint64]*ownerUpdate{}
	}
	update, isCached := f.updates[base.changeCount]
	if !isCached {
		var err error
		if update, err = f.latest.encodeChangesSince(base); err != nil {
			return base, nil, err
		}
		f.updates[base.changeCount] = update
	}
	return f.latest, update, nil
}

func takeOwnerSnapshot(table *owners.Table) ownerSnapshot {
	changeCount, routing := table.ChangeCount(), table.Routing()
	snapshot := ownerSnapshot{changeCount, routing.Generation, make(map[*owners.Tile]hostedState, len(routing.Hosted))}
	for _, tile := range routing.Hosted {
		state := hostedState{route: tile.Route.Load()}
		if owner := tile.View.Load().Ownership; table.IsSelf(owner) {
			state.owner = owner
		}
		snapshot.states[tile] = state
	}
	return snapshot
}

func (s ownerSnapshot) encodeChangesSince(base ownerSnapshot) (*ownerUpdate, error) {
	response := &sheafv1.WatchOwnersResponse{Generation: s.generation}
	addPlacement := func(route, sent *topology.Route) {
		if sent == nil && route.Revision != 0 || sent != nil && route.Revision != sent.Revision {
			response.Routes = append(response.Routes, convertPlacement(route))
		}
	}
	for tile, state := range s.states {
		sent := base.states[tile]
		addPlacement(state.route, sent.route)
		if state.owner.Epoch != 0 && state.owner.Epoch != sent.owner.Epoch {
			response.Owners = append(response.Owners, owners.Convert(tile.Name, state.owner))
		}
	}
	for tile, sent := range base.states {
		if _, isHosted := s.states[tile]; !isHosted {
			addPlacement(tile.Route.Load(), sent.route)
		}
	}
	if base.states != nil && len(response.Owners)+len(response.Routes) == 0 && s.generation == base.generation {
		return nil, nil
	}
	data, err := proto.Marshal(response)
	return &ownerUpdate{response, data}, err
}

// watchOwners sends the tiles that this node owns and the placements of those that it hosts, and then their
// changes, until it fails.
func (s *Server) watchOwners(ctx context.Context, send func(*ownerUpdate) error) (err error) {
	ctx, cancel := s.withLifetime(ctx)
	defer cancel(nil)
	for sent := (ownerSnapshot{}); err == nil; s.yield() {
		hasUpdate := s.owners.GetUpdateSignal()
		var update *ownerUpdate
		sent, update, err = s.ownerFeed.advance(s.owners, sent)
		if update != nil && err == nil {
			err = send(update)
		}
		if err == nil {
			_, err = wait.Receive(ctx, hasUpdate)
		}
	}
	return err
}
