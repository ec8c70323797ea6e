package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
)

func (s *Server) recordLostMachines(ctx context.Context, request *sheafv1.RecordLostMachinesRequest,
	send func(*sheafv1.RecordLostMachinesResponse) error) error {
	if len(request.Machines) == 0 {
		return connect.NewError(connect.CodeInvalidArgument, errors.New("machines is empty"))
	}
	// This fails unless the node is the controller.
	if _, err := s.stepCommand(ctx, controller.Command{}); err != nil {
		return err
	}
	if err := s.checkMachinesAreSilent(ctx, request.Machines); err != nil {
		return err
	}
	command := controller.Command{Declaration: &controller.Declaration{Machines: request.Machines}}
	command.Record = s.newAuditRecord(ctx, "cluster declare-lost", strings.Join(request.Machines, " "))
	return s.runCommand(ctx, command, func(progress *sheafv1.CommandProgress) error {
		return send(&sheafv1.RecordLostMachinesResponse{Progress: progress})
	})
}

// checkMachinesAreSilent refuses a machine that answers on a client port. The controller itself tries only the peer ports.
func (s *Server) checkMachinesAreSilent(ctx context.Context, machines []string) error {
	if len(machines) == 0 {
		return nil
	}
	options := &sheafv1.GetClusterStatusRequest{NodesOnly: true, IncludeNodes: true, TimeoutMs: uint32(rolloutSurveyTimeout.Milliseconds())}
	status, err := s.surveyor.GetClusterStatus(ctx, options, getCall(ctx).authorization)
	if err != nil {
		return err
	}
	for _, member := range status.Nodes {
		if slices.Contains(machines, member.Machine) {
			return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf(
				"node %q of machine %q still answers its clients, so it is not lost; power the machine off first", member.Node, member.Machine))
		}
	}
	return nil
}
