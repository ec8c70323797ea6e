package server

// A frozen node keeps its connections open, and cannot pass on that the operator has interrupted a command. The controller
// therefore runs a relayed command only while its relay answers.

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
)

const (
	// relayHeader names the node that relays a command.
	relayHeader = "Sheaf-Relay"
	// relayProbeTimeout is below the timeouts of a peer.Client, so that a silent relay fails a probe in only one way.
	relayProbeInterval = 250 * time.Millisecond
	relayProbeTimeout  = 1500 * time.Millisecond
)

// relayClient is the connect.HTTPClient of relayed commands.
type relayClient struct{ server *Server }

func (c relayClient) Do(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set(relayHeader, c.server.owners.Topology().Self.Name)
	peer.AttestClientAddress(request, getCall(request.Context()).request.RemoteAddr)
	return c.server.peers.Do(request)
}

// watchRelay cancels ctx once the named node has answered no probe for relayProbeTimeout. A probe also fails at once if
// the network rejects it, which need not end the command's stream.
func (s *Server) watchRelay(ctx context.Context, cancel context.CancelCauseFunc, name, authorization string) {
	client := forward.NewClient[sheafv1.LocateTileRequest, sheafv1.LocateTileResponse](s.peers, sheafv1connect.SheafServiceLocateTileProcedure)
	var unansweredSince time.Time
	for wait.Sleep(ctx, relayProbeInterval) == nil {
		local := s.owners.Topology()
		relay := local.NodesByName[name]
		if relay == nil || local.Routes.Len() == 0 {
			return
		}
		if unansweredSince.IsZero() {
			unansweredSince = time.Now()
		}
		probeContext, cancelProbe := context.WithTimeout(ctx, relayProbeTimeout)
		call := &peer.Call{Address: relay.ClientAddress, Authorization: authorization}
		_, err := client.CallUnary(call.Attach(probeContext), connect.NewRequest(&sheafv1.LocateTileRequest{Tile: local.Routes.At(0).Tile, TimeoutMs: 1}))
		cancelProbe()
		isTimeout := connect.CodeOf(err) == connect.CodeDeadlineExceeded
		if err == nil || connect.IsWireError(err) && !isTimeout {
			unansweredSince = time.Time{}
		} else if isTimeout || time.Since(unansweredSince) >= relayProbeTimeout {
			cancel(&node.Error{Code: node.CodeUnavailable, Message: fmt.Sprintf("node %q, which relays the command, has not answered for %v", name, relayProbeTimeout)})
		}
	}
}
