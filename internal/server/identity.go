package server

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
)

// isTileProcedure holds the calls that a node forwards to a tile's owner.
var isTileProcedure = map[string]bool{
	sheafv1connect.ForwardServiceForwardWritesProcedure: true,
	sheafv1connect.ForwardServiceForwardWatchProcedure:  true,
	sheafv1connect.SheafServiceReadOverlapProcedure:     true,
	sheafv1connect.SheafServiceReadTileProcedure:        true,
}

// isStatelessProcedure holds the calls that a node without a cluster state accepts from a client of any origin.
// Another call, or a connection, could last until the node has joined a different cluster.
var isStatelessProcedure = map[string]bool{
	sheafv1connect.SheafServiceGetClusterStatusProcedure: true,
	sheafv1connect.SheafServiceInitClusterProcedure:      true,
	sheafv1connect.SheafServiceDeclareLostProcedure:      true,
}

// checkClusterOrigin refuses a client that expects another origin, and sends the origin to one that expects none.
func (s *Server) checkClusterOrigin(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// A node's own status says why it does not belong to the caller's cluster.
		if request.URL.Path == sheafv1connect.SheafServiceGetNodeStatusProcedure {
			next.ServeHTTP(writer, request)
			return
		}
		if reason := s.findRefusalReason(request.URL.Path); reason != "" {
			message := fmt.Sprintf("node %q: %s", s.owners.Topology().Self.Name, reason)
			s.refuseRequest(writer, request, &node.Error{Code: node.CodeUnavailable, IsRefused: true, Message: message})
			return
		}
		expected := request.Header.Get(sheafv1.ClusterOriginHeader)
		// A lone node on another cluster's directory is never confirmed, and so binds no client to that cluster.
		if expected == "" && !s.hasCaughtUp.Load() && request.URL.Path == sheafv1connect.SheafServiceGetTopologyProcedure {
			s.waitForCatchUpCheck()
		} else if !s.hasCaughtUp.Load() {
			s.startCatchUpCheck()
		}
		local, message := s.owners.Topology(), ""
		actual := strconv.FormatUint(local.Origin, 16)
		if local.Origin != 0 && s.hasCaughtUp.Load() {
			writer.Header().Set(sheafv1.ClusterOriginHeader, actual)
		}
		switch {
		case expected == "" || expected == actual || local.Origin == 0 && isStatelessProcedure[request.URL.Path]:
			next.ServeHTTP(writer, request)
			return
		case local.Origin == 0:
			message = fmt.Sprintf("node %q has no cluster state yet, expected that of origin %.80q", local.Self.Name, expected)
		default:
			message = fmt.Sprintf("node %q belongs to a cluster of origin %q, expected %.80q", local.Self.Name, actual, expected)
		}
		s.refuseRequest(writer, request, &node.Error{Code: node.CodeUnavailable, IsRefused: true, Message: message})
	})
}

// findRefusalReason returns why the node, which may be a copy with the original cluster's addresses, refuses a request for path.
// It still shows its state to a survey, a probe and a metrics scraper.
func (s *Server) findRefusalReason(path string) string {
	isCall := path == multiplex.Path || strings.HasPrefix(path, "/sheaf.") && path != sheafv1connect.SurveyServiceSurveySubtreeProcedure
	if s.getRefusalReason == nil || !isCall {
		return ""
	}
	return s.getRefusalReason()
}

// checkClusterID names the cluster in every response, and refuses a client that expects another.
func (s *Server) checkClusterID(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		local := s.owners.Topology()
		actual := url.PathEscape(local.ClusterID)
		writer.Header().Set(sheafv1.ClusterIDHeader, actual)
		if expected := request.Header.Get(sheafv1.ClusterIDHeader); expected != "" && expected != actual {
			message := fmt.Sprintf("node %q belongs to cluster %q, expected %.80q", local.Self.Name, actual, expected)
			s.refuseRequest(writer, request, &node.Error{Code: node.CodeUnavailable, IsRefused: true, Message: message})
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// rejectOtherClusters refuses the calls of another cluster's nodes. A caller without a cluster state has only its
// file's word for the cluster that it calls, so it may survey nodes and pass commands on, but reaches no tile.
func (s *Server) rejectOtherClusters(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		caller, isNode := peer.ReadCluster(request.Header)
		local, detail := s.owners.Topology(), ""
		switch {
		case isNode && (caller.Name != local.ClusterID || local.IsForeign(caller.Origin)):
			detail = fmt.Sprintf("node %q belongs to cluster %v, expected %v; one of the two nodes runs on a wrong data directory or has a wrong address", local.Self.Name, peer.GetCluster(local), caller)
		case isNode && caller.Origin == 0 && isTileProcedure[request.URL.Path]:
			detail = "the called node has no cluster state yet; 'sheaf status' says what it waits for"
		default:
			next.ServeHTTP(writer, request)
			return
		}
		// The caller then looks for the tile's next owner.
		refusal := toConnectError(&node.Error{Code: node.CodeUnavailable, IsRefused: true, Message: detail})
		refusal.Meta().Set(sheafv1.NotOwnerHeader, "true")
		s.refuseRequest(writer, request, refusal)
	})
}

func (s *Server) handleInitCluster(ctx context.Context, request *sheafv1.InitClusterRequest) (*sheafv1.InitClusterResponse, error) {
	var abandonedOrigins []uint64
	for _, identity := range request.AbandonedIdentities {
		origin, err := topology.ParseIdentity(identity)
		if err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("abandoned_identities: %w", err))
		}
		abandonedOrigins = append(abandonedOrigins, origin)
	}
	ctx, cancel := s.withLifetime(ctx)
	defer cancel(nil)
	return callNode(ctx, s, func(n *node.Node, done func(*sheafv1.InitClusterResponse, error)) {
		n.InitCluster(abandonedOrigins, func(err error) { done(new(sheafv1.InitClusterResponse), err) })
	})
}
