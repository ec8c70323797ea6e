package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
)

// transport opens HTTP/2 connections to nodes and authenticates requests.
type transport struct {
	pool *http.Transport
	// upgrader speaks HTTP/1.1, for connections that then switch to another protocol.
	upgrader *http.Transport
	scheme   string
	// authorization is the value of the Authorization header, or "".
	authorization string
	callOptions   []connect.ClientOption
	codec         connect.Codec
	services      sync.Map // address to sheafv1connect.SheafServiceClient
}

func newTransport(config Config) (*transport, error) {
	t := &transport{
		scheme:      "http",
		callOptions: config.CallOptions,
		codec:       cmp.Or[connect.Codec](config.Codec, responseCodec{}),
		pool: &http.Transport{
			DialContext:         (&net.Dialer{Timeout: config.ResponseTimeout}).DialContext,
			TLSHandshakeTimeout: config.ResponseTimeout,
			DisableCompression:  true,
			Protocols:           new(http.Protocols),
			// Without pings, a connection to a machine that lost power would stay in the pool.
			HTTP2: &http.HTTP2Config{SendPingTimeout: config.ResponseTimeout, PingTimeout: config.ResponseTimeout},
		},
	}
	t.upgrader = &http.Transport{
		// The probes find a machine that lost power while the connection was idle.
		DialContext: (&net.Dialer{Timeout: config.ResponseTimeout, KeepAliveConfig: net.KeepAliveConfig{
			Enable: true, Idle: config.ResponseTimeout, Interval: time.Second, Count: 3,
		}}).DialContext,
		TLSHandshakeTimeout:   config.ResponseTimeout,
		ResponseHeaderTimeout: config.ResponseTimeout,
		DisableKeepAlives:     true,
	}
	if config.CredentialsDirectory == "" {
		t.pool.Protocols.SetUnencryptedHTTP2(true)
		return t, nil
	}
	loaded, err := credentials.LoadClient(config.CredentialsDirectory)
	if err != nil {
		return nil, err
	}
	// Any node of the cluster is accepted at any address, because routes may be stale. A node refuses
	// the tiles that it does not own.
	t.pool.TLSClientConfig, t.upgrader.TLSClientConfig = loaded.NewTLSConfig(""), loaded.NewTLSConfig("")
	t.pool.Protocols.SetHTTP2(true)
	t.scheme, t.authorization = "https", "Bearer "+loaded.Token
	return t, nil
}

// Do implements connect.HTTPClient.
func (t *transport) Do(request *http.Request) (*http.Response, error) {
	t.authorize(request)
	return t.pool.RoundTrip(request)
}

func (t *transport) authorize(request *http.Request) {
	if t.authorization != "" {
		request.Header.Set("Authorization", t.authorization)
	}
}

func (t *transport) formatBaseURL(address string) string {
	return (&url.URL{Scheme: t.scheme, Host: address}).String() // escapes an IPv6 zone
}

// dial opens a connection outside the pool.
func (t *transport) dial(ctx context.Context, address string) (*http.ClientConn, error) {
	return t.pool.NewClientConn(ctx, t.scheme, address)
}

// errUpgradeDeclined means that the node answered an upgrade request with an ordinary response.
var errUpgradeDeclined = errors.New("the node declined the upgrade")

// upgrade opens a connection and switches it to protocol. ctx applies only until upgrade returns.
func (t *transport) upgrade(ctx context.Context, address, path, protocol string) (io.ReadWriteCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, t.formatBaseURL(address)+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", protocol)
	t.authorize(request)
	response, err := t.upgrader.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if connection, isUpgraded := response.Body.(io.ReadWriteCloser); isUpgraded {
		return connection, nil
	}
	return nil, errors.Join(errUpgradeDeclined, response.Body.Close())
}

func (t *transport) getService(address string) sheafv1connect.SheafServiceClient {
	service, isCached := t.services.Load(address)
	if !isCached {
		// Compression costs a node more CPU than the read itself.
		service, _ = t.services.LoadOrStore(address, sheafv1connect.NewSheafServiceClient(
			t, t.formatBaseURL(address), connect.WithAcceptCompression("gzip", nil, nil),
			connect.WithCodec(t.codec), connect.WithClientOptions(t.callOptions...)))
	}
	return service.(sheafv1connect.SheafServiceClient)
}
