package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/permission"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/core/relay"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
	"github.com/sarnhold-transit/sheafstore/internal/server/socket"
	"github.com/sarnhold-transit/sheafstore/internal/server/survey"
)

// relayBufferBytes is the part of a relayed response that is copied at a time.
const relayBufferBytes = 8 << 10

// relayTargetTimeout is the time without a datagram after which the target of relayed calls counts as silent.
const relayTargetTimeout = 5 * time.Second

// followPaths makes the calls to other nodes take the paths of the datagrams; see peer/relay.go.
func (s *Server) followPaths() {
	paths := s.peers.Paths
	s.backend.Submit(func(n *node.Node) {
		n.ObservePaths(func(change relay.Change) { paths.Set(change.Node, change.Relay, change.HasPreviousFailed) })
	})
}

func (s *Server) suspectPath(target topology.NodeID) {
	if s.limits.nodeCalls.Reserve(1) == nil {
		s.backend.Submit(func(n *node.Node) {
			s.limits.nodeCalls.Release(1)
			n.SuspectPath(target)
		})
	}
}

func (s *Server) hasDatagramWithin(ctx context.Context, source topology.NodeID, maxAge time.Duration) bool {
	since := s.backend.Now() - maxAge
	hasDatagram, _ := queryNode(ctx, s, func(n *node.Node) bool { return n.GetLastDatagramTime(source) > since })
	return hasDatagram
}

// beginCallRelaySurvey returns a function that adds to a survey's RequiredMachines the relays that carry this node's calls.
func (s *Server) beginCallRelaySurvey(ctx context.Context, request *node.SurveyRequest) (finish func(*node.Survey)) {
	if s.owners.Topology().Self.Site == "" {
		return func(*node.Survey) {}
	}
	// A scrape of the metrics has no call.
	var authorization string
	if current, hasCall := ctx.Value(callContextKey{}).(*call); hasCall {
		authorization = current.authorization
	}
	s.peers.BeginRecoveryProbes(authorization)
	// The dashboard's passive surveys show whether a drain is complete.
	if request.MaxAge != 0 && len(s.owners.Topology().DrainedMachines) == 0 {
		return func(*node.Survey) {}
	}
	return func(result *node.Survey) {
		for _, entry := range s.listRequiredCallRelays(ctx) {
			if result.RequiredMachines == nil {
				result.RequiredMachines = map[string]string{}
			}
			for _, name := range []string{entry.Relay.Machine, entry.Relay.Site} {
				result.RequiredMachines[name] = fmt.Sprintf("its calls reach node %q only through node %q; %s", entry.Target.Name, entry.Relay.Name, survey.CallRelayAdvice)
			}
		}
	}
}

// listRequiredCallRelays omits the relay to a target that is silent and has no replica. No call needs it, and no probe can end its use.
func (s *Server) listRequiredCallRelays(ctx context.Context) []peer.CallRelay {
	relays := s.peers.ListCallRelays()
	if len(relays) == 0 {
		return nil
	}
	var targetNames []string
	for _, entry := range relays {
		targetNames = append(targetNames, entry.Target.Name)
	}
	vacantNames := survey.SelectVacant(s.owners.Topology(), targetNames)
	return slices.DeleteFunc(relays, func(entry peer.CallRelay) bool {
		return slices.Contains(vacantNames, entry.Target.Name) && !s.hasDatagramWithin(ctx, entry.Target.ID, relayTargetTimeout)
	})
}

// IsUnacknowledgedFor implements peer.AcknowledgedConnection.
func (c *dialedConnection) IsUnacknowledgedFor(duration time.Duration) bool {
	info := socket.GetTCPInfo(c.unbatched)
	return info.Unacked > 0 && time.Duration(info.Last_ack_recv)*time.Millisecond >= duration
}

// relayCall passes an admitted call that names another node on to that node, which checks the caller again.
func (s *Server) relayCall(kind callKind, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		name := request.Header.Get(peer.RelayHeader)
		if name == "" {
			next.ServeHTTP(writer, request)
			return
		}
		// A refusal of this node's own must not pass for one of the target's.
		if err := s.copyCall(kind, getCall(request.Context()), name); err != nil {
			clear(writer.Header())
			writer.Header().Set(peer.RelayFailureHeader, strconv.QuoteToASCII(err.Error()))
			writer.WriteHeader(http.StatusBadGateway)
		}
	})
}

// copyCall returns an error only if the target has certainly not seen the call. After any other failure it resets the stream.
func (s *Server) copyCall(kind callKind, current *call, name string) error {
	request, local := current.request, s.owners.Topology()
	target := local.NodesByName[name]
	caller, isNode := peer.ReadCluster(request.Header)
	switch {
	case target == nil || target == local.Self || local.Self.Site == "":
		return fmt.Errorf("header %s is %.80q, expected another node of a cluster with sites", peer.RelayHeader, name)
	case kind == serverStreamCall && permission.Routes[request.URL.Path] == permission.Admin && !s.isCallOfNode(request):
		// The history would record this node in place of the caller.
		return fmt.Errorf("header %s is only for the commands that a node relays", peer.RelayHeader)
	case !isNode || caller.Origin == 0 || isGRPC(request) || current.gzipBody != nil:
		return fmt.Errorf("header %s is only for the calls of nodes", peer.RelayHeader)
	}
	ctx, client, body := request.Context(), s.peers, request.Body
	if kind != unaryCall {
		streamContext, cancel := s.withLifetime(ctx)
		defer cancel(nil)
		ctx, client = streamContext, s.watchPeers
		if err := current.reserveBytes(relayBufferBytes + relayOverheadBytes + s.limits.countedWindowBytes); err != nil {
			return err
		}
	}
	// The target times the messages of a stream. Nothing of them is kept here.
	current.body.stopDeadline()
	if body == current.body {
		body = current.body.source
	}
	current.writer.endDecoding()
	s.metrics.forwardedRequests.With(prometheus.Labels{"kind": "relayed"}).Inc()
	response, mayHaveArrived, err := client.Relay(ctx, request, body, target)
	if err != nil && !mayHaveArrived {
		return err
	}
	if err == nil {
		defer response.Body.Close()
		err = copyResponse(current.writer, response)
	}
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	return nil
}

func copyResponse(writer *corkedWriter, response *http.Response) error {
	clear(writer.Header())
	maps.Copy(writer.Header(), response.Header)
	writer.WriteHeader(response.StatusCode)
	if response.ContentLength < 0 {
		writer.Flush()
	}
	buffer := make([]byte, relayBufferBytes)
	for {
		size, readErr := response.Body.Read(buffer)
		if _, err := writer.Write(buffer[:size]); err != nil {
			return err
		}
		if errors.Is(readErr, io.EOF) {
			return nil
		}
		if readErr != nil {
			return readErr
		}
		writer.Flush()
	}
}
