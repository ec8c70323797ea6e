package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/klauspost/compress/gzip"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/indexed"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// rolloutSurveyTimeout keeps a node that is busy compiling the new generation from counting as unreachable.
	rolloutSurveyTimeout = time.Second
	// Once no further node has taken the generation for rolloutStallTimeout, the others count as unreachable:
	// their client ports answer, but they are cut off from their peers.
	rolloutStallTimeout = 10 * time.Second
	// gzipMagic begins a gzip stream, and no JSON.
	gzipMagic = "\x1f\x8b"
)

func (s *Server) applyTopology(ctx context.Context, request *sheafv1.ApplyTopologyRequest, send func(*sheafv1.ApplyTopologyResponse) error) error {
	// This fails unless the node is the controller, whose state is the latest.
	controllerProgress, err := s.stepCommand(ctx, controller.Command{})
	if err == nil && request.AbandonWrites {
		err = s.checkMachinesAreSilent(ctx, controllerProgress.LostMachines)
	}
	if err != nil {
		return err
	}
	budget, err := s.newTopologyBudget(ctx)
	if err != nil {
		return err
	}
	unroutedRetryTime, err := s.getUnroutedRetryTime(ctx)
	if err != nil {
		return err
	}
	var change *clusterstate.Change
	var nodes []*topology.Peer
	var difference *sheafv1.TopologyDifference
	err = s.runDocumentTask(ctx, func(state *clusterstate.State) error {
		comparison, err := s.compareFile(state.Document, request, budget)
		if err == nil {
			nodes = comparison.Next.Nodes
			change, difference, err = s.prepareChange(state, comparison, request, unroutedRetryTime)
		}
		return err
	})
	if err != nil {
		return err
	}
	if len(difference.Refusals) == 0 {
		if err := s.checkNewAddresses(ctx, nodes); err != nil {
			return err
		}
	}
	isComplete := request.DryRun && len(difference.Refusals) == 0
	if err := send(&sheafv1.ApplyTopologyResponse{Difference: difference, Progress: &sheafv1.CommandProgress{Complete: isComplete}}); err != nil || isComplete {
		return err
	}
	if len(difference.Refusals) > 0 {
		return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("nothing was applied (refused changes: %d): %s", len(difference.Refusals), difference.Refusals[0]))
	}
	sendProgress := func(progress *sheafv1.CommandProgress) error {
		return send(&sheafv1.ApplyTopologyResponse{Progress: progress})
	}
	command := controller.Command{Change: change, Record: s.newApplyRecord(ctx, request, difference)}
	if err := s.waitForChange(ctx, command, sendProgress); err != nil {
		return s.annotateConflictError(difference.PreviousGeneration, err)
	}
	r := &rollout{server: s, generation: change.Document.Generation}
	progress, err := pollProgress(ctx, func() (*sheafv1.CommandProgress, error) { return r.check(ctx) }, sendProgress)
	if err != nil {
		return err
	}
	return send(&sheafv1.ApplyTopologyResponse{Progress: progress, UnreachableNodes: r.unreachableNodes})
}

// newTopologyBudget returns nil without a memory limit. A full node has a budget too, since an apply may free its memory.
func (s *Server) newTopologyBudget(ctx context.Context) (*topology.MemoryBudget, error) {
	if s.limits.minTopologyBudgetBytes == 0 {
		return nil, nil
	}
	freeBytes, err := callNode(ctx, s, func(n *node.Node, done func(int64, error)) { done(n.Summarize().MemoryFreeBytes, nil) })
	return topology.NewMemoryBudget(max(freeBytes, s.limits.minTopologyBudgetBytes)), err
}

func (s *Server) compareFile(
	current *clusterstate.Document, request *sheafv1.ApplyTopologyRequest, budget *topology.MemoryBudget,
) (*indexed.Comparison, error) {
	source := topology.NewSource(request.File)
	if bytes.HasPrefix(request.File, []byte(gzipMagic)) {
		source = func() (io.Reader, error) { return gzip.NewReader(bytes.NewReader(request.File)) }
	}
	comparison, err := current.CompareWithinBudget(source, budget)
	if budget.Err() != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf(
			"nothing was applied: on node %q, %w; check the file with 'sheaf topology check', and apply it in steps or raise GOMEMLIMIT",
			s.owners.Topology().Self.Name, budget.Err()))
	}
	if err == nil && s.security == nil && !comparison.Next.IsLoopback() {
		err = indexed.InvalidFileError{Cause: errors.New("it has addresses other than loopback, but the cluster runs without credentials")}
	}
	if err != nil {
		return nil, convertPreparationError(err)
	}
	return comparison, nil
}

func convertPreparationError(err error) error {
	if _, isInvalid := errors.AsType[indexed.InvalidFileError](err); isInvalid {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	return connect.NewError(connect.CodeInternal, err)
}

// prepareChange returns no change if the difference has refusals.
func (s *Server) prepareChange(
	state *clusterstate.State, comparison *indexed.Comparison, request *sheafv1.ApplyTopologyRequest, unroutedRetryTime time.Duration,
) (*clusterstate.Change, *sheafv1.TopologyDifference, error) {
	change, difference, err := clusterstate.PrepareComparedChange(state, comparison, clusterstate.Permissions{DeletesData: request.DeleteData, AbandonsWrites: request.AbandonWrites}, time.Now())
	if err != nil {
		return nil, nil, convertPreparationError(err)
	}
	if change != nil {
		if err := change.CheckRemoval(state, s.owners.Topology()); err != nil {
			difference.Refusals = append(difference.Refusals, err.Error())
		}
		refusals := topology.ListVersionRefusals(comparison.Previous, comparison.Next, state.ClusterVersion)
		if state.ClusterVersion.Supports(version.ClaimRoutes) {
			refusals = append(refusals, topology.ListUnroutedRetryRefusals(comparison.Previous, comparison.Next, unroutedRetryTime)...)
		}
		difference.Refusals = append(difference.Refusals, refusals...)
	}
	next := comparison.Next
	checkBase(comparison.Previous, next.File, request.Revert, difference)
	return change, &sheafv1.TopologyDifference{
		PreviousGeneration: state.Document.Generation, Generation: next.File.Generation, Changes: difference.Changes, Refusals: difference.Refusals,
		RedefinedOverlapCount: uint32(difference.RedefinedOverlapCount), DeletesData: difference.DeletesData, Warnings: difference.Warnings,
	}, nil
}

// rollout follows a generation from its commit until every reachable node has it.
type rollout struct {
	server     *Server
	generation uint64
	// laggingCount nodes have answered with an earlier generation since laggingSince.
	laggingCount     int
	laggingSince     time.Time
	unreachableNodes []string
}

// check surveys the nodes once. The rollout only names the tiles that need unreachable nodes, since
// added nodes may be started only after the command.
func (r *rollout) check(ctx context.Context) (*sheafv1.CommandProgress, error) {
	local := r.server.owners.Topology()
	state, err := r.server.getClusterState(ctx)
	if err != nil || local.Generation < r.generation {
		return &sheafv1.CommandProgress{Detail: "waiting for the controller's node to install the generation", Revision: local.Revision}, err
	}
	options := &sheafv1.GetClusterStatusRequest{NodesOnly: true, IncludeNodes: true, TimeoutMs: uint32(rolloutSurveyTimeout.Milliseconds())}
	status, err := r.server.surveyor.GetClusterStatus(ctx, options, getCall(ctx).authorization)
	if err != nil {
		return nil, err
	}
	var lagging []string
	compilingCount := 0
	for _, member := range status.Nodes {
		if member.Generation < r.generation || member.Revision == 0 {
			lagging = append(lagging, member.Node)
		} else if member.CompiledRevision < state.Document.Revision {
			compilingCount++
		}
	}
	if len(lagging) != r.laggingCount {
		r.laggingCount, r.laggingSince = len(lagging), time.Now()
	}
	r.unreachableNodes = slices.Sorted(slices.Values(append(lagging, status.UnreachableNodes...)))
	awaited, blocked := r.listUnservedTiles(local, state.Document.Revision, status.OwnerlessTiles)
	progress := &sheafv1.CommandProgress{Revision: local.Revision}
	switch {
	case compilingCount > 0 || r.laggingCount > 0 && time.Since(r.laggingSince) < rolloutStallTimeout:
		progress.Detail = fmt.Sprintf("%d of %d nodes have generation %d", len(status.Nodes)-r.laggingCount-compilingCount, status.NodeCount, r.generation)
	case len(awaited) > 0:
		progress.Detail = fmt.Sprintf("waiting for %d new or changed tiles to be served, among them %q", len(awaited), awaited[0])
	case len(blocked) > 0:
		progress.Complete, progress.Detail = true, fmt.Sprintf("%d new or changed tiles are not served yet and have replicas on unreachable nodes, among them %q", len(blocked), blocked[0])
	default:
		progress.Complete = true
	}
	return progress, nil
}

// listUnservedTiles returns the tiles that revision has added or changed, and that are not served. The controller creates
// an added tile elsewhere if one of its nodes is unreachable. Any other unreachable replica may block its tile.
func (r *rollout) listUnservedTiles(local *topology.Local, revision uint64, ownerless []string) (awaited, blocked []string) {
	for route := range local.Routes.Values() {
		if route.DefinitionRevision < revision || !slices.Contains(ownerless, route.Tile) && (!route.IsNew || route.AttemptRevision == 0) {
			continue
		}
		reachable := slices.DeleteFunc(slices.Clone(route.Replicas), func(replica *topology.Peer) bool { return slices.Contains(r.unreachableNodes, replica.Name) })
		if len(reachable) == len(route.Replicas) || len(reachable) >= 2 && route.CreatedRevision == revision {
			awaited = append(awaited, route.Tile)
		} else {
			blocked = append(blocked, route.Tile)
		}
	}
	return awaited, blocked
}
