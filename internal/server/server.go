// Package server serves the client API of one node: gRPC, Connect, metrics and the dashboard on one
// port. It resolves names, validates and encodes on its own goroutines, and enters the node's event
// loop only through Backend.Submit.
//
// A daemon calls New and runs Serve in a goroutine. To exit, it calls Shutdown, and Node.Stop to fail the
// requests that remain. Submit must keep running functions until Shutdown has returned.
package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/disagreement"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
	"github.com/sarnhold-transit/sheafstore/internal/server/survey"
)

// Backend is the event loop that owns the node. Any goroutine may call its methods, except SubmitAdmitted and NotifyAfterFlush.
type Backend interface {
	// Submit runs function inside the event loop soon, in submission order, with the current Node.
	// It must not drop function and should not block: the server bounds what it has in flight.
	Submit(function func(*node.Node))
	// SubmitAdmitted is Submit for work that has waited already. It may pass the functions that wait for a paced admission. Only
	// code that runs in the event loop may call it.
	SubmitAdmitted(function func(*node.Node))
	// Now returns the node time, on the clock that the daemon passes to Node.SetTime.
	Now() time.Duration
	// RunTask runs a slow computation outside the event loop, and returns when it has ended.
	RunTask(task func())
	// NotifyAfterFlush notifies signal once the node has handled its present inputs, so that their results share one wake-up
	// and one write of each connection (journal/decisions/write-stages.md). Only code that runs in the event loop may call it.
	NotifyAfterFlush(signal wait.Signal)
}

// Config holds the settings of a server.
type Config struct {
	Backend Backend
	// Yield, unless nil, precedes each call and each batch of output. It may wait for the event loop, which never calls it.
	Yield func()
	// GetSchedule, unless nil, returns the schedule that clients should follow.
	GetSchedule func() multiplex.Schedule
	// BeginSurvey, unless nil, brackets each call whose garbage follows the size of the cluster.
	BeginSurvey func() (end func())
	// Owners must receive the node's Config.OnOwnerChange and Config.OnTopologyChange.
	Owners *owners.Table
	// FileNodes holds the nodes of the topology file, whose addresses are also dialed for a node that does not answer.
	FileNodes topology.FileNodes
	// TryAddresses makes the node listen on two more addresses for a while, and reports whether a probe has arrived.
	TryAddresses func(peerAddress, clientAddress string, probeToken uint64) (hasReceivedProbe bool, err error)
	// CheckStorage, unless nil, returns nil only if a restart would find the files that the node has written.
	CheckStorage func(context.Context) error
	// IsDiskNearlyFull, unless nil, reports that the node's writes may soon wait for free space. It must not block.
	IsDiskNearlyFull func() bool
	// ListAbandonedFiles, unless nil, returns the value of GetNodeStatusResponse.AbandonedFiles.
	ListAbandonedFiles func() []string
	// GetIsolationReason, unless nil, returns why the node exchanges no datagrams with its peers, or "".
	GetIsolationReason func() string
	// Dial, unless nil, replaces TCP for the connections to other nodes.
	Dial peer.DialFunction
	// GetRefusalReason, unless nil, returns why the node must neither forward a call nor give out its routes, or "".
	GetRefusalReason func() string
	// IsUnconfirmedCopy, unless nil, reports that the node's cluster state is from a copy of its directory, and may lack revocations.
	IsUnconfirmedCopy func() bool
	// Finalization, unless nil, is the node's latch.
	Finalization *version.Latch
	// FailureTimeout is that of the node. Requests wait long enough for it and for an election.
	FailureTimeout time.Duration
	// MemoryLimit is the number of bytes that the whole process may use, or 0. The limits on requests and responses follow it.
	MemoryLimit int64
	Logger      *slog.Logger
	// Security is nil for a loopback cluster without credentials. The server then speaks cleartext
	// HTTP/1.1 and HTTP/2, and rejects requests whose Host or Origin is not a loopback address.
	Security *credentials.Reloader
	// AllowedOrigins are the origins whose pages may call the API, as ParseOrigins returns them.
	AllowedOrigins []string
	// SoftwareVersion is reported by GetNodeStatus and the metrics.
	SoftwareVersion string
	// Collectors are added to /metrics, such as those of the transport and the storage.
	Collectors []prometheus.Collector
}

// Server is the client API of one node.
type Server struct {
	backend            Backend
	yield              func()
	getSchedule        func() multiplex.Schedule
	beginSurvey        func() (end func())
	security           *credentials.Reloader
	allowedOrigins     []string
	softwareVersion    string
	owners             *owners.Table
	tryAddresses       func(peerAddress, clientAddress string, probeToken uint64) (bool, error)
	processID          uint64
	checkStorage       func(context.Context) error
	isDiskNearlyFull   func() bool
	listAbandonedFiles func() []string
	getIsolationReason func() string
	getRefusalReason   func() string
	isUnconfirmedCopy  func() bool
	failureTimeout     time.Duration
	finalization       *version.Latch
	dial               peer.DialFunction

	httpServer *http.Server
	// tlsConfig is that of the listeners, or nil.
	tlsConfig         *tls.Config
	errorWriter       *connect.ErrorWriter
	peers, watchPeers *peer.Client
	forwarder         *forward.Forwarder
	surveyor          *survey.Surveyor
	collector         *disagreement.Collector
	metrics           *metrics
	limits            limits
	queue             requestQueue
	stalls            stallDetector
	linkCache         linkCache
	topologyCache     topologyCache
	ownerFeed         ownerFeed
	sharedClocks      forward.SharedClocks
	streams           *streamRegistry
	// routePatterns lists the routes, for the test that compares them with permission.Routes.
	routePatterns []string
	// documentSemaphore admits one call at a time to Backend.RunTask, so that calls cannot starve the node's own tasks.
	documentSemaphore *semaphore.Weighted
	// decodingSlots limits the large unary requests that are being decoded.
	decodingSlots chan struct{}
	// hasCaughtUp and hasCurrentState are set by checkCaughtUp.
	hasCaughtUp, hasCurrentState atomic.Bool
	pendingCheck                 atomic.Pointer[catchUpCheck]

	// hasRejoined is set by checkRejoin.
	hasRejoined atomic.Bool

	// lifetime is cancelled by EndStreams, or with errShuttingDown by Shutdown.
	lifetime    context.Context
	endLifetime context.CancelCauseFunc
}

var errShuttingDown = errors.New("the node is shutting down")

// New returns a server. It starts no goroutine.
func New(config Config) *Server {
	s := &Server{
		backend:            config.Backend,
		yield:              config.Yield,
		getSchedule:        config.GetSchedule,
		security:           config.Security,
		allowedOrigins:     config.AllowedOrigins,
		softwareVersion:    config.SoftwareVersion,
		owners:             config.Owners,
		tryAddresses:       config.TryAddresses,
		beginSurvey:        config.BeginSurvey,
		processID:          rand.Uint64(),
		checkStorage:       config.CheckStorage,
		isDiskNearlyFull:   config.IsDiskNearlyFull,
		listAbandonedFiles: config.ListAbandonedFiles,
		getIsolationReason: config.GetIsolationReason,
		getRefusalReason:   config.GetRefusalReason,
		isUnconfirmedCopy:  config.IsUnconfirmedCopy,
		failureTimeout:     config.FailureTimeout,
		dial:               config.Dial,
		finalization:       cmp.Or(config.Finalization, version.NewLatch()),
		errorWriter:        connect.NewErrorWriter(),
		limits:             newLimits(getDescriptorLimit(), config.MemoryLimit),

		documentSemaphore: semaphore.NewWeighted(1),
		decodingSlots:     make(chan struct{}, codec.MaxConversionCount),
	}
	s.queue.backend = config.Backend
	if s.yield == nil {
		s.yield = func() {}
	}
	if s.beginSurvey == nil {
		s.beginSurvey = func() func() { return func() {} }
	}
	if s.dial == nil {
		s.dial = peer.DialTCP
	}
	s.lifetime, s.endLifetime = context.WithCancelCause(context.Background())
	s.streams = &streamRegistry{server: s, streams: map[*openStream]struct{}{}}
	s.metrics = newMetrics(s, config.Collectors)

	logger := cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s.httpServer = &http.Server{
		ConnContext:       withConnection,
		ConnState:         endRequestIfIdle,
		ErrorLog:          newErrorLog(logger),
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       transferTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		Protocols:         new(http.Protocols),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams:          maxStreamCount,
			MaxReceiveBufferPerConnection: connectionWindowBytes,
			MaxReceiveBufferPerStream:     streamWindowBytes,
			MaxReadFrameSize:              maxFrameBytes,
			SendPingTimeout:               pingInterval,
		},
	}
	s.httpServer.Protocols.SetHTTP1(true)
	// clientListener has decrypted each connection.
	s.httpServer.Protocols.SetUnencryptedHTTP2(true)
	var clientTLS *tls.Config
	if config.Security != nil {
		s.tlsConfig, clientTLS = config.Security.NewServerTLSConfig(), config.Security.NewDialTLSConfig()
		// Each record is a system call, and Go would send a connection's first 128 KiB in small ones.
		s.tlsConfig.DynamicRecordSizingDisabled = true
		s.tlsConfig.NextProtos = []string{"h2", "http/1.1"}
	}
	s.peers = peer.NewClient(s.dialNode, clientTLS, s.owners.Topology)
	s.peers.FileNodes, s.peers.Finalization = config.FileNodes, s.finalization
	if config.Security != nil {
		s.peers.Attest = config.Security.Attest
	}
	s.peers.Paths.Suspect, s.peers.Paths.HasDatagramWithin, s.peers.Paths.Logger = s.suspectPath, s.hasDatagramWithin, logger
	s.watchPeers = s.peers.NewPartition(s.limits.watchWindowBytes)
	s.httpServer.Handler, s.surveyor = s.newHandler(), survey.NewSurveyor(s.owners.Topology, s.surveyNode, s.peers)
	s.collector = disagreement.NewCollector(s.owners.Topology, s.visitPairs, s.peers)
	s.forwarder = forward.New(forward.Config{
		Owners: s.owners, Peers: s.peers, Now: s.backend.Now, ReportSilence: s.reportSilence, FailureTimeout: config.FailureTimeout,
		WatchPeers: s.watchPeers, WatchWindowBytes: s.limits.watchWindowBytes, Calls: s.limits.forwardedCalls, Requests: s.metrics.forwardedRequests,
	})
	return s
}

// Serve serves a plain TCP listener, adding TLS itself, and returns nil after Shutdown.
func (s *Server) Serve(listener net.Listener) error {
	ctx, cancel := context.WithCancel(s.lifetime)
	defer cancel()
	s.followPaths()
	defer s.superviseConnections(listener)()
	go s.pollCatchUp(ctx)
	err := s.httpServer.Serve(clientListener{listener, s.limits.connectionPool, s.limits.bufferBytes, s.tlsConfig, s.httpServer.ErrorLog})
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return fmt.Errorf("serve the client API on %s: %w", listener.Addr(), err)
}

// Shutdown closes the listener, ends the streams and waits for the remaining responses. When ctx
// expires it closes every connection.
func (s *Server) Shutdown(ctx context.Context) error {
	s.endLifetime(errShuttingDown)
	defer s.peers.CloseIdleConnections()
	defer s.watchPeers.CloseIdleConnections()
	drainContext, endDrain := context.WithCancel(ctx)
	defer endDrain()
	go func() {
		s.waitUntilIdle(drainContext)
		endDrain()
	}()
	if s.httpServer.Shutdown(drainContext) == nil {
		return s.waitForStreams(ctx)
	}
	if err := ctx.Err(); err != nil {
		return errors.Join(fmt.Errorf("wait for open calls: %w", err), s.httpServer.Close())
	}
	return s.httpServer.Close()
}

// EndStreams ends every present and later stream with cause. The listeners stay open, so the node still shows its status.
func (s *Server) EndStreams(cause error) { s.endLifetime(cause) }

// waitForStreams returns when no stream is open. http.Server.Shutdown does not wait for upgraded
// connections, whose submitted requests must still get their responses.
func (s *Server) waitForStreams(ctx context.Context) error {
	for s.limits.streams.Usage.Load() > 0 {
		if err := wait.Sleep(ctx, streamPollInterval); err != nil {
			return fmt.Errorf("wait for open streams: %w", err)
		}
	}
	return nil
}

// waitUntilIdle returns lingerDuration after the last call has ended, or when ctx ends. net/http
// alone would keep an idle HTTP/2 connection for a second, during which the tiles are not served.
func (s *Server) waitUntilIdle(ctx context.Context) {
	for wasIdle := false; ; {
		isIdle := s.limits.unaryCalls.Usage.Load() == 0 && s.limits.streams.Usage.Load() == 0
		if isIdle && wasIdle || wait.Sleep(ctx, lingerDuration) != nil {
			return
		}
		wasIdle = isIdle
	}
}

// withLifetime returns a context that EndStreams and Shutdown also cancel.
func (s *Server) withLifetime(parent context.Context) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	stop := context.AfterFunc(s.lifetime, func() { cancel(context.Cause(s.lifetime)) })
	stopFinalization := s.cancelAtFinalization(ctx, cancel)
	stopRevocation := cancelAtRevocation(ctx, cancel)
	return ctx, func(cause error) {
		stop()
		stopRevocation()
		stopFinalization()
		cancel(cause)
	}
}

// callNode runs start in the event loop and waits until the node calls done. The call counts
// against maxNodeCallCount until then, even if ctx expires first.
func callNode[Result any](ctx context.Context, s *Server, start func(n *node.Node, done func(Result, error))) (Result, error) {
	return awaitNode(ctx, s, func(done func(Result, error)) { s.backend.Submit(func(n *node.Node) { start(n, done) }) })
}

// awaitNode is callNode for a caller that submits its function itself.
func awaitNode[Result any](ctx context.Context, s *Server, submit func(done func(Result, error))) (Result, error) {
	var zero Result
	if err := s.limits.nodeCalls.Reserve(1); err != nil {
		return zero, err
	}
	var result Result
	completion := make(chan error, 1)
	submit(func(value Result, err error) {
		s.limits.nodeCalls.Release(1)
		result = value
		completion <- err
	})
	select {
	case err := <-completion:
		return result, err
	case <-ctx.Done():
		return zero, context.Cause(ctx)
	}
}
