package server

import (
	"context"
	"fmt"
	"net/http"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
)

const outdatedCallerMessage = "the called node runs the previous release, and the upgrade is finalized; upgrade that node"

// outdatedCallerKey marks the context of a call from a node of the previous release.
type outdatedCallerKey struct{}

func (s *Server) finalizeUpgrade(
	ctx context.Context, _ *sheafv1.FinalizeUpgradeRequest, send func(*sheafv1.FinalizeUpgradeResponse) error,
) error {
	record := s.newAuditRecord(ctx, "cluster finalize-upgrade", fmt.Sprintf("to cluster version %d", version.Highest))
	return s.runCommand(ctx, controller.Command{FinalizesUpgrade: true, Record: record}, func(progress *sheafv1.CommandProgress) error {
		return send(&sheafv1.FinalizeUpgradeResponse{Progress: progress, ClusterVersion: uint32(version.Highest)})
	})
}

// rejectOutdatedNodes refuses the calls of the previous release's nodes once the latch is set.
// They may still survey, so that 'sheaf status' shows at such a node too what is wrong.
func (s *Server) rejectOutdatedNodes(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case !peer.IsOutdatedCaller(request.Header) || request.URL.Path == sheafv1connect.SurveyServiceSurveySubtreeProcedure:
			next.ServeHTTP(writer, request)
		case s.finalization.IsSet():
			s.refuseRequest(writer, request, &node.Error{Code: node.CodeUnavailable, IsRefused: true, Message: outdatedCallerMessage})
		default:
			next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), outdatedCallerKey{}, true)))
		}
	})
}

// cancelAtFinalization is the part of withLifetime that ends the stream of an outdated node. That node then treats the owner
// as out of reach. Cancelling the request's own context would give its clients the code canceled, which is final.
func (s *Server) cancelAtFinalization(ctx context.Context, cancel context.CancelCauseFunc) (stop func() bool) {
	if ctx.Value(outdatedCallerKey{}) == nil {
		return func() bool { return false }
	}
	return s.finalization.AfterSet(func() { cancel(&node.Error{Code: node.CodeUnavailable, Message: outdatedCallerMessage}) })
}
