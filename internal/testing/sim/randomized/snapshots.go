package randomized

import (
	"errors"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// hasSaves selects two sevenths of the seeds. A save delays the trims of the logs for longer than most runs last.
func (r *run) hasSaves() bool { return r.cluster.Options.Seed%7 < 2 }

func (r *run) scheduleSaves() {
	for index := 0; r.hasSaves() && index < 3; index++ {
		r.scheduleWhileActive(sim.Latency{Max: r.duration}.Draw(r.random), r.startSave)
	}
}

// startSave adds clients to the faults of the run. Its calls take from microseconds to longer than a purge and a log rewrite.
func (r *run) startSave() {
	maxLatency := pick(r.random, time.Millisecond, 20*time.Millisecond, 200*time.Millisecond, time.Second)
	pageBytes := pick[uint64](r.random, 1000, 1<<20)
	if maxLatency <= 20*time.Millisecond {
		pageBytes = pick(r.random, 50, pageBytes)
	}
	saver := r.checker.StartSave(pageBytes, pick(r.random, time.Second, 20*time.Second), r.checkSaveFailure)
	saver.Latency = sim.Latency{Max: maxLatency}
	r.savers = append(r.savers, saver)
	faultProbability := 0.0
	if !r.hasDefaultLimits {
		faultProbability = pick(r.random, 0, 0.2)
	}
	window := 6*maxLatency + r.getRoundTrip()
	switch r.random.IntN(4) {
	case 0:
		window = 3 * time.Second
		r.delayPrefix(saver, window)
	case 1:
		saver.PickServer = r.findEarliestOwner
	}
	r.scheduleBursts(6, window, faultProbability)
}

// delayPrefix copies one tile after delay, during which it deletes the workload's keys, may purge them, and rewrites its log.
func (r *run) delayPrefix(saver *sim.Saver, delay time.Duration) {
	tile, end := r.pickTile(), r.cluster.Now()+delay
	saver.HoldRequest = func(request node.LogRequest) bool { return request.Tile == tile.Name && r.cluster.Now() < end }
	for index := range 12 {
		r.scheduleWhileActive(delay*time.Duration(index+1)/13, func() {
			write := &promise.Write{Key: r.drawOrdinaryKey(tile), IsDelete: true}
			if index >= 4 {
				write = &promise.Write{Key: promise.Key{Strip: write.Strip, Field: textField, Name: "filler"}, TextSize: 1000}
			}
			r.submitAttempt(&promise.Request{Tile: tile.Name, Writes: []*promise.Write{write}}, nil)
		})
	}
}

// findEarliestOwner returns a deposed owner for as long as it believes that it serves the tile.
func (r *run) findEarliestOwner(request node.LogRequest) (earliest *sim.Node) {
	for _, n := range r.cluster.Nodes {
		epoch := n.GetOwnerEpoch(request.Tile)
		if epoch != 0 && (earliest == nil || epoch < earliest.GetOwnerEpoch(request.Tile)) {
			earliest = n
		}
	}
	return earliest
}

// checkSaveFailure accepts only the failures that faults, changes and an unfinalized upgrade cause.
func (r *run) checkSaveFailure(saver *sim.Saver) {
	failure, _ := errors.AsType[*node.Error](saver.Err)
	switch {
	case saver.Err == nil:
	case failure == nil, failure.Code == node.CodeNotFound,
		failure.Code == node.CodeFailedPrecondition && r.cluster.Options.ClusterVersion != version.Lowest:
		r.cluster.Failf("P14: a save fails: %w", saver.Err)
	}
}

// checkLastSave follows the recovery. It ends the earlier saves, and requires that one more succeeds.
func (r *run) checkLastSave() {
	for _, saver := range r.savers {
		saver.Cancel()
	}
	if !r.hasSaves() || r.cluster.Err() != nil {
		return
	}
	isSupported := true
	for _, n := range r.listMembers() {
		isSupported = isSupported && n.Local.ClusterVersion.Supports(version.Snapshots)
	}
	saver := r.checker.StartSave(1<<20, 20*time.Second, r.checkSaveFailure)
	if !r.cluster.RunUntil(progressTimeout, func() bool { return saver.IsDone }) || isSupported && saver.Err != nil {
		r.cluster.Failf("P14: expected a save of the recovered cluster to succeed, but it is %+v", saver.Operation)
	}
	r.waitUntilNone("P2: expected convergence", r.checker.FindDivergence)
	r.checker.CheckConvergedState()
}
