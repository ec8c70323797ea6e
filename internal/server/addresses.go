package server

// A generation that changes the addresses of a running node is committed only once the controller has reached them:
//
//	controller -> old client_address   TryAddresses   the node opens the new ports beside the old ones
//	controller -> new peer_address     probe
//	controller -> new client_address   TryAddresses   reports whether the probe has arrived; repeated until it has
//
// A node that does not answer at its old address has no route to lose, and may be about to start on another machine.

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
)

const (
	// addressCheckTimeout applies to a node's old address, and then to its new ones. It covers two lost SYNs.
	addressCheckTimeout  = 5 * time.Second
	addressProbeInterval = 20 * time.Millisecond
	// maxAddressCheckCount bounds the connections of the checks that run at once.
	maxAddressCheckCount = 64
)

// checkNewAddresses fails unless each running node is reached at the addresses that next gives it.
func (s *Server) checkNewAddresses(ctx context.Context, next []*topology.Peer) error {
	local := s.owners.Topology()
	checks, checkContext := errgroup.WithContext(ctx)
	checks.SetLimit(maxAddressCheckCount)
	for _, moved := range next {
		present := local.NodesByID[moved.ID]
		if present == nil || present.PeerAddress == moved.PeerAddress && present.ClientAddress == moved.ClientAddress {
			continue
		}
		checks.Go(func() error {
			if err := s.reachNewAddresses(checkContext, present, moved); err != nil {
				return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("nothing was applied, because node %q is not reached at its new addresses: %s; "+
					"correct them, and pass an address from one node to another in two generations", moved.Name, err.Error()))
			}
			return nil
		})
	}
	return errors.Join(checks.Wait(), ctx.Err())
}

func (s *Server) reachNewAddresses(ctx context.Context, present, moved *topology.Peer) error {
	client := forward.NewClient[sheafv1.TryAddressesRequest, sheafv1.TryAddressesResponse](s.peers, sheafv1connect.ForwardServiceTryAddressesProcedure)
	request := &sheafv1.TryAddressesRequest{Node: moved.Name, PeerAddress: moved.PeerAddress, ClientAddress: moved.ClientAddress, ProbeToken: rand.Uint64()}
	send := func(address string) (*connect.Response[sheafv1.TryAddressesResponse], error) {
		callContext, cancel := context.WithTimeout(ctx, addressCheckTimeout)
		defer cancel()
		call := &peer.Call{Address: address, Node: moved.Name, Authorization: getCall(ctx).authorization}
		return client.CallUnary(call.Attach(callContext), connect.NewRequest(request))
	}
	first, err := send(present.ClientAddress)
	if connect.CodeOf(err) == connect.CodeFailedPrecondition {
		return errors.Unwrap(err)
	} else if isAbsent := err != nil; isAbsent {
		return nil
	}
	connection, err := new(net.Dialer).DialContext(ctx, "udp", moved.PeerAddress)
	if err != nil {
		return fmt.Errorf("peer_address %s: %w", moved.PeerAddress, err)
	}
	defer connection.Close()
	for deadline := time.Now().Add(addressCheckTimeout); time.Now().Before(deadline); time.Sleep(addressProbeInterval) {
		_, _ = connection.Write(wire.AppendAddressProbe(nil, request.ProbeToken)) // A failure shows as a missing probe.
		response, err := send(moved.ClientAddress)
		if err != nil {
			return fmt.Errorf("client_address %s: %w", moved.ClientAddress, err)
		}
		if response.Msg.ProcessId != first.Msg.ProcessId {
			return fmt.Errorf("another process than the one at %s answers under its name at %s", present.ClientAddress, moved.ClientAddress)
		}
		if response.Msg.HasReceivedProbe {
			return nil
		}
	}
	return fmt.Errorf("no datagram for peer_address %s has arrived within %v", moved.PeerAddress, addressCheckTimeout)
}

func (s *Server) handleTryAddresses(_ context.Context, request *sheafv1.TryAddressesRequest) (*sheafv1.TryAddressesResponse, error) {
	if name := s.owners.Topology().Self.Name; request.Node != name || s.tryAddresses == nil {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("node %q answers, expected %.80q", name, request.Node))
	}
	hasReceivedProbe, err := s.tryAddresses(request.PeerAddress, request.ClientAddress, request.ProbeToken)
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return &sheafv1.TryAddressesResponse{HasReceivedProbe: hasReceivedProbe, ProcessId: s.processID}, nil
}
