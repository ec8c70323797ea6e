package randomized

import (
	"fmt"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// workload holds the parameters and the state of a run's clients.
type workload struct {
	// keyNames is short, so that writes collide.
	keyNames, fieldNames []string
	// largeProbability is the share of requests with a large value or many writes.
	largeProbability, deleteProbability float64
	// readShare and watchShare weigh reads and watches against 10 for writes. Runs without them show
	// what gossip does alone.
	readShare, watchShare int

	sequences map[string]uint64
	// sessions lists the acknowledged requests of each tile.
	sessions map[string][]*promise.Request
	// retryingCount is the number of producers' requests that have no final outcome yet.
	retryingCount int
	watches       []*promise.Watch
	district      promise.District
}

func (r *run) drawWorkload() {
	r.workload = workload{
		keyNames:          []string{"a", "b", "c"}[:1+r.random.IntN(3)],
		fieldNames:        []string{pick(r.random, fields...).Name, pick(r.random, fields...).Name},
		largeProbability:  pick(r.random, 0, 0, 0, 0.03),
		deleteProbability: pick(r.random, 0.125, 0.5),
		readShare:         pick(r.random, 0, 5, 20),
		watchShare:        pick(r.random, 0, 1, 2),
		sequences:         map[string]uint64{},
		sessions:          map[string][]*promise.Request{},
	}
}

// submitBurst starts a few operations within a few round trips of each other, so that they race.
func (r *run) submitBurst() {
	spread := sim.Latency{Max: pick[time.Duration](r.random, 0, 4, 20) * r.cluster.Options.Network.Latency.Max}
	count := 1 + r.random.IntN(6)
	if r.random.IntN(200) == 0 {
		// An overlap is then written more often than once per round trip.
		count = 150
	}
	for range count {
		r.cluster.Schedule(spread.Draw(r.random), r.submitOperation)
	}
}

func (r *run) submitOperation() {
	if r.isActive && len(r.previousTiles) > 0 && r.random.IntN(5) == 0 {
		r.submitOperationAt(pick(r.random, r.previousTiles...))
	} else if r.isActive {
		r.submitOperationAt(r.pickTile())
	}
}

// pickServer returns the node that gets a request. It favours those that believe that they own the tile.
func (r *run) pickServer(tile string) *sim.Node {
	servers := slices.DeleteFunc(slices.Clone(r.cluster.Nodes), func(n *sim.Node) bool { return n.GetOwnerEpoch(tile) == 0 })
	if len(servers) == 0 || r.random.IntN(10) == 0 {
		servers = r.cluster.ListReplicas(tile)
	}
	return pick(r.random, servers...)
}

func (r *run) drawTarget(tile string) promise.Target {
	target := promise.Target{Node: r.pickServer(tile), AllowsStale: r.random.IntN(6) == 0}
	if sessions := r.sessions[tile]; len(sessions) > 0 && r.random.IntN(3) == 0 {
		target.Session = pick(r.random, sessions[len(sessions)-1], pick(r.random, sessions...))
	}
	if r.random.IntN(6) == 0 {
		target.Node, target.IsReplicaRead = pick(r.random, r.cluster.ListReplicas(tile)...), true
	}
	return target
}

// submitAttempt keeps the session of an acknowledgement. done may be nil.
func (r *run) submitAttempt(request *promise.Request, done func(*promise.Attempt)) {
	if !r.mayWrite() {
		if done != nil {
			done(&promise.Attempt{Outcome: promise.OutcomeRefused})
		}
		return
	}
	request.Node = r.pickServer(request.Tile)
	r.checker.SubmitWrite(request, func(attempt *promise.Attempt) {
		if attempt.Outcome == promise.OutcomeAcknowledged {
			r.sessions[request.Tile] = append(r.sessions[request.Tile], request)
		}
		if done != nil {
			done(attempt)
		}
	})
}

func (r *run) submitOperationAt(tile *topology.LocalTile) {
	if r.random.IntN(20) == 0 {
		suspectOwner(r.pickNode(), tile)
	}
	switch draw := r.random.IntN(10 + r.readShare + r.watchShare); {
	case draw < 10:
		r.submitWrite(tile)
	case draw >= 10+r.readShare:
		r.changeWatch(tile)
	case r.random.IntN(3) == 0:
		r.readTile(tile)
	default:
		r.readOverlap(tile)
	}
}

func (r *run) drawKey(tile *topology.LocalTile) promise.Key {
	return promise.Key{Strip: pick(r.random, tile.Strips...).Name, Field: pick(r.random, r.fieldNames...), Name: pick(r.random, r.keyNames...)}
}

func (r *run) drawRequest(tile *topology.LocalTile) *promise.Request {
	request := &promise.Request{Tile: tile.Name}
	for range pick(r.random, 1, 1, 1, 2, 4) {
		request.Writes = append(request.Writes, &promise.Write{Key: r.drawKey(tile), IsDelete: r.random.Float64() < r.deleteProbability, TextSize: r.random.IntN(200)})
	}
	first := request.Writes[0]
	if r.random.Float64() < r.largeProbability {
		if r.random.IntN(2) == 0 {
			first.Field, first.TextSize = textField, pick(r.random, 1100, 3000, 3000, 64<<10)
		} else {
			for index := range pick(r.random, 30, 150) {
				request.Writes = append(request.Writes, &promise.Write{Key: promise.Key{Strip: first.Strip, Field: first.Field, Name: fmt.Sprint("bulk", index)}})
			}
		}
	}
	if r.random.IntN(8) == 0 {
		r.setPrecondition(tile, first)
	}
	r.drawObservationTimes(request)
	r.drawClaim(tile, request)
	return request
}

// setPrecondition makes write expect what tile holds now.
func (r *run) setPrecondition(tile *topology.LocalTile, write *promise.Write) {
	cells, _ := r.checker.Inspect(tile.Name, write.Strip)
	write.HasPrecondition, write.Precondition = true, nil
	for entry := range cells[r.checker.QualifyKey(write.Key)].Entries() {
		if entry.IsLive() {
			write.Precondition = append(write.Precondition, entry.Version)
		}
	}
}

func (r *run) submitWrite(tile *topology.LocalTile) {
	request := r.drawRequest(tile)
	if r.random.IntN(4) == 0 {
		r.submitAttempt(request, nil)
		return
	}
	request.Producer = tile.Name + pick(r.random, "-p", "-q")
	// A tile keeps only two producers without an issue time for the whole run, and may count claims under further names.
	if r.isClaim(request) || r.random.IntN(2) == 0 {
		// IssueTimes rise with the time, and some come from a clock that is behind.
		issueTime := max(int64(r.cluster.Now()/(300*time.Millisecond))-pick[int64](r.random, 0, 0, 1, 10), 1)
		request.Producer = fmt.Sprintf("@%d:%s", issueTime, request.Producer)
	}
	r.sequences[request.Producer] += pick[uint64](r.random, 1, 1, 5)
	request.Sequence = r.sequences[request.Producer]
	r.retryingCount++
	r.submitWithRetries(request, false)
	if r.random.IntN(12) == 0 {
		// A restarted producer reuses the sequence. The checker tells the two requests apart by a value.
		reused := r.drawRequest(tile)
		reused.Producer, reused.Sequence, reused.Writes[0].IsDelete = request.Producer, request.Sequence, false
		if reused.Tile == request.Tile && r.isClaim(reused) == r.isClaim(request) {
			r.scheduleWhileActive(r.drawFaultDuration(), func() { r.submitAttempt(reused, nil) })
		}
	}
	if r.random.IntN(6) == 0 {
		// A duplicate arrives while the request is pending, or long after it.
		delay := sim.Latency{Max: pick(r.random, 3*time.Millisecond, 3*time.Second)}.Draw(r.random)
		r.scheduleWhileActive(delay, func() { r.submitAttempt(request, nil) })
	}
}

// submitWithRetries retries for as long as an attempt may have taken effect unseen.
func (r *run) submitWithRetries(request *promise.Request, isOutcomeUnknown bool) {
	r.submitAttempt(request, func(attempt *promise.Attempt) {
		isOutcomeUnknown = isOutcomeUnknown || attempt.Outcome != promise.OutcomeRefused
		isFinal := attempt.Err != nil && attempt.Err.Code != node.CodeUnavailable && attempt.Err.Code != node.CodeResourceExhausted
		isFinal = isFinal || isMisrouted(attempt)
		if attempt.Outcome == promise.OutcomeAcknowledged || isFinal || !isOutcomeUnknown || !r.checker.IsDefined(request) {
			r.retryingCount--
			return
		}
		backoff := sim.Latency{Min: time.Millisecond, Max: time.Second}
		r.cluster.Schedule(backoff.Draw(r.random), func() { r.submitWithRetries(request, isOutcomeUnknown) })
	})
}

// followGeneration makes the clients use the latest field.
func (r *run) followGeneration() {
	for index, name := range r.fieldNames {
		if r.cluster.Topology.FieldsByName[name] == nil || index == 0 && len(r.layout.fields) > len(fields) {
			r.fieldNames[index] = r.layout.fields[len(r.layout.fields)-1].Name
		}
	}
}

func (r *run) drawReadTimeout() time.Duration {
	return pick(r.random, 2*time.Millisecond, 100*time.Millisecond, 100*time.Millisecond, 3*time.Second)
}

func (r *run) readOverlap(tile *topology.LocalTile) {
	if len(tile.Overlaps) == 0 {
		return
	}
	overlap := pick(r.random, tile.Overlaps...)
	r.checker.ReadOverlap(promise.OverlapQuery{Target: r.drawTarget(tile.Name), Tile: tile.Name, Overlap: overlap.Name, Timeout: r.drawReadTimeout()}, func(read *promise.Read) {
		if read.Status != node.StatusAgreed || r.random.IntN(3) != 0 {
			return
		}
		side := pick(r.random, tile.Name, overlap.Neighbour)
		r.scheduleWhileActive(sim.Latency{Max: pick(r.random, 0, time.Second, 5*time.Second)}.Draw(r.random), func() {
			r.checker.ReadOverlap(promise.OverlapQuery{Target: r.drawTarget(side), Tile: side, Overlap: overlap.Name, AtVersion: read.Version}, nil)
		})
	})
}

func (r *run) readTile(tile *topology.LocalTile) {
	query := promise.TileQuery{Target: r.drawTarget(tile.Name), Tile: tile.Name, Timeout: r.drawReadTimeout(), IsLocal: r.random.IntN(4) == 0}
	switch key := r.drawKey(tile); r.random.IntN(3) {
	case 0:
		query.Strips = []string{key.Strip}
	case 1:
		query.Keys = []promise.Key{key}
	}
	r.checker.ReadTile(query, nil)
}

func (r *run) changeWatch(tile *topology.LocalTile) {
	// maxWatchCount bounds the cost of the heartbeats.
	const maxWatchCount = 3
	if len(r.watches) > 0 && r.random.IntN(3) == 0 {
		pick(r.random, r.watches...).Stall(r.drawFaultDuration())
		return
	}
	var previous *promise.Watch
	if index := slices.IndexFunc(r.watches, func(watch *promise.Watch) bool { return watch.Tile == tile.Name }); index >= 0 && r.random.IntN(2) == 0 {
		previous = r.watches[index]
	}
	if r.random.IntN(3) == 0 && len(tile.Strips) > 0 {
		r.startDistrictWatches(tile)
	} else if watch := r.checker.StartWatchAt(r.pickServer(tile.Name), tile.Name, previous); watch != nil {
		r.watches = append(slices.DeleteFunc(r.watches, func(other *promise.Watch) bool { return other == previous }), watch)
	}
	for len(r.watches) > maxWatchCount {
		r.watches[0].Stop()
		r.watches = r.watches[1:]
	}
}
