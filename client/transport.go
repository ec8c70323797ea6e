package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
)

// maxIdleHTTP1ConnectionCount is the number of concurrent calls through a proxy that need no new connection.
const maxIdleHTTP1ConnectionCount = 64

// transport opens connections to nodes and authenticates requests.
type transport struct {
	pool      *http.Transport
	dialGates dialGates
	// http1Pool serves the addresses in http1Addresses: proxies without TLS that do not accept HTTP/2.
	http1Pool      *http.Transport
	http1Addresses sync.Map
	// upgrader speaks HTTP/1.1, for connections that then switch to another protocol.
	upgrader        *http.Transport
	refusedUpgrades refusedDials
	scheme          string
	// credentials is nil for a cluster without them.
	credentials *credentialSource
	// clusterID holds the value of ClusterIDHeader. Without Config.ClusterID, it is nil until the first topology.
	clusterID atomic.Pointer[string]
	// clusterOrigin holds the first value of ClusterOriginHeader in a response, or nil.
	clusterOrigin atomic.Pointer[string]
	callOptions   []connect.ClientOption
	codec         connect.Codec
	services      sync.Map // endpoint to sheafv1connect.SheafServiceClient
}

func newTransport(config Config) (*transport, error) {
	control := func(_, _ string, connection syscall.RawConn) error {
		return setUserTimeout(connection, config.ResponseTimeout)
	}
	t := &transport{
		scheme:      "http",
		callOptions: config.CallOptions,
		codec:       cmp.Or[connect.Codec](config.Codec, responseCodec{}),
		pool: &http.Transport{
			DialContext:         (&net.Dialer{Timeout: config.ResponseTimeout}).DialContext,
			DisableCompression:  true,
			MaxIdleConnsPerHost: maxIdleHTTP1ConnectionCount,
			// A connection that served one topology request or probe would otherwise be pinged for ever.
			IdleConnTimeout: connectionIdleTimeout,
			Protocols:       new(http.Protocols),
			// Without pings, a connection to a machine that lost power would stay in the pool.
			HTTP2: &http.HTTP2Config{SendPingTimeout: config.ResponseTimeout, PingTimeout: config.ResponseTimeout},
		},
	}
	t.upgrader = &http.Transport{
		// The probes find a machine that lost power while the connection was idle.
		DialContext: delayAcknowledgements((&net.Dialer{Timeout: config.ResponseTimeout, Control: control, KeepAliveConfig: net.KeepAliveConfig{
			Enable: true, Idle: config.ResponseTimeout, Interval: time.Second, Count: 3,
		}}).DialContext),
		ResponseHeaderTimeout: config.ResponseTimeout,
		DisableKeepAlives:     true,
	}
	if config.DialContext != nil {
		t.pool.DialContext, t.upgrader.DialContext = config.DialContext, config.DialContext
	}
	t.upgrader.DialContext = reportAcceptance(t.upgrader.DialContext)
	if config.ClusterID != "" {
		t.clusterID.Store(new(url.PathEscape(config.ClusterID)))
	}
	t.http1Pool = &http.Transport{DialContext: t.pool.DialContext, DisableCompression: true, MaxIdleConnsPerHost: maxIdleHTTP1ConnectionCount}
	if config.CredentialsDirectory == "" && config.GetToken == nil {
		t.pool.Protocols.SetUnencryptedHTTP2(true)
		return t, nil
	}
	source, err := newCredentialSource(config)
	if err != nil {
		return nil, err
	}
	t.pool.DialTLSContext = source.newTLSDialer(t.pool.DialContext, "h2", "http/1.1")
	t.upgrader.DialTLSContext = source.newTLSDialer(t.upgrader.DialContext)
	t.pool.Protocols.SetHTTP2(true)
	t.pool.Protocols.SetHTTP1(true)
	t.scheme, t.credentials = "https", source
	return t, nil
}

// endpointClient sends requests with the headers of one endpoint.
type endpointClient struct {
	transport   *transport
	destination endpoint
}

// Do implements connect.HTTPClient.
func (c endpointClient) Do(request *http.Request) (*http.Response, error) {
	c.transport.addHeaders(request, c.destination)
	response, err := c.transport.checkResponse(c.transport.credentials.send(request, c.transport.roundTrip))
	if err == nil {
		response.Body = progressBody{response.Body, request.Context()}
	}
	return response, err
}

// checkCluster returns an error if encodedID, a percent-encoded cluster_id, is that of another cluster than the client's.
func (t *transport) checkCluster(encodedID string) error {
	if expected := t.clusterID.Load(); expected != nil && encodedID != "" && encodedID != *expected {
		return fmt.Errorf("the node belongs to cluster %q, expected %q", encodedID, *expected)
	}
	return nil
}

// checkHeaders returns an error if a response is from another cluster than the client's, whose origin it learns.
func (t *transport) checkHeaders(header http.Header) error {
	origin := header.Get(sheafv1.ClusterOriginHeader)
	if err := t.checkCluster(header.Get(sheafv1.ClusterIDHeader)); err != nil || origin == "" {
		return err
	}
	t.clusterOrigin.CompareAndSwap(nil, &origin)
	if expected := *t.clusterOrigin.Load(); origin != expected {
		return fmt.Errorf("the node belongs to a cluster of origin %q, expected %q; a cluster that was created again needs a new client", origin, expected)
	}
	return nil
}

// checkResponse makes a node of another cluster count as unreachable.
func (t *transport) checkResponse(response *http.Response, err error) (*http.Response, error) {
	if err != nil {
		return nil, err
	}
	if err := t.checkHeaders(response.Header); err != nil {
		_ = response.Body.Close()
		return nil, err
	}
	return response, nil
}

func (t *transport) roundTrip(request *http.Request) (*http.Response, error) {
	if t.scheme == "https" { // TLS negotiates the protocol.
		return t.dialGates.roundTrip(t.pool, request)
	}
	if request.GetBody == nil { // It is a bidirectional stream.
		return t.pool.RoundTrip(request)
	}
	_, isHTTP1 := t.http1Addresses.Load(request.URL.Host)
	first, second := t.pool, t.http1Pool
	if isHTTP1 {
		first, second = second, first
	}
	startTime := time.Now()
	response, err := first.RoundTrip(request)
	// A proxy rejects HTTP/2 at once. A later failure may be a frozen node's, which HTTP/1 has no ping to detect.
	isLate := time.Since(startTime) >= t.pool.HTTP2.PingTimeout
	isWrite := strings.HasPrefix(request.URL.Path, sheafv1connect.SheafServiceWriteProcedure)
	if isHTTP1 && err == nil && response.StatusCode == http.StatusHTTPVersionNotSupported {
		// A node of a release without failover takes a WriteStream only over HTTP/2.
		t.http1Addresses.Delete(request.URL.Host)
		_ = response.Body.Close()
	} else if isHTTP1 || err == nil || isWrite || isLate || isDialError(err) || request.Context().Err() != nil {
		return response, err
	}
	request = request.Clone(request.Context())
	if request.Body, err = request.GetBody(); err != nil {
		return nil, err
	}
	if response, err = second.RoundTrip(request); err == nil && !isHTTP1 {
		t.http1Addresses.Store(request.URL.Host, true)
	}
	return response, err
}

func isDialError(err error) bool {
	failure, isNetworkError := errors.AsType[*net.OpError](err)
	return isNetworkError && failure.Op == "dial"
}

func (t *transport) closeIdleConnections() {
	t.pool.CloseIdleConnections()
	t.http1Pool.CloseIdleConnections()
}

type replicaReadKey struct{}

// withReplicaRead makes a gateway answer the reads with the returned context from its own replica.
func withReplicaRead(ctx context.Context) context.Context {
	return context.WithValue(ctx, replicaReadKey{}, true)
}

func (t *transport) addHeaders(request *http.Request, destination endpoint) {
	if !destination.isGateway {
		request.Header.Set(sheafv1.ForwardHeader, sheafv1.ForwardNever)
	} else if request.Context().Value(replicaReadKey{}) != nil {
		request.Header.Set(sheafv1.ForwardHeader, sheafv1.ForwardReplica)
	}
	if clusterID := t.clusterID.Load(); clusterID != nil {
		request.Header.Set(sheafv1.ClusterIDHeader, *clusterID)
	}
	if origin := t.clusterOrigin.Load(); origin != nil {
		request.Header.Set(sheafv1.ClusterOriginHeader, *origin)
	}
}

func (t *transport) formatBaseURL(address string) string {
	return (&url.URL{Scheme: t.scheme, Host: address}).String() // escapes an IPv6 zone
}

// errUpgradeDeclined means that the address accepts only ordinary calls, as most proxies do.
var errUpgradeDeclined = errors.New("the node declined the upgrade")

// upgradedSocket is a connection that speaks multiplex.Protocol. token is the one that the node has accepted.
type upgradedSocket struct {
	io.ReadWriteCloser
	token          string
	reportsUploads bool
	// acceptsCompression permits frames of multiplex.KindCompressed.
	acceptsCompression bool
	// acceptsDeltas permits multiplex.DeltaFlag.
	acceptsDeltas bool
}

// upgrade opens a connection and switches it to multiplex.Protocol. ctx applies only until upgrade returns.
func (t *transport) upgrade(ctx context.Context, destination endpoint) (socket upgradedSocket, _ error) {
	if destination.isGateway {
		return socket, errUpgradeDeclined // A node forwards nothing from an upgraded connection.
	}
	if err := t.refusedUpgrades.findRefusal(destination.address); err != nil {
		return socket, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, t.formatBaseURL(destination.address)+multiplex.Path, nil)
	if err != nil {
		return socket, err
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", multiplex.Protocol)
	request.Header.Set(multiplex.UploadProgressHeader, "true")
	t.addHeaders(request, destination)
	response, err := t.checkResponse(t.credentials.send(request, t.upgrader.RoundTrip))
	t.refusedUpgrades.recordResult(destination.address, err)
	// A proxy that accepts only HTTP/2 answers with a frame, which net/http reports without a type.
	if err != nil && strings.Contains(err.Error(), "malformed HTTP") {
		return socket, errUpgradeDeclined
	} else if err != nil {
		return socket, err
	}
	if connection, isUpgraded := response.Body.(io.ReadWriteCloser); isUpgraded {
		token := strings.TrimPrefix(response.Request.Header.Get("Authorization"), "Bearer ")
		hasHeader := func(name string) bool { return response.Header.Get(name) != "" }
		return upgradedSocket{
			ReadWriteCloser: connection, token: token, reportsUploads: hasHeader(multiplex.UploadProgressHeader),
			acceptsCompression: hasHeader(multiplex.CompressedWritesHeader), acceptsDeltas: hasHeader(multiplex.DeltasHeader),
		}, nil
	}
	defer response.Body.Close()
	t.http1Addresses.Store(destination.address, true)
	return socket, cmp.Or(decodeRefusal(response), errUpgradeDeclined)
}

func (t *transport) getService(destination endpoint) sheafv1connect.SheafServiceClient {
	service, isCached := t.services.Load(destination)
	if !isCached {
		// Compression costs a node more CPU than the read itself.
		service, _ = t.services.LoadOrStore(destination, sheafv1connect.NewSheafServiceClient(
			endpointClient{t, destination}, t.formatBaseURL(destination.address), connect.WithAcceptCompression("gzip", nil, nil),
			connect.WithCodec(t.codec), connect.WithInterceptors(renewalInterceptor{t.credentials}), connect.WithClientOptions(t.callOptions...)))
	}
	return service.(sheafv1connect.SheafServiceClient)
}
