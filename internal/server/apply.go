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

// rolloutSurveyTimeout keeps a node that is busy compiling the new generation from counting as unreachable.
const rolloutSurveyTimeout = time.Second

func (s *Server) applyTopology(ctx context.Context, request *sheafv1.ApplyTopologyRequest, send func(*sheafv1.ApplyTopologyResponse) error) error {
	// This fails unless the node is the controller, whose state is the latest.
	if _, err := s.stepCommand(ctx, controller.Command{}); err != nil {
		return err
	}
	var change *clusterstate.Change
	var difference *sheafv1.TopologyDifference
	err := s.runDocumentTask(ctx, func(state *clusterstate.State) (err error) {
		change, difference, err = s.prepareChange(state, request)
		return err
	})
	if err != nil {
		return err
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
	if _, err := s.waitForCommand(ctx, controller.Command{Change: change}, sendProgress); err != nil {
		return err
	}
	last, options := new(sheafv1.ApplyTopologyResponse), &sheafv1.GetClusterStatusRequest{NodesOnly: true, TimeoutMs: uint32(rolloutSurveyTimeout.Milliseconds())}
	last.Progress, err = pollProgress(ctx, func() (*sheafv1.CommandProgress, error) {
		local := s.owners.getTopology()
		state, err := s.getClusterState(ctx)
		if err != nil {
			return nil, err
		}
		status, err := s.surveyor.GetClusterStatus(ctx, options, getCall(ctx).authorization)
		if err != nil {
			return nil, err
		}
		detail := describeRollout(local, status, change.Document.Generation, state.Document.Revision)
		last.UnreachableNodes = status.UnreachableNodes
		return &sheafv1.CommandProgress{Complete: detail == "", Detail: detail, Revision: local.Revision}, nil
	}, sendProgress)
	if err != nil {
		return err
	}
	return send(last)
}

// prepareChange returns no change if the difference has refusals.
func (s *Server) prepareChange(state *clusterstate.State, request *sheafv1.ApplyTopologyRequest) (*clusterstate.Change, *sheafv1.TopologyDifference, error) {
	var next *topology.Topology
	file, err := topology.Parse(request.File)
	if err == nil {
		next, err = topology.Compile(file)
	}
	if err == nil && s.security == nil && !next.IsLoopback() {
		err = errors.New("it has addresses other than loopback, but the cluster runs without credentials")
	}
	if err != nil {
		return nil, nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("the topology file is invalid: %w", err))
	}
	change, difference, err := clusterstate.PrepareChange(state, next, request.DeleteData)
	if err != nil {
		return nil, nil, connect.NewError(connect.CodeInternal, err)
	}
	return change, &sheafv1.TopologyDifference{
		PreviousGeneration: state.Document.Generation, Generation: file.Generation, Changes: difference.Changes, Refusals: difference.Refusals,
		RedefinedOverlapCount: uint32(difference.RedefinedOverlapCount), DeletesData: difference.DeletesData,
	}, nil
}

// describeRollout returns what the generation that revision applied still waits for, or "". It does not wait for
// a tile with a replica on an unreachable node, since an added node may be started only after the command.
func describeRollout(local *topology.Local, status *sheafv1.GetClusterStatusResponse, generation, revision uint64) string {
	if local.Generation < generation || status.LowestGeneration < generation || status.LowestRevision < revision {
		return fmt.Sprintf("waiting for every reachable node to install generation %d", generation)
	}
	isUnreachable := func(replica *topology.Peer) bool { return slices.Contains(status.UnreachableNodes, replica.Name) }
	awaited := slices.DeleteFunc(status.OwnerlessTiles, func(tile string) bool {
		route := local.RoutesByTile[tile]
		return route == nil || route.DefinitionRevision < revision || slices.ContainsFunc(route.Replicas, isUnreachable)
	})
	if len(awaited) > 0 {
		return fmt.Sprintf("waiting for %d new or changed tiles to be served, among them %q", len(awaited), awaited[0])
	}
	return ""
}
