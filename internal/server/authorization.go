package server

// A request passes four checks. Each node makes them itself, with the token that a forwarding node passes on unchanged.
//
//  1. requirePermission authenticates the token and compares it with permission.Routes, before the body is read.
//  2. For a token with a scope, each tile is checked: by scopeInterceptor for Connect's reads and watches, by the multiplexer
//     for its own, and by writePipeline.acceptRequest for every write. A token without a scope costs one nil check there.
//  3. While a stream or a multiplexed connection is open, streamRegistry repeats 1 and 2 after each change of the tokens or labels.
//  4. The client decides how long its body takes, and how long a read waits. admitCall therefore repeats 1 once it has buffered a
//     body, and scopeInterceptor repeats 1 and 2 before the response of a unary read. The multiplexer repeats 2 before each of its own.

import (
	"context"
	"crypto/subtle"
	"fmt"
	"net/http"
	"strings"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/permission"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/access"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
)

// fileTokens describes the tokens of the credentials directory, by role.
var fileTokens = [access.RoleCount]*access.Token{
	access.RoleRead:  {Name: "read", Role: access.RoleRead},
	access.RoleWrite: {Name: "write", Role: access.RoleWrite},
	access.RoleAdmin: {Name: "admin", Role: access.RoleAdmin},
}

// caller is the authenticated party of one request or multiplexed connection.
type caller struct {
	token *access.Token
	// stream is nil unless the request is in the streamRegistry.
	stream *openStream
	// reauthorize repeats the check of requirePermission against the present tokens.
	reauthorize func() error
}

// anonymousCaller makes every request of a cluster without credentials.
var anonymousCaller = &caller{token: &access.Token{Role: access.RoleAdmin}, reauthorize: func() error { return nil }}

type callerContextKey struct{}

// getCaller takes the context of a request that has passed requirePermission, or of the node's own work.
func getCaller(ctx context.Context) *caller {
	if found, exists := ctx.Value(callerContextKey{}).(*caller); exists {
		return found
	}
	return anonymousCaller
}

func newAccessError(code connect.Code, format string, arguments ...any) error {
	return &node.Error{Code: node.Code(code), IsRefused: true, Message: fmt.Sprintf(format, arguments...)}
}

var errUnauthenticated = newAccessError(connect.CodeUnauthenticated,
	`expected the header "Authorization: Bearer TOKEN" with a token of this cluster`)

// requirePermission refuses a caller whose token lacks what permission.Routes lists for pattern.
func (s *Server) requirePermission(pattern string, isStream bool, next http.Handler) http.Handler {
	required := permission.Routes[pattern]
	if required == permission.Public || s.security == nil && required != permission.Denied {
		return next
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		bearer := parseAuthorization(request.Header.Get("Authorization"))
		token, err := s.authorize(required, bearer, request)
		if err != nil {
			if toConnectError(err).Code() == connect.CodeUnauthenticated {
				writer.Header().Set("WWW-Authenticate", "Bearer")
			}
			s.refuseRequest(writer, request, err)
			return
		}
		current := &caller{token: token, reauthorize: func() error {
			_, err := s.authorize(required, bearer, request)
			return err
		}}
		ctx := context.WithValue(request.Context(), callerContextKey{}, current)
		// A token that revokes itself still gets the result.
		if isStream && pattern != sheafv1connect.AccessServiceRevokeTokenProcedure {
			ctx, current.stream = s.streams.open(ctx, bearer, token)
			defer s.streams.close(current.stream)
		}
		next.ServeHTTP(writer, request.WithContext(ctx))
	})
}

func parseAuthorization(header string) (bearer string) {
	scheme, token, _ := strings.Cut(header, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}

func (s *Server) hasValidToken(request *http.Request) bool {
	if s.security == nil {
		return true
	}
	_, err := s.authenticate(parseAuthorization(request.Header.Get("Authorization")))
	return err == nil
}

func (s *Server) authorize(required permission.Requirement, bearer string, request *http.Request) (*access.Token, error) {
	if required == permission.Denied {
		return nil, newAccessError(connect.CodePermissionDenied, "the route %.80q has no entry in the table of permissions", request.URL.Path)
	}
	token, err := s.authenticate(bearer)
	if err == errUnauthenticated && bearer != "" { //nolint:errorlint // authenticate does not wrap it.
		// The files may have gained its hash since their last periodic check.
		s.security.Reload()
		token, err = s.authenticate(bearer)
	}
	if err != nil && strings.HasPrefix(bearer, "sheaf_admin_") && !s.security.Node().HasAdminHash() {
		err = newAccessError(connect.CodeUnauthenticated, "node %q has no admin.sha256; copy that file to every machine, which needs no restart",
			s.owners.Topology().Self.Name)
	}
	if err != nil {
		return nil, err
	}
	switch {
	case required == permission.Survey && token.Scope != nil && s.isCallOfNode(request):
		required = permission.Metadata
	case required == permission.Admin && token == fileTokens[access.RoleWrite] && s.mayAdministerWithWriteToken(request.URL.Path):
		required = permission.WriteCluster
	}
	return token, checkRequirement(required, token)
}

// authenticate returns the token as of the node's present files and cluster state.
func (s *Server) authenticate(bearer string) (*access.Token, error) {
	named, isNamed := access.ParseBearer(bearer)
	if !isNamed {
		if token := fileTokens[s.security.Node().Authorize(bearer)]; token != nil {
			return token, nil
		}
		return nil, errUnauthenticated
	}
	local := s.owners.Topology()
	token, hash := local.Tokens.FindByRevision(named.Revision), access.HashSecret(named.Secret)
	switch {
	case local.IsForeign(named.Origin):
		return nil, newAccessError(connect.CodeUnauthenticated, "the token is of the cluster with identity %s, expected %s",
			topology.FormatIdentity(named.Origin), topology.FormatIdentity(local.Origin))
	case token != nil && named.Origin == local.Origin && subtle.ConstantTimeCompare(hash[:], token.Hash[:]) == 1:
		if s.isUnconfirmedCopy != nil && s.isUnconfirmedCopy() {
			return nil, newAccessError(connect.CodeUnavailable, "node %q runs on a copy of its data directory, which may lack revocations, and accepts "+
				"no named token until the controller has confirmed it; start two replicas of the cluster state", local.Self.Name)
		}
		return token, nil
	case named.Origin != 0 && named.Revision > local.Revision:
		// The caller then turns to another node, as it does from any node that is cut off.
		return nil, newAccessError(connect.CodeUnavailable, "node %q has revision %d of the cluster state, and the token is of revision %d",
			local.Self.Name, local.Revision, named.Revision)
	default:
		return nil, newAccessError(connect.CodeUnauthenticated, "the token has been revoked, or was never created")
	}
}

// requiresAdminToken is false until the upgrade from the previous release is finalized. Its nodes know no admin.token, so write.token
// must change the cluster. A node without a cluster state goes by its files.
func (s *Server) requiresAdminToken() bool {
	if clusterVersion := s.owners.Topology().ClusterVersion; clusterVersion != 0 {
		return clusterVersion.Supports(version.NamedTokens)
	}
	return s.security.Node().HasAdminHash()
}

// mayAdministerWithWriteToken also lets an operator without an admin.token repeat the finalization, which then changes nothing.
func (s *Server) mayAdministerWithWriteToken(path string) bool {
	isRepeatedFinalization := path == sheafv1connect.SheafServiceFinalizeUpgradeProcedure && s.owners.Topology().ClusterVersion == version.Highest
	return !s.requiresAdminToken() || isRepeatedFinalization && !s.security.Node().HasAdminHash()
}

func checkRequirement(required permission.Requirement, token *access.Token) error {
	switch {
	case required == permission.Admin && token.Role < access.RoleAdmin:
		return newAccessError(connect.CodePermissionDenied, "token %q has the role %s, and the call needs admin; use admin.token. "+
			"If there is none, run 'sheaf credentials create' and give each machine admin.sha256", token.Name, token.Role)
	case (required == permission.WriteTiles || required == permission.WriteCluster) && token.Role < access.RoleWrite:
		return newAccessError(connect.CodePermissionDenied, "token %q has the role read; use a write token", token.Name)
	case token.Scope != nil && required != permission.Metadata && required != permission.ReadTiles && required != permission.WriteTiles:
		return newAccessError(connect.CodePermissionDenied, "token %q is limited to some tiles, and the call concerns all", token.Name)
	default:
		return nil
	}
}

func (s *Server) isCallOfNode(request *http.Request) bool {
	return s.security == nil || peer.IsAttested(request.Header, s.security.IsAttested)
}
