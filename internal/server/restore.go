package server

import (
	"context"
	"fmt"
	"net/http"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/core/restore"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

// maxPendingPartCount limits the parts of a snapshot that wait for their commit at one node. It keeps each turn of the
// event loop short, and the commits within their timeout on a slow link.
const maxPendingPartCount = 4

// restoreService implements sheaf.v1.RestoreService.
type restoreService struct {
	*Server
	pendingParts *semaphore.Weighted
}

// addRestoreRoutes passes handle the procedures of the service.
func (s *Server) addRestoreRoutes(handle func(string, callKind, http.Handler), options connect.HandlerOption) {
	path := sheafv1connect.RestoreServiceRestoreTileProcedure
	options = connect.WithHandlerOptions(options, connect.WithReadMaxBytes(maxTopologyRequestBytes))
	service := &restoreService{s, semaphore.NewWeighted(maxPendingPartCount)}
	// A node that lacks the tile tells whether it is behind the command, or the command behind it.
	getRoute := func(local *topology.Local, request *sheafv1.RestoreTileRequest) *topology.Route {
		return local.GetRoute(cell.TileID(request.TileId))
	}
	handle(path, unaryCall, newOwnerHandler(s, path, getRoute, service.restoreTile, options))
	path = sheafv1connect.RestoreServiceGetRestoreTargetProcedure
	handle(path, serverStreamCall, newCommandHandler(s, path, service.getTarget, options))
	path = sheafv1connect.RestoreServiceStepRestoreProcedure
	handle(path, serverStreamCall, newCommandHandler(s, path, service.runStep, options))
}

// getCommittedState fails unless the node is the controller, and waits until it has installed what that has committed.
func (s *Server) getCommittedState(ctx context.Context) (*clusterstate.State, error) {
	for {
		progress, err := s.stepCommand(ctx, controller.Command{})
		if err != nil {
			return nil, err
		}
		state, err := s.getClusterState(ctx)
		if err != nil || state.Revision >= progress.Revision {
			return state, err
		}
		if err := wait.Sleep(ctx, commandPollInterval); err != nil {
			return nil, err
		}
	}
}

func (s *restoreService) getTarget(ctx context.Context, request *sheafv1.GetRestoreTargetRequest,
	send func(*sheafv1.GetRestoreTargetResponse) error) error {
	state, err := s.getCommittedState(ctx)
	if err != nil {
		return err
	}
	response := new(sheafv1.GetRestoreTargetResponse)
	if request.IncludeClusterState {
		response.ClusterState = state.AppendDelta(nil, 0)
	}
	return send(response)
}

func (s *restoreService) runStep(ctx context.Context, request *sheafv1.StepRestoreRequest,
	send func(*sheafv1.StepRestoreResponse) error) error {
	if request.Attempt == 0 || request.Phase > uint32(clusterstate.RestoreComplete) {
		return connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("attempt is %d and phase is %d, expected a nonzero attempt and a phase up to %d",
				request.Attempt, request.Phase, clusterstate.RestoreComplete))
	}
	step := &controller.RestoreStep{
		Next: clusterstate.Restore{
			Phase: clusterstate.RestorePhase(request.Phase), Attempt: request.Attempt,
			SourceOrigin: request.SourceOrigin, FileDigest: request.FileDigest,
			Replaced: clusterstate.ReplacedCluster{Origin: request.ReplacedOrigin, PeerAddresses: request.ReplacedPeerAddresses},
		},
		PreviousAttempt: request.PreviousAttempt, BaseRevision: request.BaseRevision,
	}
	for _, earlier := range request.EarlierReplacedClusters {
		step.Next.EarlierReplaced = append(step.Next.EarlierReplaced,
			clusterstate.ReplacedCluster{Origin: earlier.Origin, PeerAddresses: earlier.PeerAddresses})
	}
	if _, err := s.getCommittedState(ctx); err != nil {
		return err
	}
	if step.Next.Phase == clusterstate.RestoreLoading {
		prepare := func(state *clusterstate.State) error { return prepareRestoreStep(step, state, request.Lineage) }
		if err := s.runDocumentTask(ctx, prepare); err != nil {
			return err
		}
	}
	command := controller.Command{Restore: step, Record: s.newRestoreRecord(ctx, &step.Next)}
	return s.runCommand(ctx, command, func(progress *sheafv1.CommandProgress) error {
		return send(&sheafv1.StepRestoreResponse{Progress: progress})
	})
}

func prepareRestoreStep(step *controller.RestoreStep, state *clusterstate.State, encodedLineage []byte) error {
	lineage, err := clusterstate.DecompressLineage(encodedLineage)
	if err == nil {
		err = step.PrepareChange(state, lineage)
	}
	if err != nil {
		return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("the tiles for the snapshot cannot be created: %w", err))
	}
	return nil
}

func (s *restoreService) restoreTile(ctx context.Context, message *sheafv1.RestoreTileRequest) (*sheafv1.RestoreTileResponse, error) {
	if err := getCall(ctx).reserveRequest(message); err != nil {
		return nil, err
	}
	request := restore.TileRequest{Tile: cell.TileID(message.TileId), Attempt: message.Attempt, Revision: message.Revision}
	if part := message.Part; part != nil {
		if err := s.pendingParts.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer s.pendingParts.Release(1)
		for index, record := range part.Records {
			if err := restore.ValidateRecord(record); err != nil {
				return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("part.records[%d]: %w", index, err))
			}
		}
		request.Part = &restore.Part{Index: part.Index, IsLast: part.IsLast, Records: part.Records}
	}
	status, err := callNode(ctx, s.Server, func(n *node.Node, done func(restore.Status, error)) {
		n.Restore(&node.RestoreRequest{TileRequest: request, Done: done})
	})
	if err != nil {
		return nil, err
	}
	return &sheafv1.RestoreTileResponse{IsClosed: status.IsClosed, HasWrites: status.HasWrites}, nil
}
