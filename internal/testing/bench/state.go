package bench

import (
	"context"
	"fmt"
	"hash/maphash"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
)

const (
	// preloadBatchSize keeps a request well within the commit timeout on a slow machine.
	preloadBatchSize = 1000
	// convergencePollInterval is the time between two reads of the strips that still differ.
	convergencePollInterval = 50 * time.Millisecond
)

var digestSeed = maphash.MakeSeed()

// newCallGroup limits the concurrent calls of a preload or a state read.
func newCallGroup(ctx context.Context) (*errgroup.Group, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(4 + runtime.GOMAXPROCS(0))
	return group, ctx
}

// preloadKeys writes every key once, so that reads and digests have their full size from the start.
func (p *plan) preloadKeys(ctx context.Context, store *client.Client) error {
	// A strip's first route is the one whose tile the run connects to in any case.
	stripsByTile := make([][]*strip, len(p.model.tiles))
	isAssigned := map[*strip]bool{}
	for _, r := range p.routes {
		if !isAssigned[r.strip] {
			stripsByTile[r.member.tile.index], isAssigned[r.strip] = append(stripsByTile[r.member.tile.index], r.strip), true
		}
	}
	group, ctx := newCallGroup(ctx)
	// In name order, all concurrent calls would go to the same few nodes.
	for _, tileIndex := range p.newRandom(streamPreloadOrder, 0).Perm(len(stripsByTile)) {
		strips := stripsByTile[tileIndex]
		group.Go(func() error {
			random, tileName := newRandom(p.Seed, streamPreload|uint64(tileIndex)), p.model.tiles[tileIndex].name
			var writes []*sheafv1.Write
			for _, s := range strips {
				for number, name := range p.keyNames {
					field := p.getField(p.firstKeys[s.name] + uint32(number))
					writes = append(writes, client.Put(s.name, field.Name, name, drawValue(random, field)))
				}
			}
			for batch := range slices.Chunk(writes, preloadBatchSize) {
				if _, err := store.Write(ctx, tileName, batch...); err != nil {
					return fmt.Errorf("preload tile %q: %w", tileName, err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// stripState is one strip as each of its members holds it.
type stripState struct {
	strip *strip
	// digests and failures are by member index.
	digests  []uint64
	failures []error
	// siblings is the content at the first member.
	siblings []observation
}

// checkConverged returns an error unless every member was read and all hold the same siblings.
func (s *stripState) checkConverged() error {
	for index, m := range s.strip.members {
		if s.failures[index] != nil {
			return fmt.Errorf("strip %q at tile %q: %w", s.strip.name, m.tile.name, s.failures[index])
		}
		if s.digests[index] != s.digests[0] {
			return fmt.Errorf("strip %q differs between tiles %q and %q", s.strip.name, s.strip.members[0].tile.name, m.tile.name)
		}
	}
	return nil
}

// readConvergedState reads each strip at every tile that shares it, until they all hold the same
// siblings or timeout has passed. It returns the siblings of the strips that converged, and the others.
// The reads are local, so they do not cause the convergence that they check. It calls onConverged
// for each strip that it finds converged.
func (p *plan) readConvergedState(ctx context.Context, store *client.Client, timeout time.Duration, onConverged func()) (siblings []observation, divergent []*stripState, err error) {
	deadline := time.Now().Add(timeout)
	for _, s := range p.strips {
		divergent = append(divergent, &stripState{strip: s, digests: make([]uint64, len(s.members)), failures: make([]error, len(s.members))})
	}
	for {
		isLastAttempt := time.Now().After(deadline)
		p.readStrips(ctx, store, divergent)
		divergent = slices.DeleteFunc(divergent, func(state *stripState) bool {
			isConverged := state.checkConverged() == nil
			if isConverged {
				siblings = append(siblings, state.siblings...)
				onConverged()
			}
			return isConverged
		})
		if len(divergent) == 0 || isLastAttempt {
			return siblings, divergent, ctx.Err()
		}
		if err := sleepUntil(ctx, time.Now().Add(convergencePollInterval)); err != nil {
			return nil, nil, err
		}
	}
}

// stripReplica is one member's part of a stripState.
type stripReplica struct {
	*stripState
	memberIndex int
}

func (p *plan) readStrips(ctx context.Context, store *client.Client, states []*stripState) {
	replicasByTile := map[*tile]map[string]stripReplica{}
	for _, state := range states {
		state.siblings = nil
		for index, m := range state.strip.members {
			if replicasByTile[m.tile] == nil {
				replicasByTile[m.tile] = map[string]stripReplica{}
			}
			replicasByTile[m.tile][state.strip.name] = stripReplica{state, index}
		}
	}
	group, ctx := newCallGroup(ctx)
	for t, replicas := range replicasByTile {
		group.Go(func() error {
			p.readReplicas(ctx, store, t, replicas)
			return nil
		})
	}
	_ = group.Wait() // Failures are kept with their strips.
}

func (p *plan) readReplicas(ctx context.Context, store *client.Client, t *tile, replicas map[string]stripReplica) {
	request := &sheafv1.ReadTileRequest{Tile: t.name, Local: true}
	for name := range replicas {
		request.Strips = append(request.Strips, name)
	}
	response, err := store.ReadTile(ctx, request)
	for _, replica := range replicas {
		replica.digests[replica.memberIndex], replica.failures[replica.memberIndex] = 0, err
	}
	var siblings []observation
	for _, listed := range response.GetCells() {
		replica, isRequested := replicas[listed.Strip]
		if !isRequested {
			continue
		}
		view := stripView{firstKey: p.firstKeys[listed.Strip], member: replica.strip.members[replica.memberIndex]}
		key, exists := p.findKey(view, listed)
		if !exists {
			continue
		}
		if siblings, err = p.appendSiblings(siblings[:0], view, key, listed); err != nil {
			replica.failures[replica.memberIndex] = fmt.Errorf("key %q: %w", listed.Key, err)
		}
		for _, sibling := range siblings {
			replica.digests[replica.memberIndex] += maphash.Comparable(digestSeed, sibling)
		}
		if replica.memberIndex == 0 {
			replica.siblings = append(replica.siblings, siblings...)
		}
	}
}
