// Package restorer is 'sheaf snapshot restore': it loads a snapshot into a newly created cluster. Package restore shows the
// sequence and its invariants. The command and the simulator run the same code, each with its own Cluster.
package restorer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/restore"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// defaultPartBytes takes an event loop about a millisecond, and commits in time on a slow link.
	defaultPartBytes = 128 << 10
	// maxListedProblemCount bounds the differences that a refusal of the topology lists.
	maxListedProblemCount = 5
)

// The refusals. After each, the cluster is as it was.
var (
	ErrHasWrites     = errors.New("a snapshot is restored only into a newly created cluster that has no writes")
	ErrOtherTopology = errors.New("the cluster's topology would drop or misread data of the snapshot")
)

// Cluster is the target. Each method makes one attempt, and returns a TransientError if a repeat may succeed.
type Cluster interface {
	// GetState returns the controller's cluster state. CheckController only makes sure that there is a controller.
	GetState(context.Context) (*clusterstate.State, error)
	CheckController(context.Context) error
	// RunStep returns a revision that has the step. lineage is that of the step to RestoreLoading, which has no Change yet.
	RunStep(ctx context.Context, step controller.RestoreStep, lineage *topology.Lineage) (revision uint64, err error)
	// CallTile calls the owner of a tile.
	CallTile(context.Context, *restore.TileRequest) (restore.Status, error)
	Now() time.Time
	Sleep(context.Context, time.Duration) error
}

// TransientError is the failure of an attempt that can be repeated.
type TransientError struct{ Err error }

func (e TransientError) Error() string { return e.Err.Error() }
func (e TransientError) Unwrap() error { return e.Err }

// ListEarlierClusters returns the latest clusters that the saved one has replaced. Only that one has notified them.
func (s *Source) ListEarlierClusters() []clusterstate.ReplacedCluster {
	earlier := s.State.Restore.ListReplacedClusters()
	return earlier[:min(len(earlier), clusterstate.MaxEarlierReplacedCount)]
}

// Options holds the settings of one restore.
type Options struct {
	// Attempt and Random must be random, and Attempt must not be 0.
	Attempt, Random uint64
	// ReplacedOrigin, unless 0, is that of the cluster whose nodes stop serving once the restore is complete.
	ReplacedOrigin uint64
	// EarlierReplacedOrigins selects those of Source.ListEarlierClusters that stop too. It counts only beside ReplacedOrigin.
	EarlierReplacedOrigins []uint64
	// WorkerCount is the number of tiles that are called at once. With 1, Restore starts no goroutine.
	WorkerCount int
	// PartBytes, unless 0, replaces defaultPartBytes.
	PartBytes int
	// OnProgress, unless nil, runs in one goroutine at a time.
	OnProgress func(Progress)
}

// Result describes a cluster that holds the snapshot.
type Result struct {
	// Origin is the cluster's own.
	Origin    uint64
	TileCount int
	// WasRestored reports that an earlier command had completed the restore of this file, and that nothing was written or applied since.
	WasRestored bool
}

// run is one restore.
type run struct {
	cluster Cluster
	source  *Source
	options Options
	// state, the outline target and memberships are the cluster's as the command has found them.
	state       *clusterstate.State
	target      *topology.Topology
	memberships *topology.Memberships
	// attempt and revision are those of the next restore.TileRequest.
	attempt, revision uint64
	progressReporter
	controllerWatch
}

// Restore loads source into cluster, and returns once every tile is served. After an error it can be repeated.
func Restore(ctx context.Context, cluster Cluster, source *Source, options Options) (Result, error) {
	r := &run{cluster: cluster, source: source, options: options}
	r.onProgress = options.OnProgress
	if err := r.examineCluster(ctx); err != nil {
		return Result{}, err
	}
	result := Result{
		Origin: r.state.Origin, TileCount: len(r.target.Routes), WasRestored: r.state.Restore.Phase == clusterstate.RestoreComplete,
	}
	if result.WasRestored {
		return result, r.confirmEarlierRestore(ctx)
	}
	if r.state.Restore.Phase != clusterstate.RestoreLoading {
		if err := r.closeTiles(ctx); err != nil {
			return Result{}, err
		}
	}
	if err := r.loadTiles(ctx); err != nil {
		return Result{}, err
	}
	return result, r.openTiles(ctx)
}

// examineCluster changes nothing.
func (r *run) examineCluster(ctx context.Context) (err error) {
	r.beginStage(StageChecking, 0)
	err = r.callController(ctx, func() (err error) {
		r.state, err = r.cluster.GetState(ctx)
		return err
	})
	if err != nil {
		return err
	}
	r.revision = r.state.Revision
	if err := r.state.ClusterVersion.Require(version.SnapshotRestore); err != nil {
		return err
	}
	// The records and the lineage of a snapshot may have any meaning of its version.
	if err := r.state.ClusterVersion.Require(version.Feature{Name: "this snapshot", Since: r.source.State.ClusterVersion}); err != nil {
		return err
	}
	if len(r.options.EarlierReplacedOrigins) > 0 {
		if err := r.state.ClusterVersion.Require(version.ReplacementChains); err != nil {
			return err
		}
	}
	if r.state.Origin == r.source.State.Origin {
		return fmt.Errorf("the snapshot is of this very cluster, %016x; %w", r.state.Origin, ErrHasWrites)
	}
	if r.state.Origin == r.options.ReplacedOrigin {
		return fmt.Errorf("--replace is %016x, the cluster that takes the snapshot; expected another, such as the snapshot's, %016x",
			r.state.Origin, r.source.State.Origin)
	}
	if earlier := &r.state.Restore; earlier.Phase == clusterstate.RestoreComplete && earlier.FileDigest != r.source.getDigest() {
		return fmt.Errorf("the cluster holds another snapshot, of cluster %016x; %w", earlier.SourceOrigin, ErrHasWrites)
	}
	return r.examineTopology()
}

func (r *run) examineTopology() (err error) {
	document, source := r.state.Document, r.source
	r.target, err = document.CompileOutline()
	if err != nil {
		return err
	}
	r.memberships, err = document.ListMemberships(r.target)
	if err != nil {
		return err
	}
	if refusals := topology.ListAddedTTLRefusals(source.Topology, r.target, r.state.ClusterVersion); len(refusals) > 0 {
		return fmt.Errorf("the cluster's topology differs from the snapshot's: %s", refusals[0])
	}
	var firstProblems []string
	problemCount := 0
	addProblems := func(problems []string) {
		firstProblems = append(firstProblems, problems[:min(len(problems), maxListedProblemCount-len(firstProblems))]...)
		problemCount += len(problems)
	}
	addProblems(r.target.ListMissingDefinitions(source.Topology, r.memberships))
	err = source.State.Document.VisitDifferentOverlaps(document, func(expected, actual []topology.OverlapSpec) {
		addProblems(topology.ListMissingOverlaps(expected, actual, source.Topology.Fields))
	})
	if err != nil || problemCount == 0 {
		return err
	}
	listed := strings.Join(firstProblems, "; ")
	if problemCount > maxListedProblemCount {
		listed += fmt.Sprintf("; and %d more", problemCount-maxListedProblemCount)
	}
	return fmt.Errorf("%w: %s. Create the cluster from the output of 'sheaf snapshot topology'", ErrOtherTopology, listed)
}

// confirmEarlierRestore completes a command that was interrupted after its last step, or that lacked Options.ReplacedOrigin.
func (r *run) confirmEarlierRestore(ctx context.Context) error {
	if err := r.checkTilesUnchanged(); err != nil {
		return err
	}
	err := r.inspectTiles(ctx, StageOpening, func(tile string, status restore.Status) error {
		if status.HasWrites {
			return fmt.Errorf("this snapshot has been restored already, and tile %q has been written since; %w", tile, ErrHasWrites)
		}
		return requireOpen(tile, status)
	})
	if err != nil || r.options.ReplacedOrigin == 0 {
		return err
	}
	r.options.Attempt = r.state.Restore.Attempt
	return r.runStep(ctx, clusterstate.RestoreComplete, nil)
}

// checkTilesUnchanged refuses a restored cluster that may have lost cells without a write. A topology that has removed a tile, strip
// or field and added it again looks like the snapshot's.
func (r *run) checkTilesUnchanged() error {
	for _, route := range r.target.Routes {
		switch placement := r.state.Find(route.ID); {
		case route.IdentityRevision != r.state.Restore.TileRevision || placement.CreatedRevision != r.state.Document.Revision:
			return fmt.Errorf("this snapshot has been restored already, and generation %d, which was applied since, may have deleted its data; %w",
				r.state.Document.Generation, ErrHasWrites)
		case placement.Recreation.Token != 0:
			return fmt.Errorf("this snapshot has been restored already, and the log of tile %q was recreated since; %w", route.Tile, ErrHasWrites)
		}
	}
	return nil
}

// closeTiles ends all service, unless a tile has a write. It looks for one first, so that a cluster in use is not disturbed.
func (r *run) closeTiles(ctx context.Context) error {
	isClosed := r.state.Restore.Phase == clusterstate.RestoreClosing
	err := r.inspectTiles(ctx, StageChecking, requireNoWrites)
	if err == nil {
		isClosed = true
		err = r.runStep(ctx, clusterstate.RestoreClosing, nil)
	}
	if err == nil {
		err = r.inspectTiles(ctx, StageClosing, func(tile string, status restore.Status) error {
			if !status.IsClosed && !status.HasWrites {
				return TransientError{fmt.Errorf("tile %q is still open", tile)}
			}
			if status.HasWrites {
				// It need not be this tile.
				return fmt.Errorf("a tile has been written since the command began; %w", ErrHasWrites)
			}
			return nil
		})
	}
	if isClosed && errors.Is(err, ErrHasWrites) {
		if reopenError := r.runStep(ctx, clusterstate.RestoreNone, nil); reopenError != nil {
			return fmt.Errorf("%w. It may serve nothing until the command is repeated: %w", err, reopenError)
		}
	}
	return err
}

func requireNoWrites(tile string, status restore.Status) error {
	if status.HasWrites {
		return fmt.Errorf("tile %q has been written; %w", tile, ErrHasWrites)
	}
	return nil
}

func requireOpen(tile string, status restore.Status) error {
	if status.IsClosed {
		return TransientError{fmt.Errorf("tile %q is still closed", tile)}
	}
	return nil
}

// loadTiles replaces the tiles, and commits the snapshot in the new ones.
func (r *run) loadTiles(ctx context.Context) (err error) {
	r.beginStage(StageCreating, 0)
	memberships := topology.RestoreMemberships{Source: r.source.memberships, Target: r.memberships}
	lineage := r.state.DeriveRestoredLineage(r.target, r.source.State, r.source.Topology, memberships, r.options.Random, r.cluster.Now())
	if r.target, err = r.target.WithLineage(lineage); err != nil {
		return err
	}
	if err := r.runStep(ctx, clusterstate.RestoreLoading, &lineage); err != nil {
		return err
	}
	translator := newTranslator(r.source, r.target, r.memberships, cmp.Or(r.options.PartBytes, defaultPartBytes))
	return r.visitTiles(ctx, StageLoading, func(ctx context.Context, route *topology.Route) error {
		return translator.sendTile(route.Tile, func(part *restore.Part) error {
			return r.callTile(ctx, route, part, nil)
		})
	})
}

func (r *run) openTiles(ctx context.Context) error {
	if err := r.runStep(ctx, clusterstate.RestoreComplete, nil); err != nil {
		return err
	}
	return r.inspectTiles(ctx, StageOpening, requireOpen)
}

func (r *run) runStep(ctx context.Context, phase clusterstate.RestorePhase, lineage *topology.Lineage) error {
	step := controller.RestoreStep{
		Next: clusterstate.Restore{
			Phase: phase, Attempt: r.options.Attempt, SourceOrigin: r.source.State.Origin, FileDigest: r.source.getDigest(),
		},
		PreviousAttempt: r.state.Restore.Attempt, BaseRevision: r.state.Document.Revision,
	}
	if phase == clusterstate.RestoreComplete && r.options.ReplacedOrigin != 0 {
		step.Next.Replaced = clusterstate.NewReplacedCluster(r.options.ReplacedOrigin, r.source.Topology)
		for _, earlier := range r.source.ListEarlierClusters() {
			if slices.Contains(r.options.EarlierReplacedOrigins, earlier.Origin) {
				step.Next.EarlierReplaced = append(step.Next.EarlierReplaced, earlier)
			}
		}
	}
	r.attempt = r.options.Attempt
	return r.callController(ctx, func() (err error) {
		r.revision, err = r.cluster.RunStep(ctx, step, lineage)
		return err
	})
}

// inspectTiles passes check the status of each tile, again after a TransientError.
func (r *run) inspectTiles(ctx context.Context, stage Stage, check func(tile string, status restore.Status) error) error {
	return r.visitTiles(ctx, stage, func(ctx context.Context, route *topology.Route) error { return r.callTile(ctx, route, nil, check) })
}
