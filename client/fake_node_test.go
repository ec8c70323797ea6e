package client_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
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
	faultReusedSequence
	faultRefuseStrip
	faultInvalid
	// faultRefuseAfterApply is a proxy that repeats a committed request at a node that refuses it.
	faultRefuseAfterApply
	// faultNotFoundAfterApply is the same at a node with an old topology.
	faultNotFoundAfterApply
	faultFailPrecondition
)

// fakeCluster is the state that the replicas of one tile share.
type fakeCluster struct {
	mutex       wait.Lock
	topology    *sheafv1.GetTopologyResponse
	chooseFault func(*sheafv1.WriteRequest) fault
	serveWatch  func(context.Context, *connect.ServerStream[sheafv1.WatchResponse]) error
	serveRead   func() *sheafv1.ReadOverlapResponse
	pages       map[string]*sheafv1.ReadTileResponse
	// commits holds each producer's last committed sequences.
	commits map[string][]uint64
	// history holds each key's values in the order of their application.
	history     map[string][]int64
	commitCount int
	// refusedStrip is the strip that faultRefuseStrip names. The default is "border".
	refusedStrip string
	// watermark is the issue time up to which unknown producers are refused.
	watermark uint64
	// forwardedField, unless "", has a deciding tile, which counts sequences by itself and refuses the producers in expiredClaimants.
	forwardedField   string
	expiredClaimants []string
	// expiredRoutes lists the producers whose claims the called tile refuses if they also have another field than forwardedField.
	expiredRoutes []string
	// expiryAgeMs is the age that such a refusal reports.
	expiryAgeMs int
	owner       *sheafv1.TileOwner
	// ownerChanged is closed and replaced when owner changes.
	ownerChanged chan struct{}
	// handleLocate, unless nil, runs at the start of each LocateTile call.
	handleLocate func(*fakeNode)
	// namesOwnerOnlyInRefusals makes WatchOwners and LocateTile name no owner.
	namesOwnerOnlyInRefusals atomic.Bool
	// acceptsUpgrades makes the nodes take writes on multiplexed connections, and answer them in a random order.
	acceptsUpgrades atomic.Bool
	// commitLatency delays each response on such a connection.
	commitLatency time.Duration
	// writeCounts holds the number of writes by committed producer and sequence.
	writeCounts map[string]int
	// clusterID and clusterOrigin, unless nil, make the nodes send and check their headers.
	clusterID, clusterOrigin atomic.Pointer[string]
	clusterStatus            atomic.Pointer[sheafv1.GetClusterStatusResponse]
	topologyRequestCount     atomic.Int64
	// lastReadMode is the ForwardHeader of the last read that a node has answered.
	lastReadMode string
	// The requests that the nodes have received.
	readRequests  []*sheafv1.ReadOverlapRequest
	watchRequests []*sheafv1.WatchRequest
}

// fakeNode implements the producer and ownership rules of a node for one tile, with injected faults.
type fakeNode struct {
	sheafv1connect.UnimplementedSheafServiceHandler
	*fakeCluster
	name, address string
	server        *http.Server
	// isFrozen makes the node answer no further write or read.
	isFrozen atomic.Bool
	// isIsolated makes the node answer writes and watches as if it were cut off from the others.
	isIsolated     atomic.Bool
	fileGeneration atomic.Uint64
}

func startFakeNode(t *testing.T) *fakeNode { return startFakeCluster(t, 1)[0] }

// startFakeCluster returns the tile's replicas, of which the first owns it.
func startFakeCluster(t *testing.T, nodeCount int) (nodes []*fakeNode) {
	t.Helper()
	tile := &sheafv1.TileRoute{Name: tileName, Node: "n0"}
	cluster := &fakeCluster{
		topology: &sheafv1.GetTopologyResponse{Generation: 1, Tiles: []*sheafv1.TileRoute{tile}, Fields: []*sheafv1.FieldDefinition{{Name: "position"}}},
		commits:  map[string][]uint64{}, writeCounts: map[string]int{}, history: map[string][]int64{}, ownerChanged: make(chan struct{}),
	}
	for index := range nodeCount {
		node := cluster.startNode(t, fmt.Sprint("n", index))
		cluster.topology.Nodes = append(cluster.topology.Nodes, &sheafv1.NodeRoute{Name: node.name, ClientAddress: node.address})
		nodes, tile.Replicas = append(nodes, node), append(tile.Replicas, node.name)
	}
	nodes[0].takeOwnership()
	return nodes
}

func (c *fakeCluster) startNode(t *testing.T, name string) *fakeNode {
	return c.startNodeAt(t, name, "127.0.0.1:0")
}

func (c *fakeCluster) startNodeAt(t *testing.T, name, address string) *fakeNode {
	t.Helper()
	listener := memnet.Listen(t, address)
	node := &fakeNode{fakeCluster: c, name: name, address: listener.Addr().String()}
	_, handler := sheafv1connect.NewSheafServiceHandler(node)
	node.server = &http.Server{Protocols: new(http.Protocols), Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if expected, actual := request.Header.Get(sheafv1.ClusterIDHeader), c.clusterID.Load(); actual != nil {
			if writer.Header().Set(sheafv1.ClusterIDHeader, *actual); expected != "" && expected != *actual {
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
		}
		if expected, actual := request.Header.Get(sheafv1.ClusterOriginHeader), c.clusterOrigin.Load(); actual != nil {
			if writer.Header().Set(sheafv1.ClusterOriginHeader, *actual); expected != "" && expected != *actual {
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
		}
		if request.URL.Path == multiplex.Path && c.acceptsUpgrades.Load() {
			node.serveMultiplexedWrites(writer)
			return
		}
		// Like a real node, it accepts a write stream over HTTP/1.1.
		_ = http.NewResponseController(writer).EnableFullDuplex()
		request.ProtoMajor = 2
		handler.ServeHTTP(writer, request)
	})}
	node.server.Protocols.SetHTTP1(true)
	node.server.Protocols.SetUnencryptedHTTP2(true)
	// Close leaves a listener open that Serve has not registered yet.
	isServing := make(chan struct{})
	node.server.BaseContext = func(net.Listener) context.Context {
		close(isServing)
		// An HTTP/1.1 server does not notice the end of a connection whose request it has not read to the end.
		return t.Context()
	}
	go func() { _ = node.server.Serve(listener) }()
	<-isServing
	t.Cleanup(func() { _ = node.server.Close() })
	return node
}

func (n *fakeNode) connect(t *testing.T, config client.Config) *client.Client {
	t.Helper()
	config.Seeds = append(config.Seeds, n.address)
	return connectInMemory(t, config)
}

func connectInMemory(t *testing.T, config client.Config) *client.Client {
	t.Helper()
	if config.DialContext == nil {
		config.DialContext = memnet.Dial
	}
	store, err := client.Connect(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(store.Close)
	return store
}

// startHTTPServer returns the address of a server for HTTP/1.1 and HTTP/2.
func startHTTPServer(t *testing.T, handler http.Handler) string {
	listener, server := memnet.Listen(t, "127.0.0.1:0"), &http.Server{Handler: handler, Protocols: new(http.Protocols)}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return listener.Addr().String()
}

func (n *fakeNode) update(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
}

func (n *fakeNode) takeOwnership() {
	n.update(func() {
		n.owner = &sheafv1.TileOwner{Tile: tileName, Node: n.name, ClientAddress: n.address, Epoch: n.owner.GetEpoch() + 1}
		close(n.ownerChanged)
		n.ownerChanged = make(chan struct{})
	})
}

func (n *fakeNode) getOwner() (owner *sheafv1.TileOwner, changed <-chan struct{}) {
	n.update(func() { owner, changed = n.owner, n.ownerChanged })
	return owner, changed
}

// checkOwnership returns the refusal of a node that neither owns the tile nor is allowed to forward.
func (n *fakeNode) checkOwnership(ctx context.Context) *sheafv1.WriteError {
	if n.isIsolated.Load() {
		return &sheafv1.WriteError{Code: connect.CodeUnavailable.String(), Message: "no owner answers"}
	}
	if n.isFrozen.Load() {
		<-ctx.Done()
	}
	call, _ := connect.CallInfoForHandlerContext(ctx)
	owner, _ := n.getOwner()
	if ctx.Err() == nil && (owner.Node == n.name || call.RequestHeader().Get(sheafv1.ForwardHeader) != sheafv1.ForwardNever) {
		return nil
	}
	return newNotOwnerError(owner)
}

func newNotOwnerError(owner *sheafv1.TileOwner) *sheafv1.WriteError {
	return &sheafv1.WriteError{Code: connect.CodeFailedPrecondition.String(), NotOwner: true, OwnerAddress: owner.ClientAddress, OwnerEpoch: owner.Epoch}
}

func convertRefusal(refusal *sheafv1.WriteError) error {
	err := connect.NewError(connect.CodeFailedPrecondition, errors.New("another node's tile"))
	err.Meta().Set(sheafv1.NotOwnerHeader, "true")
	err.Meta().Set(sheafv1.OwnerHeader, refusal.OwnerAddress)
	err.Meta().Set(sheafv1.EpochHeader, fmt.Sprint(refusal.OwnerEpoch))
	return err
}

func (n *fakeNode) WatchOwners(ctx context.Context, _ *sheafv1.WatchOwnersRequest, stream *connect.ServerStream[sheafv1.WatchOwnersResponse]) (err error) {
	for err == nil {
		owner, changed := n.getOwner()
		response := &sheafv1.WatchOwnersResponse{}
		if owner.Node == n.name && !n.namesOwnerOnlyInRefusals.Load() {
			response.Owners = append(response.Owners, owner)
		}
		err = stream.Send(response)
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return err
}

func (n *fakeNode) LocateTile(_ context.Context, request *sheafv1.LocateTileRequest) (*sheafv1.LocateTileResponse, error) {
	if n.namesOwnerOnlyInRefusals.Load() {
		return &sheafv1.LocateTileResponse{}, nil
	}
	var handle func(*fakeNode)
	if n.update(func() { handle = n.handleLocate }); handle != nil {
		handle(n)
	}
	if owner, changed := n.getOwner(); owner.Epoch <= request.SuspectedEpoch {
		select {
		case <-changed:
		case <-time.After(time.Duration(request.TimeoutMs) * time.Millisecond):
		}
	}
	owner, _ := n.getOwner()
	return &sheafv1.LocateTileResponse{Owner: owner}, nil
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

func (n *fakeNode) GetTopology(_ context.Context, request *sheafv1.GetTopologyRequest) (topology *sheafv1.GetTopologyResponse, _ error) {
	n.topologyRequestCount.Add(1)
	n.update(func() { topology = n.topology })
	if request.MaxTileCount != 0 && len(topology.Tiles) > int(request.MaxTileCount) {
		topology = proto.CloneOf(topology)
		topology.OmitsTiles = true
		topology.Tiles = slices.DeleteFunc(topology.Tiles, func(tile *sheafv1.TileRoute) bool { return !slices.Contains(request.SelectedTiles, tile.Name) })
	}
	return topology, nil
}

func (n *fakeNode) ReadTile(ctx context.Context, request *sheafv1.ReadTileRequest) (page *sheafv1.ReadTileResponse, _ error) {
	if request.Probe {
		return n.answerProbe(ctx)
	}
	isListed := false
	n.update(func() {
		page = n.pages[request.PageToken]
		isListed = slices.ContainsFunc(n.topology.Tiles, func(tile *sheafv1.TileRoute) bool { return tile.Name == request.Tile })
	})
	switch {
	case isListed:
		return page, nil
	case n.isIsolated.Load():
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the node's topology may be outdated"))
	default:
		return nil, connect.NewError(connect.CodeNotFound, errors.New("unknown tile"))
	}
}

func (n *fakeNode) ReadOverlap(ctx context.Context, request *sheafv1.ReadOverlapRequest) (*sheafv1.ReadOverlapResponse, error) {
	if refusal := n.checkOwnership(ctx); refusal != nil {
		return nil, convertRefusal(refusal)
	}
	n.mutex.Lock()
	call, _ := connect.CallInfoForHandlerContext(ctx)
	n.readRequests, n.lastReadMode = append(n.readRequests, request), call.RequestHeader().Get(sheafv1.ForwardHeader)
	serve := n.serveRead
	n.mutex.Unlock()
	return serve(), nil
}

func (n *fakeNode) Watch(ctx context.Context, request *sheafv1.WatchRequest, stream *connect.ServerStream[sheafv1.WatchResponse]) error {
	for ; n.isIsolated.Load() && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		event := &sheafv1.WatchEvent{Overlap: "a", Status: unsettled, Reason: sheafv1.UnsettledReason_UNSETTLED_REASON_NODE_UNREACHABLE}
		_ = stream.Send(&sheafv1.WatchResponse{Events: []*sheafv1.WatchEvent{event}}) // The context ends after a failure.
	}
	if refusal := n.checkOwnership(ctx); refusal != nil {
		return convertRefusal(refusal)
	}
	n.mutex.Lock()
	n.watchRequests = append(n.watchRequests, request)
	serve := n.serveWatch
	n.mutex.Unlock()
	return serve(ctx, stream)
}

func (n *fakeNode) WriteStream(ctx context.Context, stream *connect.BidiStream[sheafv1.WriteRequest, sheafv1.WriteResponse]) error {
	for {
		request, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		response, injected := &sheafv1.WriteResponse{Outcome: sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED, Error: n.checkOwnership(ctx)}, faultNone
		if response.Error == nil {
			response, injected = n.handleWrite(request)
		}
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

// serveMultiplexedWrites returns once the connection fails. It answers no other call.
func (n *fakeNode) serveMultiplexedWrites(writer http.ResponseWriter) {
	connection, buffers, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return
	}
	defer connection.Close()
	_, err = fmt.Fprintf(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", multiplex.Protocol)
	for frames, writeCount := multiplex.NewReader(buffers, multiplex.MaxRequestBytes), uint64(0); err == nil; {
		var frame multiplex.Frame
		var request sheafv1.WriteRequest
		if frame, err = frames.ReadFrame(); frame.Kind != multiplex.KindWrite || proto.Unmarshal(frame.Payload, &request) != nil {
			continue
		}
		// If requests took no time, an injected disconnection would precede every delayed response of a long queue.
		time.Sleep(20 * time.Microsecond)
		response, injected := &sheafv1.WriteResponse{Outcome: sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED}, faultNone
		if owner, _ := n.getOwner(); owner.Node != n.name {
			response.Error = newNotOwnerError(owner)
		} else {
			response, injected = n.handleWrite(&request)
		}
		if injected == faultDisconnectAfterApply {
			return
		}
		frame.CallID, writeCount = writeCount, writeCount+1
		frame.Payload, err = proto.Marshal(response)
		time.AfterFunc(n.commitLatency+rand.N(time.Millisecond), func() { _, _ = connection.Write(multiplex.AppendFrame(nil, frame)) })
	}
}

func newFailure(outcome sheafv1.WriteOutcome, code connect.Code, message string) *sheafv1.WriteResponse {
	return &sheafv1.WriteResponse{Outcome: outcome, Error: &sheafv1.WriteError{Code: code.String(), Message: message}}
}

func (n *fakeNode) handleWrite(request *sheafv1.WriteRequest) (response *sheafv1.WriteResponse, injected fault) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.chooseFault != nil {
		injected = n.chooseFault(request)
	}
	if injected == faultNone || injected == faultFailAfterApply || injected == faultDisconnectAfterApply || injected == faultRefuseAfterApply || injected == faultNotFoundAfterApply {
		response = n.applyWrite(request)
	}
	switch injected {
	case faultFailPrecondition:
		response = newFailure(sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED, connect.CodeFailedPrecondition, "injected failure of a precondition")
	case faultRefuse, faultRefuseAfterApply:
		response = newFailure(sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED, connect.CodeResourceExhausted, "injected refusal")
	case faultNotFoundAfterApply:
		response = newFailure(sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED, connect.CodeNotFound, "injected unknown tile")
	case faultRefuseStrip:
		response = newFailure(sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED, connect.CodeUnavailable, fmt.Sprintf(`tile "west" refuses writes to strip %q`, cmp.Or(n.refusedStrip, "border")))
	case faultInvalid:
		response = newFailure(sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED, connect.CodeInvalidArgument, "injected invalid request")
	case faultReusedSequence:
		response = newFailure(sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED, connect.CodeAlreadyExists, "injected reuse")
	case faultFailBeforeApply, faultFailAfterApply:
		response = newFailure(sheafv1.WriteOutcome_WRITE_OUTCOME_UNKNOWN, connect.CodeUnavailable, "injected commit timeout")
	}
	return response, injected
}

func (n *fakeNode) applyWrite(request *sheafv1.WriteRequest) *sheafv1.WriteResponse {
	committed := &sheafv1.WriteResponse{Outcome: sheafv1.WriteOutcome_WRITE_OUTCOME_COMMITTED, Session: fmt.Sprintf("%08d", n.commitCount+1)}
	for _, write := range request.Writes {
		committed.Results = append(committed.Results, &sheafv1.WriteResult{Version: &sheafv1.Version{Origin: write.Key, Timestamp: uint64(write.Value.GetInteger())}})
	}
	isClaimFence := len(request.Writes) == 0 && request.ExclusiveStrip != "" && n.forwardedField != ""
	if isClaimFence || len(request.Writes) > 0 && request.Writes[0].Field == n.forwardedField {
		hasOtherField := slices.ContainsFunc(request.Writes, func(write *sheafv1.Write) bool { return write.Field != n.forwardedField })
		if slices.Contains(n.expiredClaimants, request.ProducerId) || hasOtherField && slices.Contains(n.expiredRoutes, request.ProducerId) {
			refusal := newFailure(sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED, connect.CodeOutOfRange, "the producer has expired")
			refusal.Error.MinProducerStamp, refusal.Error.ForwardedClaim = 1, true
			return refusal
		}
		request, committed.Session = proto.CloneOf(request), ""
		request.ProducerId += " at the deciding tile"
	}
	commits, sequence := n.commits[request.ProducerId], request.GetSequence()
	sequenceKey := fmt.Sprint(request.ProducerId, " ", sequence)
	var issueTime uint64
	_, _ = fmt.Sscanf(request.ProducerId, "@%d:", &issueTime) // An ID without an issue time is refused below.
	switch {
	case request.ProducerId == "":
	case len(commits) == 0 && issueTime <= n.watermark:
		refusal := newFailure(sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED, connect.CodeOutOfRange, "the producer has expired")
		refusal.Error.MinProducerStamp, refusal.Error.ExpiryAgeMs = n.watermark+1, uint64(n.expiryAgeMs)
		return refusal
	case len(commits) == 0 || sequence > commits[len(commits)-1]:
		if slices.ContainsFunc(request.AfterSequences, func(required uint64) bool { return !slices.Contains(commits, required) }) {
			return newFailure(sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED, connect.CodeUnavailable, "an earlier sequence has not committed")
		}
		commits, n.writeCounts[sequenceKey] = append(commits, sequence), len(request.Writes)
		n.commits[request.ProducerId] = commits[max(0, len(commits)-resultWindow):]
	case slices.Contains(commits, sequence) && n.writeCounts[sequenceKey] != len(request.Writes):
		return newFailure(sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED, connect.CodeAlreadyExists, "sequence committed other writes")
	case slices.Contains(commits, sequence):
		return committed
	case len(commits) == resultWindow && sequence < commits[0]:
		return newFailure(sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED, connect.CodeOutOfRange, "sequence is too old")
	default:
		return newFailure(sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED, connect.CodeAborted, "sequence did not commit")
	}
	n.commitCount++
	for _, write := range request.Writes {
		n.history[write.Key] = append(n.history[write.Key], write.Value.GetInteger())
	}
	return committed
}
