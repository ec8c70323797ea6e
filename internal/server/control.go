package server

// The operator's commands. The called node passes a command's stream on from the controller, which is the owner
// of the cluster state. Each command is idempotent, so it starts again at the next controller.

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
	"github.com/sarnhold-transit/sheafstore/internal/server/survey"
)

const (
	// commandPollInterval is the delay between two steps of a command.
	commandPollInterval = 50 * time.Millisecond
	// progressInterval is the longest time for which unchanged progress is not sent.
	progressInterval = time.Second
	// progressAckTimeout ends a command whose caller is cut off, and so cannot report an interruption. A caller that still
	// runs repeats the command.
	progressAckTimeout = 2 * time.Second
)

// newCommandHandler returns the handler of a command, whose function run is called at the controller only.
func newCommandHandler[Request, Response any](s *Server, procedure string, run func(context.Context, *Request, func(*Response) error) error, options ...connect.HandlerOption) http.Handler {
	client := connect.NewClient[Request, Response](relayClient{s}, peer.BaseURL+procedure, connect.WithCodec(codec.Binary{}), peer.WithoutCompression)
	return connect.NewServerStreamHandlerSimple(procedure, func(ctx context.Context, request *Request, stream *connect.ServerStream[Response]) error {
		ctx, cancel := s.withLifetime(ctx)
		defer cancel(nil)
		tile := s.getStateTile()
		if info, exists := connect.CallInfoForHandlerContext(ctx); exists && info.RequestHeader().Get(relayHeader) != "" {
			go s.watchRelay(ctx, cancel, info.RequestHeader().Get(relayHeader), getCall(ctx).authorization)
		} else if connection := getConnection(ctx); connection != nil {
			defer connection.quota.SetUserTimeout(progressAckTimeout)()
		}
		if !getCall(ctx).mayForward() {
			return s.addRouteOwner(tile.Route.Load(), run(ctx, request, stream.Send))
		}
		err := forward.RelayStream(ctx, s.newForwardCall(ctx, tile), client, request, stream.Send, func() error { return run(ctx, request, stream.Send) })
		if forward.IsTransient(err) && ctx.Err() == nil {
			return fmt.Errorf("no controller answers; it needs two of the nodes %q: %w", survey.ListNames(tile.Route.Load().Replicas), err)
		}
		return err
	}, options...)
}

func (s *Server) getStateTile() *owners.Tile { return s.owners.Get(s.owners.Topology().StateRoute) }

// stepCommand makes the controller, which must be this node, take the command's next step.
func (s *Server) stepCommand(ctx context.Context, command controller.Command) (controller.Progress, error) {
	return callNode(ctx, s, func(n *node.Node, done func(controller.Progress, error)) {
		n.Control(&node.ControlRequest{Command: command, Done: done})
	})
}

// pollProgress repeats step, and sends its progress, until that is complete. It returns the complete progress unsent.
func pollProgress(ctx context.Context, step func() (*sheafv1.CommandProgress, error), send func(*sheafv1.CommandProgress) error) (*sheafv1.CommandProgress, error) {
	var sentDetail string
	var sentAt time.Time
	for {
		progress, err := step()
		if err != nil || progress.Complete {
			return progress, err
		}
		if progress.Detail != sentDetail || time.Since(sentAt) >= progressInterval {
			if err := send(progress); err != nil {
				return nil, err
			}
			sentDetail, sentAt = progress.Detail, time.Now()
		}
		if err := wait.Sleep(ctx, commandPollInterval); err != nil {
			return nil, err
		}
	}
}

// waitForCommand is pollProgress for a command of the controller.
func (s *Server) waitForCommand(ctx context.Context, command controller.Command, send func(*sheafv1.CommandProgress) error) (*sheafv1.CommandProgress, error) {
	return pollProgress(ctx, func() (*sheafv1.CommandProgress, error) {
		progress, err := s.stepCommand(ctx, command)
		return convertCommandProgress(progress), err
	}, send)
}

func convertCommandProgress(progress controller.Progress) *sheafv1.CommandProgress {
	return &sheafv1.CommandProgress{Complete: progress.IsComplete, Detail: progress.Detail, Revision: progress.Revision}
}

// runCommand sends the progress of a command until it is complete.
func (s *Server) runCommand(ctx context.Context, command controller.Command, send func(*sheafv1.CommandProgress) error) error {
	progress, err := s.waitForCommand(ctx, command, send)
	if err != nil {
		return err
	}
	return send(progress)
}

func (s *Server) moveTile(ctx context.Context, request *sheafv1.MoveTileRequest, send func(*sheafv1.MoveTileResponse) error) error {
	// Only the controller's topology shows that a name is unknown.
	if _, err := s.stepCommand(ctx, controller.Command{}); err != nil {
		return err
	}
	local := s.owners.Topology()
	route, err := codec.ResolveRoute(local, request.Tile)
	if err != nil {
		return err
	}
	target := local.NodesByName[request.Node]
	if target == nil {
		return connect.NewError(connect.CodeNotFound, fmt.Errorf("unknown node %.80q", request.Node))
	}
	record := s.newAuditRecord(ctx, "cluster move-tile", request.Tile+" "+request.Node)
	return s.runCommand(ctx, controller.Command{MoveTile: route.ID, ToNode: target.ID, Record: record}, func(progress *sheafv1.CommandProgress) error {
		return send(&sheafv1.MoveTileResponse{Progress: progress})
	})
}

var errEmptyMachine = &node.Error{Code: node.CodeInvalidArgument, IsRefused: true, Message: "machine is empty"}

func (s *Server) undrainMachine(ctx context.Context, request *sheafv1.UndrainRequest, send func(*sheafv1.UndrainResponse) error) error {
	if request.Machine == "" {
		return errEmptyMachine
	}
	command := controller.Command{Undrain: request.Machine, Record: s.newAuditRecord(ctx, "cluster undrain", request.Machine)}
	return s.runCommand(ctx, command, func(progress *sheafv1.CommandProgress) error {
		return send(&sheafv1.UndrainResponse{Progress: progress})
	})
}

// queryController returns a channel that yields the controller's status, or nil unless this node is confirmed as
// the controller within timeout.
func (s *Server) queryController(ctx context.Context, timeout time.Duration) <-chan *sheafv1.ControllerStatus {
	result := make(chan *sheafv1.ControllerStatus, 1)
	if !s.owners.IsSelf(s.getStateTile().View.Load().Ownership) {
		close(result)
		return result
	}
	go func() {
		defer close(result)
		ctx, cancel := context.WithTimeout(ctx, timeout+eventLoopTimeout)
		defer cancel()
		progress, err := s.stepCommand(ctx, controller.Command{})
		if err != nil {
			return
		}
		local := s.owners.Topology()
		status := survey.NewControllerStatus(local)
		status.Node, status.MoveCount, status.UnhealthyNodes = local.Self.Name, progress.MoveCount, progress.UnhealthyNodes
		status.LostMachines = progress.LostMachines
		// Both come from one revision, because a machine that only the first lists counts as safe to stop.
		status.DrainedMachines, status.PendingDrains = progress.DrainedMachines, make(map[string]uint32)
		for machine, tileCount := range progress.PendingDrains {
			status.PendingDrains[machine] = uint32(tileCount)
		}
		for _, activity := range progress.Activities {
			status.Activities = append(status.Activities, &sheafv1.ControllerActivity{Kind: activity.Kind, Detail: activity.Detail, TileCount: uint32(activity.TileCount)})
		}
		result <- status
	}()
	return result
}
