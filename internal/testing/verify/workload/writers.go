package workload

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
)

const (
	// Writers are idle for idleDuration in every idlePeriod, so that the cluster can be reported as settled.
	idlePeriod   = 5 * time.Second
	idleDuration = 700 * time.Millisecond
	// maxPipelined is the most requests that a stream has in flight.
	maxPipelined = 12
	// maxRetainedCount exceeds the 128 results that a tile keeps, so that some late retries are out of range.
	maxRetainedCount = 200
	// maxUnresolved stops new requests while this many have an unknown outcome, so that each retry stays
	// among the 128 results that a tile keeps.
	maxUnresolved = 48

	lateRetryShare      = 0.03
	reusedSequenceShare = 0.02
	conditionalShare    = 0.1
	invalidShare        = 0.02
	readAfterAckShare   = 0.2
)

type writeStyle int

const (
	// styleAnonymous sends each request once, with no producer, so some outcomes stay unknown. It does not wait
	// for the previous response.
	styleAnonymous writeStyle = iota
	styleUnary
	styleStream
)

// producer is one writer of one tile.
type producer struct {
	workload *Workload
	target   *target
	style    writeStyle
	random   *rand.Rand
	id       string
	sequence uint64
	// retained holds recent requests for late retries, acknowledged those of them that committed, and
	// unresolved those with an unknown outcome.
	retained, acknowledged, unresolved []*sheafv1.WriteRequest
	stream                             *writeStream
}

func (p *producer) run(ctx, readContext context.Context) {
	writesPerSecond := p.workload.options.WritesPerSecond / float64(len(p.workload.producers))
	if p.style == styleAnonymous {
		startAtRate(ctx, p.random, writesPerSecond, func(random *rand.Rand) {
			if p.workload.findIdleTime() == 0 {
				(&producer{workload: p.workload, target: p.target, random: random}).sendRequests(ctx, readContext)
			}
		})
		return
	}
	defer p.closeStream()
	repeatAtRate(ctx, p.random, writesPerSecond, func() int {
		Sleep(ctx, p.workload.findIdleTime())
		return p.sendRequests(ctx, readContext)
	})
}

// findIdleTime returns how long the writers must still be idle.
func (w *Workload) findIdleTime() time.Duration {
	if remaining := idlePeriod - w.history.Now()%idlePeriod; remaining < idleDuration {
		return remaining
	}
	return 0
}

// sendRequests sends one request, or several on a stream, and returns their number, or 0 if the tile is unavailable.
func (p *producer) sendRequests(ctx, readContext context.Context) int {
	requests := []*sheafv1.WriteRequest{p.chooseRequest(ctx)}
	var failures []*history.Failure
	if p.style == styleStream {
		for range p.random.IntN(maxPipelined) {
			requests = append(requests, p.chooseRequest(ctx))
		}
		failures = p.sendPipelined(ctx, requests)
	} else {
		failures = append(failures, p.send(ctx, requests[0]))
	}
	for index, request := range requests {
		p.noteOutcome(request, failures[index])
	}
	last := len(requests) - 1
	if failures[last] == nil && readContext.Err() == nil && p.random.Float64() < readAfterAckShare {
		p.workload.readAfterWrite(ctx, p.random, p.target, requests[last].GetWrites()[0])
	}
	if failures[last] != nil && failures[last].Code == connect.CodeUnavailable {
		return 0
	}
	return len(requests)
}

// chooseRequest returns a retry or a new request. New requests overtake some unresolved ones on purpose.
func (p *producer) chooseRequest(ctx context.Context) *sheafv1.WriteRequest {
	if len(p.unresolved) >= maxUnresolved || len(p.unresolved) > 0 && p.random.IntN(2) == 0 {
		return Choose(p.random, p.unresolved)
	}
	if len(p.retained) > 0 && p.random.Float64() < lateRetryShare {
		return Choose(p.random, p.retained)
	}
	request := &sheafv1.WriteRequest{Tile: p.target.Name, Writes: p.workload.createWrites(p.random, p.target)}
	if len(p.acknowledged) > 0 && p.random.Float64() < reusedSequenceShare {
		p.reuseSequence(request)
		return request
	}
	if p.random.Float64() < invalidShare {
		// The valid writes must then have no effect either.
		request.Writes = append(request.Writes, p.workload.createInvalidWrite(p.random, p.target))
		return request
	}
	if p.random.Float64() < conditionalShare {
		p.addPrecondition(ctx, Choose(p.random, request.GetWrites()))
	}
	if p.style != styleAnonymous {
		p.sequence += 1 + p.random.Uint64N(2)
		request.ProducerId, request.Sequence = p.id, new(p.sequence)
		p.retained = appendRetained(p.retained, request)
	}
	return request
}

func appendRetained(requests []*sheafv1.WriteRequest, request *sheafv1.WriteRequest) []*sheafv1.WriteRequest {
	return append(requests[max(0, len(requests)+1-maxRetainedCount):], request)
}

// reuseSequence gives request the sequence of an earlier one, as a gateway does that has lost its counter. If
// the earlier one committed, request may differ from it in as little as one value.
func (p *producer) reuseSequence(request *sheafv1.WriteRequest) {
	var earlier *sheafv1.WriteRequest
	switch choice := p.random.IntN(4); choice {
	case 0:
		earlier = Choose(p.random, p.retained)
	case 1:
		// This request may still be in flight.
		earlier = p.retained[len(p.retained)-1]
	default:
		earlier = Choose(p.random, p.acknowledged)
		request.Writes = proto.CloneOf(earlier).GetWrites()
		changed := Choose(p.random, request.GetWrites())
		if choice == 2 && !changed.GetDelete() {
			changed.Value, changed.Delete = nil, true
		} else {
			changed.Value, changed.Delete = p.workload.createValue(p.random, p.workload.model.Fields[changed.GetField()], false), false
		}
	}
	request.ProducerId, request.Sequence = p.id, new(earlier.GetSequence())
}

// addPrecondition makes write conditional on the siblings that a local read lists, or sometimes on too few.
func (p *producer) addPrecondition(ctx context.Context, write *sheafv1.Write) {
	cells, _ := p.workload.chooseLiveRoute(p.random, p.target).readTile(ctx, p.random,
		&sheafv1.ReadTileRequest{Tile: p.target.Name, Local: true, Keys: selectKey(write)})
	versions := listVersions(cells)
	if len(versions) > 0 && p.random.IntN(8) == 0 {
		versions = versions[1:]
	}
	write.Precondition = &sheafv1.Precondition{Versions: versions}
}

func (p *producer) send(ctx context.Context, request *sheafv1.WriteRequest) *history.Failure {
	chooseRoute := p.workload.chooseLiveRoute
	if p.style == styleAnonymous {
		chooseRoute = p.workload.chooseRoute
	}
	return chooseRoute(p.random, p.target).write(ctx, p.random, request)
}

func (p *producer) noteOutcome(request *sheafv1.WriteRequest, failure *history.Failure) {
	if failure == nil && request.GetProducerId() != "" {
		p.acknowledged = appendRetained(p.acknowledged, request)
	}
	index := slices.Index(p.unresolved, request)
	isUnknown := failure != nil && !failure.Refused
	// A refusal for lack of ownership, durability or capacity says nothing about the earlier attempts.
	isInconclusive := failure != nil &&
		(isUnknown || failure.NotOwner || failure.Code == connect.CodeUnavailable || failure.Code == connect.CodeResourceExhausted)
	if index < 0 && isUnknown && request.GetProducerId() != "" {
		p.unresolved = append(p.unresolved, request)
	} else if index >= 0 && !isInconclusive {
		p.unresolved = slices.Delete(p.unresolved, index, index+1)
	}
}

// ResolveWrites retries every request with a producer and an unknown outcome, until ctx ends.
func (w *Workload) ResolveWrites(ctx context.Context) {
	for _, p := range slices.Concat(w.retiredProducers, w.producers) {
		for len(p.unresolved) > 0 && ctx.Err() == nil {
			request := p.unresolved[0]
			if p.noteOutcome(request, p.send(ctx, request)); slices.Contains(p.unresolved, request) {
				Sleep(ctx, failureDelay)
			}
		}
	}
}

func selectKey(write *sheafv1.Write) []*sheafv1.CellKey {
	return []*sheafv1.CellKey{{Strip: write.GetStrip(), Field: write.GetField(), Key: write.GetKey()}}
}

func listVersions(cells []*sheafv1.Cell) []*sheafv1.Version {
	var versions []*sheafv1.Version
	for _, cell := range cells {
		if cell.GetVersion() != nil {
			versions = append(versions, cell.GetVersion())
		}
		for _, conflict := range cell.GetConflicts() {
			versions = append(versions, conflict.GetVersion())
		}
	}
	return versions
}
