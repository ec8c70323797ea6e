package succession

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

const (
	year = 365 * 24 * time.Hour
	// startTime is the true time at which every simulation begins, in Unix milliseconds.
	startTime = 1_893_456_000_000
)

// request writes its own key, so no other write replaces it.
type request struct {
	producer, strip, key string
	sequence             uint64
	// results is from its first acknowledgement, or "".
	results node.WriteResults
}

// client takes its first ID from its clock, and each later one from a refusal, as the real ones do.
type client struct{ issueTime, sequence uint64 }

type clients struct {
	members  []*client
	requests []*request
	// acknowledged lists the requests that the victim's present log has acknowledged.
	acknowledged []*request
	isWriting    bool
}

func (r *run) startClients() {
	for range 3 {
		clockOffset := pick(r.random, 0, -time.Hour, time.Hour, 50*year, 200*year)
		r.members = append(r.members, &client{issueTime: uint64(startTime + clockOffset.Milliseconds())})
	}
	r.scheduleWrite()
}

// runClients lets the clients write for a while, under other wall clocks of the nodes. They go on until the step has ended.
func (r *run) runClients() {
	for _, machine := range r.cluster.Machines {
		machine.SetWallClock(pick(r.random, 0, 0, -time.Hour, time.Hour, 20*year), false)
	}
	r.acknowledged, r.isWriting = nil, true
	r.cluster.RunFor(300 * time.Millisecond)
}

func (r *run) scheduleWrite() {
	r.cluster.Schedule(sim.Latency{Max: pick(r.random, 5*time.Millisecond, 300*time.Millisecond)}.Draw(r.random), func() {
		if r.isWriting {
			r.writeNextKey(r.random.IntN(len(r.members)))
		}
		r.scheduleWrite()
	})
}

func (r *run) writeNextKey(index int) {
	c := r.members[index]
	c.sequence++
	next := &request{
		producer: fmt.Sprintf("@%d:client-%d", c.issueTime, index), sequence: c.sequence,
		strip: pick(r.random, sharedStrip, victim), key: fmt.Sprint("key-", len(r.requests)),
	}
	r.requests = append(r.requests, next)
	r.submit(next, func(refusal *node.Error) { c.issueTime = max(c.issueTime, refusal.Expiry.MinIssueTime) })
}

// submit sends an attempt to each node that believes that it serves the victim.
func (r *run) submit(attempt *request, handleFailure func(*node.Error)) {
	for _, n := range r.cluster.Nodes {
		if n.GetOwnerEpoch(victim) == 0 || n.Local.TilesByName[victim] == nil {
			continue
		}
		tile := n.Local.TilesByName[victim]
		key := node.Key{Strip: tile.StripsByName[attempt.strip], Field: n.Local.FieldsByName[field], Name: attempt.key}
		if key.Strip == nil {
			continue
		}
		write := &node.WriteRequest{
			Tile: tile, Producer: attempt.producer, Sequence: attempt.sequence, Writes: []node.Write{{Key: key, Value: cell.NewText(attempt.key)}},
		}
		write.Done = func(results node.WriteResults, err error) {
			if failure, isFailure := errors.AsType[*node.Error](err); isFailure {
				handleFailure(failure)
			} else if err == nil {
				r.recordAcknowledgement(attempt, results)
			}
		}
		n.Submit(func(machine *node.Node) { machine.Write(write) })
	}
}

func (r *run) recordAcknowledgement(attempt *request, results node.WriteResults) {
	switch attempt.results {
	case "":
		attempt.results, r.acknowledged = results, append(r.acknowledged, attempt)
	case results:
	default:
		r.cluster.Failf("P2: sequence %d of producer %q has committed twice", attempt.sequence, attempt.producer)
	}
}

// retryRequests repeats the acknowledged requests of all earlier logs, and then requires that each client can write again.
func (r *run) retryRequests() {
	r.isWriting = false
	acknowledged := slices.DeleteFunc(slices.Clone(r.requests), func(earlier *request) bool { return earlier.results == "" })
	for count := min(len(acknowledged), 60); count > 0; count-- {
		r.submit(pick(r.random, acknowledged...), func(refusal *node.Error) {
			if refusal.Expiry.MinIssueTime != 0 {
				r.RefusedRetryCount++
			}
		})
		r.cluster.RunFor(time.Millisecond)
	}
	for index := range r.members {
		r.waitUntil(fmt.Sprintf("client %d to write with the ID that the tile has issued", index), func() bool {
			latest := len(r.requests)
			r.writeNextKey(index)
			r.cluster.RunFor(100 * time.Millisecond)
			return r.requests[latest].results != ""
		})
	}
}
