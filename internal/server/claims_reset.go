package server

import (
	"context"
	"net/http"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
)

// addClaimRoutes passes handle the procedures of sheaf.v1.ClaimService.
func (s *Server) addClaimRoutes(handle func(string, callKind, http.Handler), options connect.HandlerOption) {
	path := sheafv1connect.ClaimServiceResetClaimsProcedure
	handle(path, serverStreamCall, s.requireFeature(version.Claims, newCommandHandler(s, path, s.resetClaims, options)))
}

func (s *Server) resetClaims(ctx context.Context, _ *sheafv1.ResetClaimsRequest, send func(*sheafv1.ResetClaimsResponse) error) error {
	state, err := s.getCommittedState(ctx)
	if err != nil {
		return err
	}
	command := controller.Command{ResetClaimsAfter: state.Revision, Record: s.newAuditRecord(ctx, "cluster reset-claims", "")}
	sendProgress := func(progress *sheafv1.CommandProgress) error {
		return send(&sheafv1.ResetClaimsResponse{Progress: progress})
	}
	progress, err := s.commitAndSpread(ctx, command, sendProgress)
	if err != nil {
		return err
	}
	return sendProgress(progress)
}
