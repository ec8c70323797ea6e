package server

import (
	"context"
	"fmt"
	"math"
	"net/http"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
	"github.com/sarnhold-transit/sheafstore/web"
)

// newHandler returns the handler of every path.
func (s *Server) newHandler() http.Handler {
	options := connect.WithHandlerOptions(
		connect.WithCodec(codec.Binary{}),
		connect.WithCodec(codec.JSON{ContentType: "json"}),
		connect.WithCodec(codec.JSON{ContentType: "json; charset=utf-8"}),
		connect.WithReadMaxBytes(codec.MaxRequestBytes),
		// Clients offer gzip by default, and it costs more than the rest of a call.
		connect.WithCompressMinBytes(math.MaxInt),
		connect.WithInterceptors(errorInterceptor{s.metrics}, scopeInterceptor{s}),
	)
	mux := http.NewServeMux()
	// Every route is added here, so one that permission.Routes lacks is refused.
	addRoute := func(pattern string, isStream bool, handler http.Handler) {
		mux.Handle(pattern, s.requirePermission(pattern, isStream, handler))
		s.routePatterns = append(s.routePatterns, pattern)
	}
	handle := func(path string, kind callKind, handler http.Handler) {
		handler = s.admitCall(kind, s.relayCall(kind, addContentLength(kind, handler)))
		addRoute(path, kind != unaryCall, s.rejectOtherClusters(s.rejectOutdatedNodes(handler)))
	}

	path := sheafv1connect.SheafServiceWriteProcedure
	handle(path, unaryCall, connect.NewUnaryHandlerSimple(path, s.handleWrite, options))
	path = sheafv1connect.SheafServiceWriteStreamProcedure
	handle(path, bidiStreamCall, connect.NewBidiStreamHandler(path, s.handleWriteStream, options))
	path = sheafv1connect.SheafServiceReadOverlapProcedure
	handle(path, unaryCall, connect.NewUnaryHandlerSimple(path, s.handleReadOverlap, options))
	path = sheafv1connect.SheafServiceReadTileProcedure
	handle(path, unaryCall, connect.NewUnaryHandlerSimple(path, s.handleReadTile, options))
	path = sheafv1connect.SheafServiceWatchProcedure
	handle(path, serverStreamCall, connect.NewServerStreamHandlerSimple(path, s.handleWatch, options))
	path = sheafv1connect.SheafServiceReadClockProcedure
	handle(path, unaryCall, connect.NewUnaryHandlerSimple(path, s.handleReadClock, options))
	path = sheafv1connect.SheafServiceGetTopologyProcedure
	handle(path, unaryCall, connect.NewUnaryHandlerSimple(path, s.handleGetTopology, options))
	path = sheafv1connect.SheafServiceGetNodeStatusProcedure
	handle(path, unaryCall, connect.NewUnaryHandlerSimple(path, s.handleGetNodeStatus, options))
	path = sheafv1connect.SheafServiceGetClusterStatusProcedure
	handle(path, unaryCall, connect.NewUnaryHandlerSimple(path, s.handleGetClusterStatus, options))
	path = sheafv1connect.SheafServiceWatchOwnersProcedure
	handle(path, serverStreamCall, connect.NewServerStreamHandlerSimple(path, s.handleWatchOwners, options))
	path = sheafv1connect.SheafServiceLocateTileProcedure
	handle(path, unaryCall, connect.NewUnaryHandlerSimple(path, s.handleLocateTile, options))
	path = sheafv1connect.SheafServiceDeclareLostProcedure
	handle(path, unaryCall, connect.NewUnaryHandlerSimple(path, s.handleDeclareLost, options))
	path = sheafv1connect.RecoveryServiceAcceptDataLossProcedure
	handle(path, unaryCall, connect.NewUnaryHandlerSimple(path, s.handleAcceptDataLoss, options))
	path = sheafv1connect.SheafServiceInitClusterProcedure
	handle(path, unaryCall, connect.NewUnaryHandlerSimple(path, s.handleInitCluster, options))
	path = sheafv1connect.SheafServiceGetTopologyFileProcedure
	handle(path, unaryCall, connect.NewUnaryHandlerSimple(path, s.handleGetTopologyFile, options))
	path = sheafv1connect.SheafServiceApplyTopologyProcedure
	handle(path, serverStreamCall, newCommandHandler(s, path, s.applyTopology, options, connect.WithReadMaxBytes(maxTopologyRequestBytes)))
	path = sheafv1connect.SheafServiceMoveTileProcedure
	handle(path, serverStreamCall, newCommandHandler(s, path, s.moveTile, options))
	path = sheafv1connect.SheafServiceDrainProcedure
	handle(path, serverStreamCall, newCommandHandler(s, path, s.drainMachine, options))
	path = sheafv1connect.SheafServiceUndrainProcedure
	handle(path, serverStreamCall, newCommandHandler(s, path, s.undrainMachine, options))
	path = sheafv1connect.SheafServiceFinalizeUpgradeProcedure
	handle(path, serverStreamCall, newCommandHandler(s, path, s.finalizeUpgrade, options))
	path = sheafv1connect.SheafServiceRecordLostMachinesProcedure
	handle(path, serverStreamCall, newCommandHandler(s, path, s.recordLostMachines, options))
	path = sheafv1connect.SurveyServiceSurveySubtreeProcedure
	handle(path, surveyCall, connect.NewServerStreamHandlerSimple(path, s.handleSurveySubtree, options))
	path = sheafv1connect.ForwardServiceForwardWritesProcedure
	handle(path, unaryCall, connect.NewUnaryHandlerSimple(path, s.handleForwardWrites, options, connect.WithReadMaxBytes(codec.MaxRequestBytes+forward.BatchOverheadBytes)))
	path = sheafv1connect.ForwardServiceForwardWatchProcedure
	handle(path, bidiStreamCall, connect.NewBidiStreamHandler(path, s.handleForwardWatch, options))
	path = sheafv1connect.ForwardServiceTryAddressesProcedure
	handle(path, unaryCall, connect.NewUnaryHandlerSimple(path, s.handleTryAddresses, options))

	s.addTopologyPartRoutes(handle, options)
	s.addDisagreementRoutes(handle, options)
	s.addSnapshotRoutes(handle, options)
	s.addRestoreRoutes(handle, options)
	s.addAccessRoutes(handle, options)
	s.addClaimRoutes(handle, options)
	s.addChangeRoutes(handle, options)

	smallRequests := connect.WithReadMaxBytes(largeMessageBytes)
	reflector := grpcreflect.NewStaticReflector(sheafv1connect.SheafServiceName, sheafv1connect.ChangeServiceName, grpchealth.HealthV1ServiceName)
	path, handler := grpcreflect.NewHandlerV1(reflector, smallRequests)
	handle(path, bidiStreamCall, handler)
	path, handler = grpcreflect.NewHandlerV1Alpha(reflector, smallRequests)
	handle(path, bidiStreamCall, handler)
	path, handler = grpchealth.NewHandler(healthChecker{s}, connect.WithReadMaxBytes(maxHealthRequestBytes))
	addRoute(path, false, s.bufferHealthRequest(handler))

	for _, service := range []string{
		sheafv1connect.SheafServiceName, sheafv1connect.SurveyServiceName, sheafv1connect.ForwardServiceName, sheafv1connect.RecoveryServiceName,
		sheafv1connect.SnapshotServiceName, sheafv1connect.RestoreServiceName, sheafv1connect.AccessServiceName,
		sheafv1connect.ClaimServiceName, sheafv1connect.ChangeServiceName,
	} {
		mux.HandleFunc("/"+service+"/", s.handleUnknownMethod)
	}
	addRoute("GET "+multiplex.Path, true, http.HandlerFunc(s.handleUpgrade))
	addRoute("GET /readyz", false, http.HandlerFunc(s.handleReadiness))
	addRoute("GET /livez", false, http.HandlerFunc(s.handleLiveness))
	addRoute("GET /metrics", false, s.metrics.newHandler())
	addRoute("/", false, web.NewHandler())
	return s.countUnadmittedCalls(s.allowCrossOrigin(s.rejectForeignRequests(s.checkClusterID(s.checkClusterOrigin(mux)))))
}

func (s *Server) handleUnknownMethod(writer http.ResponseWriter, request *http.Request) {
	s.refuseRequest(writer, request, connect.NewError(connect.CodeUnimplemented, fmt.Errorf("unknown method %.80q", request.URL.Path)))
}

// errorInterceptor gives each failed call its Connect code, and counts it.
type errorInterceptor struct{ metrics *metrics }

func (i errorInterceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		getCall(ctx).writer.endDecoding()
		response, err := next(ctx, request)
		return response, i.convertError(ctx, request.Spec(), err)
	}
}

func (i errorInterceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, connection connect.StreamingHandlerConn) error {
		return i.convertError(ctx, connection.Spec(), next(ctx, connection))
	}
}

func (errorInterceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (i errorInterceptor) convertError(ctx context.Context, spec connect.Spec, err error) error {
	if err == nil {
		return nil
	}
	if ctx.Err() != nil {
		return ctx.Err() // Connect reports canceled or deadline_exceeded.
	}
	converted := toConnectError(err)
	i.metrics.countFailure(spec.Procedure, converted.Code())
	return converted
}
