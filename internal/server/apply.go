package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// rolloutSurveyTimeout keeps a node that is busy compiling the new generation from counting as unreachable.
	rolloutSurveyTimeout = time.Second
	// Once no further node has taken the generation for rolloutStallTimeout, the others count as unreachable:
	// their client ports answer, but they are cut off from their peers.
	rolloutStallTimeout = 10 * time.Second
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
	var change *clusterstate.Change
	var nodes []*topology.Peer
	var difference *sheafv1.TopologyDifference
	err = s.runDocumentTask(ctx, func(state *clusterstate.State) error {
		next, err := s.compileFile(request.File)
		if err == nil {
			nodes = next.Nodes
			change, difference, err = s.prepareChange(state, next, request)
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
	if _, err := s.waitForCommand(ctx, command, sendProgress); err != nil {
		return s.annotateConflictError(difference.PreviousGeneration, err)
	}
	r := &rollout{server: s, generation: change.Document.Generation}
	progress, err := pollProgress(ctx, func() (*sheafv1.CommandProgress, error) { return r.check(ctx) }, sendProgress)
	if err != nil {
		return err
	}
	return send(&sheafv1.ApplyTopologyResponse{Progress: progress, UnreachableNodes: r.unreachableNodes})
}

func (s *Server) compileFile(content []byte) (*topology.Topology, error) {
	var next *topology.Topology
	file, err := topology.Parse(content)
	if err == nil {
		next, err = topology.Compile(file)
	}
	if err == nil && s.security == nil && !next.IsLoopback() {
		err = errors.New("it has addresses other than loopback, but the cluster runs without credentials")
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("the topology file is invalid: %w", err))
	}
	return next, nil
}

// prepareChange returns no change if the difference has refusals.
func (s *Server) prepareChange(state *clusterstate.State, next *topology.Topology, request *sheafv1.ApplyTopologyRequest) (*clusterstate.Change, *sheafv1.TopologyDifference, error) {
	change, difference, err := clusterstate.PrepareChange(state, next, clusterstate.Permissions{DeletesData: request.DeleteData, AbandonsWrites: request.AbandonWrites}, time.Now())
	if err != nil {
		return nil, nil, connect.NewError(connect.CodeInternal, err)
	}
	if change != nil {
		if err := change.CheckRemoval(state, s.owners.Topology()); err != nil {
			difference.Refusals = append(difference.Refusals, err.Error())
		}
	}
	if err := checkBase(state.Document, next.File, request.Revert, difference); err != nil {
		return nil, nil, connect.NewError(connect.CodeInternal, err)
	}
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
