package randomized

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/restorer"
)

// One seed in restoreSeedInterval goes on after its recovery. Its snapshot is restored into a cluster on other machines, among
// faults, clients, interruptions and rival commands. That cluster then gets an ordinary run, with the same checks.
const restoreSeedInterval = 11

// maxRetryAge is below the time for which a tile keeps a producer without an issue time.
const maxRetryAge = 5 * time.Minute

var errInterrupted = errors.New("the operator interrupts the restore")

// restoration is the part of a run whose cluster takes a snapshot.
type restoration struct {
	source *restorer.Source
	// withholdsWrites keeps the clients from writing until the tiles are being closed. Any earlier write refuses the restore.
	withholdsWrites bool
}

// isRestoreSource reports that the run must end with a cluster that can be saved.
func (r *run) isRestoreSource() bool {
	// The megabytes of runGrowth would outlast progressTimeout in a cluster with small budgets.
	return r.source == nil && r.GrowthCount == 0 && r.cluster.Options.Seed%restoreSeedInterval == 0
}

// restoreElsewhere runs the second cluster, and adds its counts of restores to the result.
func (r *run) restoreElsewhere(seed uint64, trace io.Writer) error {
	if !r.isRestoreSource() || r.cluster.Err() != nil {
		return r.cluster.Err()
	}
	for _, n := range r.listMembers() {
		if !n.Local.ClusterVersion.Supports(version.Snapshots) {
			return nil
		}
	}
	source, err := r.cluster.SaveSnapshot()
	if err != nil {
		return fmt.Errorf("save a snapshot: %w", err)
	}
	r.cluster.Tracef("operator", "RESTORES A SNAPSHOT INTO ANOTHER CLUSTER")
	target := newRun(r.random)
	target.repairDelay = pick(r.random, 100*time.Millisecond, time.Second, time.Minute)
	options := target.drawOptions(seed, trace)
	options.Seed, options.ClusterVersion = r.random.Uint64(), version.Highest
	if err := target.createCluster(r.layout.placeOnNewMachines(pick(r.random, 2, 3, 3, 4, 5)), options); err != nil {
		return err
	}
	// The new machines' clocks may be behind every timestamp of the snapshot.
	target.hasFutureClock = r.hasFutureClock || r.random.IntN(2) == 0
	if !target.hasFutureClock {
		target.cluster.RunFor(r.cluster.Now())
	}
	target.restoration = restoration{source, r.random.IntN(16) != 0}
	target.checker.ExpectRestore(source, r.checker)
	target.startActivePhase()
	// A generation of the saved cluster may have removed the fields that the workload has drawn.
	target.followGeneration()
	target.sequences = maps.Clone(r.sequences)
	target.runRestore()
	target.runAfterRestore(r.checker)
	r.checker.RestoreCount, r.checker.SavedRetryCount = target.checker.RestoreCount, target.checker.SavedRetryCount
	if err := target.cluster.Err(); err != nil {
		return fmt.Errorf("the restored cluster: %w", err)
	}
	return nil
}

// placeOnNewMachines returns the first generation of another cluster with the same tiles.
func (l *layout) placeOnNewMachines(machineCount int) *layout {
	next := l.cloneAsNext()
	next.generation, next.nodes, next.controllerNodes, next.siteLayout = 1, nil, nil, siteLayout{}
	for range machineCount {
		next.addNode(next.makeName("n"), next.makeName("m"))
	}
	next.reassignTiles()
	return next
}

// mayWrite is false while a write would only make the restore refuse the cluster.
func (r *run) mayWrite() bool {
	return !r.withholdsWrites || r.cluster.State != nil && r.cluster.State.Restore.Phase != clusterstate.RestoreNone
}

// runRestore repeats the command among faults, and then without, until it succeeds or is refused for good.
func (r *run) runRestore() {
	r.duration = pick(r.random, 3*time.Second, 8*time.Second, 20*time.Second)
	if r.random.IntN(4) == 0 {
		r.degradeNetwork()
	}
	r.scheduleBursts(30, r.duration, pick(r.random, 0, 0.1, 0.3))
	isDone := false
	for end := r.cluster.Now() + r.duration; !isDone && r.cluster.Now() < end && r.cluster.Err() == nil; {
		r.cluster.RunFor(sim.Latency{Min: time.Millisecond, Max: time.Second}.Draw(r.random))
		isDone = r.runRestoreCommand(end, true)
	}
	if !isDone {
		r.isActive = false
		r.repairAll()
		deadline := r.cluster.Now() + progressTimeout
		r.waitUntilNone("progress: expected the restore to end", func() string {
			if r.runRestoreCommand(deadline, false) {
				return ""
			}
			return "it does not; " + r.describeNodes()
		})
	}
	r.isActive, r.withholdsWrites = true, false
}

// runRestoreCommand reports whether the command has succeeded, or was refused for a reason that no repeat removes.
func (r *run) runRestoreCommand(deadline time.Duration, allowsRival bool) bool {
	command := r.cluster.NewRestorer()
	command.Options.PartBytes = pick(r.random, 1, 300, 0)
	if !r.isActive {
		// One worker needs a round trip for each part, which for single records can add up to progressTimeout.
		command.Options.PartBytes = 0
	}
	eventPeriod := pick(r.random, 10, 50, 1000)
	command.DelayedCalls = func() time.Duration { return pick(r.random, 0, 0, 0, r.drawFaultDuration()) }
	command.BeforeCall = func(string) error {
		if r.cluster.Now() > deadline {
			return errInterrupted
		}
		if !r.isActive {
			// The command blocks waitFor, which does this in every other step of the recovery.
			r.correctMistakes()
			return nil
		}
		switch r.random.IntN(4 * eventPeriod) {
		case 0:
			return errInterrupted
		case 1, 2:
			r.injectFault()
		case 3:
			if allowsRival {
				r.runRestoreCommand(min(deadline, r.cluster.Now()+r.drawFaultDuration()), false)
			}
		}
		if r.random.IntN(8) == 0 {
			r.submitBurst()
		}
		return nil
	}
	_, err := command.Run(r.source)
	// The operator follows the refusal's advice. A node passes on only its text.
	if !r.isActive && err != nil && strings.Contains(err.Error(), controller.ErrRestoreDuringApply.Error()) {
		r.cancelOperations(func(o *operation) bool { return o.subject == "removal" })
	}
	if err != nil && !errors.Is(err, restorer.ErrHasWrites) && !errors.Is(err, restorer.ErrOtherTopology) {
		return false
	}
	if errors.Is(err, restorer.ErrOtherTopology) && r.layout.generation == 1 {
		r.cluster.Failf("P14: the snapshot's own topology is refused: %w", err)
	}
	// An apply may have deleted restored cells, so a repeated restore must then be refused (K271).
	if errors.Is(err, restorer.ErrHasWrites) && !r.checker.MayHaveWrites() && !isAppliedSinceRestore(r.cluster.State) {
		r.cluster.Failf("P14: a cluster that has refused every write is refused: %w", err)
	}
	// A rival may have been interrupted after this command has seen the write.
	return !r.cluster.State.IsRestoring()
}

func isAppliedSinceRestore(state *clusterstate.State) bool {
	return state.Restore.Phase == clusterstate.RestoreComplete && state.Document.Generation > 1 && state.Document.Revision > state.Restore.TileRevision
}

// runAfterRestore is an ordinary run, in which the saved cluster's producers also repeat their requests.
func (r *run) runAfterRestore(source *promise.Checker) {
	if r.cluster.Err() != nil {
		return
	}
	r.runMixedFaults()
	requests := source.ListRetriableRequests(maxRetryAge)
	for _, request := range slices.Backward(requests[max(len(requests)-20, 0):]) {
		r.scheduleWhileActive(sim.Latency{Max: r.duration}.Draw(r.random), func() {
			if r.checker.RestoreCount > 0 {
				r.checker.RetrySavedRequest(source, request)
			}
		})
	}
	r.cluster.RunFor(r.duration)
	r.isActive = false
	r.checkProgress()
}
