package server

import (
	"context"
	"fmt"
	"net/http"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
)

const outdatedCallerMessage = "the called node runs the previous release, and the upgrade is finalized; upgrade that node"

// outdatedCallerKey holds, in the context of a call from a node of an earlier release, the highest version that it supports.
type outdatedCallerKey struct{}

func (s *Server) finalizeUpgrade(
	ctx context.Context, _ *sheafv1.FinalizeUpgradeRequest, send func(*sheafv1.FinalizeUpgradeResponse) error,
) error {
	record := s.newAuditRecord(ctx, controller.FinalizationAction, fmt.Sprintf("to cluster version %d", version.Highest))
	return s.runCommand(ctx, controller.Command{FinalizesUpgrade: true, Record: record}, func(progress *sheafv1.CommandProgress) error {
		return send(&sheafv1.FinalizeUpgradeResponse{Progress: progress, ClusterVersion: uint32(version.Highest)})
	})
}

// getUnroutedRetryTime returns the argument of topology.ListUnroutedRetryRefusals. It must be called at the controller.
func (s *Server) getUnroutedRetryTime(ctx context.Context) (time.Duration, error) {
	return callNode(ctx, s, func(n *node.Node, done func(time.Duration, error)) {
		done(n.ComputeUnroutedRetryTime(controller.FindFinalizationTime(n.ClusterState().AuditTrail)), nil)
	})
}

// rejectOutdatedNodes refuses the calls of an earlier release's nodes once the latch exceeds their version.
// They may still survey, so that 'sheaf status' shows at such a node too what is wrong.
func (s *Server) rejectOutdatedNodes(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch maxVersion, isOutdated := peer.ReadOutdatedVersion(request.Header); {
		case !isOutdated || request.URL.Path == sheafv1connect.SurveyServiceSurveySubtreeProcedure:
			next.ServeHTTP(writer, request)
		case maxVersion < s.finalization.GetVersion():
			s.refuseRequest(writer, request, &node.Error{Code: node.CodeUnavailable, IsRefused: true, Message: outdatedCallerMessage})
		default:
			next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), outdatedCallerKey{}, maxVersion)))
		}
	})
}

// cancelAtFinalization is the part of withLifetime that ends the stream of an outdated node. That node then treats the owner
// as out of reach. Cancelling the request's own context would give its clients the code canceled, which is final.
func (s *Server) cancelAtFinalization(ctx context.Context, cancel context.CancelCauseFunc) (stop func() bool) {
	maxVersion, isOutdated := ctx.Value(outdatedCallerKey{}).(version.Cluster)
	if !isOutdated {
		return func() bool { return false }
	}
	return s.finalization.CallWhenAbove(maxVersion, func() { cancel(&node.Error{Code: node.CodeUnavailable, Message: outdatedCallerMessage}) })
}
