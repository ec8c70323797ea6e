package client_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/client"
)

const (
	tileName     = "west"
	resultWindow = 128
)

// fault is what the fake node does to one write attempt.
type fault int

const (
	faultNone fault = iota
	faultRefuse
	faultFailBeforeApply
	faultFailAfterApply
	faultDisconnectAfterApply
	faultStall
)

// fakeNode implements the producer rules of a node for one tile, with injected faults.
type fakeNode struct {
	sheafv1connect.UnimplementedSheafServiceHandler
	address string
	server  *http.Server

	mutex       sync.Mutex
	topology    *sheafv1.GetTopologyResponse
	chooseFault func(*sheafv1.WriteRequest) fault
	serveWatch  func(context.Context, *connect.ServerStream[sheafv1.WatchResponse]) error
	serveRead   func() *sheafv1.ReadOverlapResponse
	pages       map[string]*sheafv1.ReadTileResponse
	// commits holds each producer's last committed sequences.
	commits map[string][]uint64
	// history holds each key's values in the order of their application.
	history map[string][]int64
}

func startFakeNode(t *testing.T) *fakeNode {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	node := &fakeNode{address: listener.Addr().String(), commits: map[string][]uint64{}, history: map[string][]int64{}}
	node.setOwner(1, node.address)
	_, handler := sheafv1connect.NewSheafServiceHandler(node)
	node.server = &http.Server{Protocols: new(http.Protocols), Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// Like a real node, it accepts a write stream over HTTP/1.1.
		_ = http.NewResponseController(writer).EnableFullDuplex()
		request.ProtoMajor = 2
		handler.ServeHTTP(writer, request)
	})}
	node.server.Protocols.SetHTTP1(true)
	node.server.Protocols.SetUnencryptedHTTP2(true)
	go func() { _ = node.server.Serve(listener) }()
	t.Cleanup(func() { _ = node.server.Close() })
	return node
}

func (n *fakeNode) connect(t *testing.T, config client.Config) *client.Client {
	t.Helper()
	config.Seeds = append(config.Seeds, n.address)
	store, err := client.Connect(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(store.Close)
	return store
}

func (n *fakeNode) update(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
}

func (n *fakeNode) setOwner(generation uint64, address string) {
	n.update(func() {
		n.topology = &sheafv1.GetTopologyResponse{
			Generation: generation,
			Nodes:      []*sheafv1.NodeRoute{{Name: "n0", ClientAddress: address}},
			Tiles:      []*sheafv1.TileRoute{{Name: tileName, Node: "n0"}},
		}
	})
}

// injectFaults applies faults to the next attempts, one each.
func (n *fakeNode) injectFaults(faults ...fault) {
	n.update(func() {
		n.chooseFault = func(*sheafv1.WriteRequest) (next fault) {
			if len(faults) > 0 {
				next, faults = faults[0], faults[1:]
			}
			return next
		}
	})
}

func (n *fakeNode) getHistory(key string) (values []int64) {
	n.update(func() { values = slices.Clone(n.history[key]) })
	return values
}

func (n *fakeNode) GetTopology(context.Context, *sheafv1.GetTopologyRequest) (topology *sheafv1.GetTopologyResponse, _ error) {
	n.update(func() { topology = n.topology })
	return topology, nil
}

func (n *fakeNode) ReadTile(_ context.Context, request *sheafv1.ReadTileRequest) (page *sheafv1.ReadTileResponse, _ error) {
	n.update(func() { page = n.pages[request.PageToken] })
	return page, nil
}

func (n *fakeNode) ReadOverlap(context.Context, *sheafv1.ReadOverlapRequest) (*sheafv1.ReadOverlapResponse, error) {
	n.mutex.Lock()
	serve := n.serveRead
	n.mutex.Unlock()
	return serve(), nil
}

func (n *fakeNode) Watch(ctx context.Context, _ *sheafv1.WatchRequest, stream *connect.ServerStream[sheafv1.WatchResponse]) error {
	n.mutex.Lock()
	serve := n.serveWatch
	n.mutex.Unlock()
	return serve(ctx, stream)
}

func (n *fakeNode) WriteStream(ctx context.Context, stream *connect.BidiStream[sheafv1.WriteRequest, sheafv1.WriteResponse]) error {
	for {
		request, err := stream.Receive()
		if err != nil {
			return err
		}
		response, injected := n.handleWrite(request)
		switch injected {
		case faultDisconnectAfterApply:
			return errors.New("injected disconnection")
		case faultStall:
			<-ctx.Done()
			return ctx.Err()
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

func newFailure(outcome sheafv1.WriteOutcome, code connect.Code, message string) *sheafv1.WriteResponse {
	return &sheafv1.WriteResponse{Outcome: outcome, Error: &sheafv1.WriteError{Code: code.String(), Message: message}}
}

func (n *fakeNode) handleWrite(request *sheafv1.WriteRequest) (response *sheafv1.WriteResponse, injected fault) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if owner := n.topology.Nodes[0].ClientAddress; owner != n.address {
		response = newFailure(sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED, connect.CodeFailedPrecondition, "another node's tile")
		response.Error.OwnerAddress = owner
		return response, faultNone
	}
	if n.chooseFault != nil {
		injected = n.chooseFault(request)
	}
	if injected == faultNone || injected == faultFailAfterApply || injected == faultDisconnectAfterApply {
		response = n.applyWrite(request)
	}
	switch injected {
	case faultRefuse:
		response = newFailure(sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED, connect.CodeResourceExhausted, "injected refusal")
	case faultFailBeforeApply, faultFailAfterApply:
		response = newFailure(sheafv1.WriteOutcome_WRITE_OUTCOME_UNKNOWN, connect.CodeUnavailable, "injected commit timeout")
	}
	return response, injected
}

func (n *fakeNode) applyWrite(request *sheafv1.WriteRequest) *sheafv1.WriteResponse {
	committed := &sheafv1.WriteResponse{Outcome: sheafv1.WriteOutcome_WRITE_OUTCOME_COMMITTED}
	commits, sequence := n.commits[request.ProducerId], request.GetSequence()
	switch {
	case request.ProducerId == "":
	case len(commits) == 0 || sequence > commits[len(commits)-1]:
		commits = append(commits, sequence)
		n.commits[request.ProducerId] = commits[max(0, len(commits)-resultWindow):]
	case slices.Contains(commits, sequence):
		return committed
	case len(commits) == resultWindow && sequence < commits[0]:
		return newFailure(sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED, connect.CodeOutOfRange, "sequence is too old")
	default:
		return newFailure(sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED, connect.CodeAborted, "sequence did not commit")
	}
	for _, write := range request.Writes {
		n.history[write.Key] = append(n.history[write.Key], write.Value.GetInteger())
	}
	return committed
}
