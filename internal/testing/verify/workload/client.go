package workload

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

const (
	// callTimeout is well above the 2 s in which a write must fail, so that a late failure is seen as one.
	callTimeout = 4 * time.Second
	// pingTimeout detects the connection of a machine that lost power, which is never closed.
	pingTimeout = 3 * time.Second
	// maxIdleConnections keeps every concurrent JSON caller of a node on a connection of its own.
	maxIdleConnections = 64
	// jsonShare is the share of unary calls that use JSON over HTTP/1.1 instead of gRPC.
	jsonShare = 0.1
)

// nodeClient calls one node through the generated API, with no retry and no routing, so that each record is
// one attempt.
type nodeClient struct {
	name, url string
	// http2 is the client of grpc.
	http2      *http.Client
	grpc, json sheafv1connect.SheafServiceClient
	transports []*http.Transport
	history    *history.Writer
	// clientsByAddress finds the node that a response names.
	clientsByAddress *sync.Map
	isProbed         atomic.Bool
	// isForeign is set while the node may run on the directory of another cluster.
	isForeign atomic.Bool
	// probedAt is when the node last answered a probe, on the history's clock.
	probedAt atomic.Int64
}

// authorizingTransport adds a bearer token to each request.
type authorizingTransport struct {
	next  http.RoundTripper
	token string
}

func (t authorizingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", "Bearer "+t.token)
	return t.next.RoundTrip(request)
}

func newNodeClient(node *model.Node, secrets *credentials.Client, output *history.Writer) *nodeClient {
	c := &nodeClient{name: node.Name, url: "http://" + node.ClientAddress, history: output}
	newHTTPClient := func(useHTTP2 bool) *http.Client {
		var tlsConfig *tls.Config
		if secrets != nil {
			tlsConfig, c.url = secrets.NewTLSConfig(node.Name), "https://"+node.ClientAddress
		}
		protocols := &http.Protocols{}
		protocols.SetHTTP1(!useHTTP2)
		protocols.SetHTTP2(useHTTP2)
		protocols.SetUnencryptedHTTP2(useHTTP2)
		transport := &http.Transport{
			Protocols: protocols, TLSClientConfig: tlsConfig, MaxIdleConnsPerHost: maxIdleConnections,
			DialContext: (&net.Dialer{Timeout: callTimeout}).DialContext, DisableCompression: true,
			HTTP2: &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout},
		}
		c.transports = append(c.transports, transport)
		httpClient := &http.Client{Transport: transport}
		if useHTTP2 {
			httpClient.Transport = &orderingTransport{next: transport, now: output.Now}
		}
		if secrets != nil {
			httpClient.Transport = authorizingTransport{httpClient.Transport, secrets.Token}
		}
		return httpClient
	}
	// Compression would cost the nodes more than the calls do.
	uncompressed := connect.WithAcceptCompression("gzip", nil, nil)
	c.http2 = newHTTPClient(true)
	c.grpc = sheafv1connect.NewSheafServiceClient(c.http2, c.url, uncompressed, connect.WithGRPC())
	c.json = sheafv1connect.NewSheafServiceClient(newHTTPClient(false), c.url, uncompressed, connect.WithProtoJSON())
	return c
}

func (c *nodeClient) chooseProtocol(random *rand.Rand) sheafv1connect.SheafServiceClient {
	if random.Float64() < jsonShare {
		return c.json
	}
	return c.grpc
}

// newCall returns the context and the record of one call on the route.
func (r route) newCall(ctx context.Context, kind history.Kind) (context.Context, connect.CallInfo, *history.Record) {
	ctx, call := connect.NewClientContext(ctx)
	if r.neverForward {
		call.RequestHeader().Set(sheafv1.ForwardHeader, sheafv1.ForwardNever)
	}
	return ctx, call, &history.Record{Kind: kind, Node: r.name, NeverForward: r.neverForward, Start: r.history.Now()}
}

// recordCall makes one unary call and appends it to the history. The call outlives the cancellation of ctx,
// which would otherwise leave a write with an unknown outcome at the end of every run.
func recordCall[Request, Response proto.Message](ctx context.Context, r route, kind history.Kind,
	method func(context.Context, Request) (Response, error), request Request,
) (Response, *history.Failure) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
	defer cancel()
	ctx, call, record := r.newCall(ctx, kind)
	response, err := method(ctx, request)
	if record.Request, record.Failure = request, describeError(err); err == nil {
		record.Response = response
		r.noteOwner(record, call.ResponseHeader())
	} else if connectErr, ok := errors.AsType[*connect.Error](err); ok {
		r.noteOwner(record, connectErr.Meta())
	}
	r.history.Append(record)
	return response, record.Failure
}

func (r route) write(ctx context.Context, random *rand.Rand, request *sheafv1.WriteRequest) *history.Failure {
	response, failure := recordCall(ctx, r, history.KindWrite, r.chooseProtocol(random).Write, request)
	r.tile.noteSession(response.GetSession())
	return failure
}

func (r route) readOverlap(ctx context.Context, random *rand.Rand, request *sheafv1.ReadOverlapRequest) (*sheafv1.ReadOverlapResponse, *history.Failure) {
	return recordCall(ctx, r, history.KindReadOverlap, r.chooseProtocol(random).ReadOverlap, request)
}

// readTile reads every page, and returns their cells.
func (r route) readTile(ctx context.Context, random *rand.Rand, request *sheafv1.ReadTileRequest) ([]*sheafv1.Cell, *history.Failure) {
	var cells []*sheafv1.Cell
	for {
		response, failure := recordCall(ctx, r, history.KindReadTile, r.chooseProtocol(random).ReadTile, request)
		cells = append(cells, response.GetCells()...)
		if request.PageToken = response.GetNextPageToken(); request.PageToken == "" {
			return cells, failure
		}
	}
}

func describeError(err error) *history.Failure {
	if err == nil {
		return nil
	}
	failure := &history.Failure{Code: connect.CodeOf(err), Message: err.Error(), FromNode: connect.IsWireError(err)}
	if connectErr, ok := errors.AsType[*connect.Error](err); ok {
		failure.Refused = connectErr.Meta().Get(sheafv1.OutcomeHeader) == sheafv1.OutcomeRefused
		failure.NotOwner = connectErr.Meta().Get(sheafv1.NotOwnerHeader) == "true"
	}
	// net/http repeats a POST on a new connection only if the server cannot have processed it.
	if networkErr, ok := errors.AsType[*net.OpError](err); ok && networkErr.Op == "dial" {
		failure.Refused = true
	}
	return failure
}
