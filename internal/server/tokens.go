package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/access"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// spreadTimeout is how long a change of the tokens waits for a node. It exceeds the pauses of a healthy process.
const spreadTimeout = time.Second

// addAccessRoutes passes handle the procedures of sheaf.v1.AccessService.
func (s *Server) addAccessRoutes(handle func(string, callKind, http.Handler), options connect.HandlerOption) {
	path := sheafv1connect.AccessServiceCreateTokenProcedure
	handle(path, serverStreamCall, s.requireFeature(version.NamedTokens, newCommandHandler(s, path, s.createToken, options)))
	path = sheafv1connect.AccessServiceRevokeTokenProcedure
	handle(path, serverStreamCall, s.requireFeature(version.NamedTokens, newCommandHandler(s, path, s.revokeToken, options)))
	path = sheafv1connect.AccessServiceListTokensProcedure
	handle(path, serverStreamCall, s.requireFeature(version.NamedTokens, newCommandHandler(s, path, s.listTokens, options)))
	path = sheafv1connect.AccessServiceGetHistoryProcedure
	handle(path, serverStreamCall, s.requireFeature(version.AuditTrail, newCommandHandler(s, path, s.getHistory, options)))
	path = sheafv1connect.AccessServiceRecordAcceptedLossProcedure
	handle(path, serverStreamCall, s.requireFeature(version.AuditTrail, newCommandHandler(s, path, s.recordAcceptedLoss, options)))
}

// requireFeature refuses a call before the finalization, when the controller may run a release that lacks the method.
func (s *Server) requireFeature(feature version.Feature, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if s.owners.Topology().ClusterVersion != 0 {
			if err := s.confirmFeature(request.Context(), request.Header.Get("Authorization"), feature); err != nil {
				s.refuseRequest(writer, request, err)
				return
			}
		}
		next.ServeHTTP(writer, request)
	})
}

func decodeToken(request *sheafv1.CreateTokenRequest) (*access.Token, error) {
	role, err := access.ParseRole(request.Token.GetRole())
	if err != nil {
		return nil, err
	}
	var labels []access.Label
	for _, text := range request.Token.Labels {
		label, err := access.ParseLabel(text)
		if err != nil {
			return nil, err
		}
		labels = append(labels, label)
	}
	token := &access.Token{Name: request.Token.Name, Role: role, Scope: access.NewScope(request.Token.Tiles, labels)}
	if len(request.SecretSha256) != len(token.Hash) {
		return nil, fmt.Errorf("secret_sha256 has %d bytes, expected %d", len(request.SecretSha256), len(token.Hash))
	}
	token.Hash = access.Hash(request.SecretSha256)
	return token, token.Validate()
}

// checkScopeNames refuses an unknown tile. A label that no tile has may be meant for later tiles, so it only gives a warning.
func checkScopeNames(scope *access.Scope, local *topology.Local) (warnings []string, _ error) {
	if scope == nil {
		return nil, nil
	}
	for _, tile := range scope.Tiles {
		if local.GetRouteByName(tile) == nil {
			return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("unknown tile %.80q", tile))
		}
	}
	isUsed := map[access.Label]bool{}
	for route := range local.Routes.Values() {
		for key, value := range route.Labels {
			isUsed[access.Label{Key: key, Value: value}] = true
		}
	}
	for _, label := range scope.Labels {
		if !isUsed[label] {
			warnings = append(warnings, fmt.Sprintf("no tile has the label %.80q yet", label))
		}
	}
	return warnings, nil
}

func (s *Server) createToken(ctx context.Context, request *sheafv1.CreateTokenRequest, send func(*sheafv1.CreateTokenResponse) error) error {
	if s.security == nil {
		return connect.NewError(connect.CodeFailedPrecondition, errors.New("the cluster runs without --credentials, so it checks no token"))
	}
	token, err := decodeToken(request)
	if err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	if _, err := s.getCommittedState(ctx); err != nil {
		return err
	}
	warnings, err := checkScopeNames(token.Scope, s.owners.Topology())
	if err != nil {
		return err
	}
	record := s.newAuditRecord(ctx, "token create", fmt.Sprintf("%s: role %s, %v", token.Name, token.Role, token.Scope))
	sendProgress := func(progress *sheafv1.CommandProgress) error {
		return send(&sheafv1.CreateTokenResponse{Progress: progress})
	}
	progress, err := s.commitAndSpread(ctx, controller.Command{CreateToken: token, Record: record}, sendProgress)
	if err != nil {
		return err
	}
	state, err := s.getCommittedState(ctx)
	if err != nil {
		return err
	}
	created := state.Tokens.FindByName(token.Name)
	if created == nil || created.Hash != token.Hash {
		return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("token %q was revoked right after its creation", token.Name))
	}
	prefix := access.Bearer{Origin: state.Origin, Revision: created.Revision}.String()
	return send(&sheafv1.CreateTokenResponse{Progress: progress, BearerPrefix: prefix, Warnings: warnings})
}

func (s *Server) revokeToken(ctx context.Context, request *sheafv1.RevokeTokenRequest, send func(*sheafv1.RevokeTokenResponse) error) error {
	if request.Name == "" {
		return connect.NewError(connect.CodeInvalidArgument, errors.New("name is empty"))
	}
	if _, err := access.ParseRole(request.Name); err == nil {
		return connect.NewError(connect.CodeFailedPrecondition,
			fmt.Errorf("token %q is in the credentials directory; replace it with 'sheaf credentials rotate'", request.Name))
	}
	command := controller.Command{RevokeToken: request.Name, Record: s.newAuditRecord(ctx, controller.RevocationAction, request.Name)}
	sendProgress := func(progress *sheafv1.CommandProgress) error {
		return send(&sheafv1.RevokeTokenResponse{Progress: progress})
	}
	progress, err := s.commitAndSpread(ctx, command, sendProgress)
	if err != nil {
		return err
	}
	return sendProgress(progress)
}

// commitAndSpread commits the command, and gives the nodes spreadTimeout to install it. It returns the complete progress unsent.
func (s *Server) commitAndSpread(
	ctx context.Context, command controller.Command, send func(*sheafv1.CommandProgress) error,
) (*sheafv1.CommandProgress, error) {
	committed, err := s.waitForCommand(ctx, command, send)
	if err != nil {
		return nil, err
	}
	deadline := time.Now().Add(spreadTimeout)
	return pollProgress(ctx, func() (*sheafv1.CommandProgress, error) {
		progress, err := s.stepCommand(ctx, controller.Command{SpreadRevision: committed.Revision})
		isComplete := progress.IsComplete || time.Now().After(deadline)
		return &sheafv1.CommandProgress{Complete: isComplete, Detail: progress.Detail, Revision: committed.Revision}, err
	}, func(*sheafv1.CommandProgress) error { return nil })
}

func (s *Server) listTokens(ctx context.Context, _ *sheafv1.ListTokensRequest, send func(*sheafv1.ListTokensResponse) error) error {
	state, err := s.getCommittedState(ctx)
	if err != nil {
		return err
	}
	response := &sheafv1.ListTokensResponse{Progress: &sheafv1.CommandProgress{Complete: true, Revision: state.Revision}}
	for _, token := range state.Tokens.List() {
		message := &sheafv1.Token{Name: token.Name, Role: token.Role.String(), CreatedAt: token.CreatedAt.Format(time.RFC3339)}
		if token.Scope != nil {
			message.Tiles = slices.Clone(token.Scope.Tiles)
			for _, label := range token.Scope.Labels {
				message.Labels = append(message.Labels, label.String())
			}
		}
		response.Tokens = append(response.Tokens, message)
	}
	return send(response)
}
