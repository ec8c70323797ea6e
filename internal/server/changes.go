package server

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/changefeed"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
	"github.com/sarnhold-transit/sheafstore/internal/server/quota"
)

// changeBufferBytes is the memory of one response of ForwardChanges or StreamChanges and its copies. A large request has an account.
const changeBufferBytes = 512 << 10

// addChangeRoutes passes handle the procedures of sheaf.v1.ChangeService.
func (s *Server) addChangeRoutes(handle func(string, callKind, http.Handler), options connect.HandlerOption) {
	path := sheafv1connect.ChangeServiceStreamChangesProcedure
	handle(path, serverStreamCall, connect.NewServerStreamHandlerSimple(path, s.handleStreamChanges, options, connect.WithReadMaxBytes(maxChangesRequestBytes)))
	path = sheafv1connect.ChangeServiceForwardChangesProcedure
	handle(path, bidiStreamCall, connect.NewBidiStreamHandler(path, s.handleForwardChanges, options))
}

func (s *Server) handleStreamChanges(
	ctx context.Context, request *sheafv1.StreamChangesRequest, stream *connect.ServerStream[codec.Message],
) error {
	current, requester := getCall(ctx), getCaller(ctx)
	if err := current.reserveRequest(request); err != nil {
		return err
	}
	if err := s.confirmFeature(ctx, current.authorization, version.Changes); err != nil {
		return err
	}
	ctx, cancel := s.withLifetime(ctx)
	defer cancel(nil)
	reserve := newSharedReservation(current)
	if err := reserve(changeBufferBytes); err != nil {
		return err
	}
	recordMemory, relayMemory := current.newAccount(s.limits.changeRecordBytes), current.newAccount(s.limits.changeRelayBytes)
	defer recordMemory.Close()
	defer relayMemory.Close()
	config := changefeed.Config{Request: request, Owners: s.owners, Reserve: reserve, GetClusterState: s.getClusterState}
	// Connect's libraries, which send this header, do not have gRPC's default limit of 4 MiB.
	config.SendsWholeChanges = request.WholeChanges || current.isForJSON || current.request.Header.Get("Connect-Protocol-Version") != ""
	config.IsInScope = func(route *topology.Route) bool {
		return requester.token.Scope == nil || requester.token.Scope.Includes(route.Tile, route.Labels)
	}
	config.HasLabelScope = requester.token.Scope != nil && len(requester.token.Scope.Labels) > 0
	config.AuthorizeTiles = func(names []string) error {
		local := s.owners.Topology()
		err := s.checkScope(requester, names, true)
		if isNotFound(err) {
			return newOutdatedError(err) // The tile was removed just now, which the next call reports.
		}
		return s.confirmNotFoundByMajority(ctx, local, current.authorization, "", err)
	}
	config.ReleaseTile = func(name string) {
		if requester.stream != nil {
			requester.stream.removeTile(name)
		}
	}
	config.ConfirmNotFound = func(ctx context.Context, local *topology.Local, tile string, notFound error) error {
		if err := s.confirmNotFoundByMajority(ctx, local, current.authorization, tile, notFound); !isNotFound(err) {
			return err
		}
		return nil
	}
	config.ReserveFeed = func() error { return reserve(callOverheadBytes + changeBufferBytes/2 + s.limits.countedWindowBytes) }
	config.RunFeed = func(
		ctx context.Context, target *topology.Peer,
		requests <-chan *sheafv1.ForwardChangesRequest, deliver func(*sheafv1.ForwardChangesResponse) error,
	) error {
		if s.owners.IsSelfNode(target) {
			return s.newChangeSource(reserve, recordMemory).Run(ctx, requests, deliver)
		}
		return s.forwarder.RelayChanges(ctx, target, current.authorization, relayMemory, requests, deliver)
	}
	config.SearchOwner = func(tile *owners.Tile) {
		forward.Call{Forwarder: s.forwarder, Tile: tile, Authorization: current.authorization}.SearchOwner()
	}
	config.Send = func(response []byte) error {
		s.metrics.sentChangeBytes.Add(float64(len(response)))
		message := &codec.Message{Prototype: (*sheafv1.StreamChangesResponse)(nil), Data: response}
		return current.sendWithDeadline(func() error { return stream.Send(message) })
	}
	s.metrics.changeStreams.Inc()
	defer s.metrics.changeStreams.Dec()
	return changefeed.Run(ctx, config)
}

func (s *Server) handleForwardChanges(
	ctx context.Context, stream *connect.BidiStream[sheafv1.ForwardChangesRequest, sheafv1.ForwardChangesResponse],
) error {
	current := getCall(ctx)
	if err := current.reserveBytes(changeBufferBytes); err != nil {
		return err
	}
	var receiver sync.WaitGroup
	defer receiver.Wait()
	defer current.body.Close()
	ctx, cancel := s.withLifetime(ctx)
	defer cancel(nil)
	requests := make(chan *sheafv1.ForwardChangesRequest)
	receiver.Go(func() {
		for ctx.Err() == nil {
			request := new(sheafv1.ForwardChangesRequest)
			if err := current.body.receiveMessage(stream.Conn(), request); err != nil {
				cancel(err)
				return
			}
			select {
			case requests <- request:
			case <-ctx.Done():
			}
		}
	})
	recordMemory := current.newAccount(s.limits.changeRecordBytes)
	defer recordMemory.Close()
	err := s.newChangeSource(current.reserveBytes, recordMemory).Run(ctx, requests, func(response *sheafv1.ForwardChangesResponse) error {
		return current.sendWithDeadline(func() error { return stream.Send(response) })
	})
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (s *Server) newChangeSource(reserve func(byteCount int) error, recordMemory *quota.Account) *changefeed.Source {
	runInLoop := func(ctx context.Context, function func(*node.Node)) error {
		_, err := callNode(ctx, s, func(n *node.Node, done func(struct{}, error)) {
			function(n)
			done(struct{}{}, nil)
		})
		return err
	}
	return &changefeed.Source{Owners: s.owners, RunInLoop: runInLoop, Reserve: reserve, RecordMemory: recordMemory, AddOwner: s.addRouteOwner}
}

// newSharedReservation returns call.reserveBytes for goroutines that end before the handler.
func newSharedReservation(current *call) func(byteCount int) error {
	var mutex sync.Mutex
	return func(byteCount int) error {
		mutex.Lock()
		defer mutex.Unlock()
		return current.reserveBytes(byteCount)
	}
}

// sendWithDeadline ends the call of a client that has stopped reading.
func (c *call) sendWithDeadline(send func() error) error {
	c.writer.setWriteDeadline(time.Now().Add(transferTimeout))
	defer c.writer.setWriteDeadline(time.Time{})
	return send()
}
