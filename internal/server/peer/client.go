// Package peer carries the calls of one node to the client ports of the others, over one HTTP/2 connection each.
package peer

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/envelope"
)

const (
	// BaseURL is the URL for a Connect client on a Client. Each Call replaces its host.
	BaseURL = "http://peer"
	// JSONHeader tells the called node that its response will be converted to JSON, in which it must stay below 4 MiB too.
	JSONHeader = "Sheaf-For-Json"

	// idleConnectionTimeout keeps connections while someone polls, and frees them afterwards.
	idleConnectionTimeout = 30 * time.Second
	// handshakeTimeout ends a TLS handshake, which outlives the call that started it. pingTimeout ends an
	// established connection that has been silent for as long, and then for as long again.
	handshakeTimeout = 2 * time.Second
	pingTimeout      = 2 * time.Second
	// maxConnectionCount keeps the calls that wait for one silent node from dialing a connection each.
	maxConnectionCount = 2
	// DefaultWindowBytes bounds what is buffered of a response that is not being read.
	DefaultWindowBytes = 256 << 10
)

// WithoutCompression is the option of every Connect client on a Client. Nodes never compress a response.
var WithoutCompression = connect.WithAcceptCompression("gzip", nil, nil)

// Client is a connect.HTTPClient for requests whose context comes from Call.Attach.
type Client struct {
	// FileNodes holds the nodes of the topology file. It may be set before the first use.
	FileNodes topology.FileNodes
	// Finalization, unless nil, is the node's latch. It may be set then too.
	Finalization *version.Latch
	// Attest, unless nil, returns the proof that a node has made a statement. It may be set then too.
	Attest func(statement string) (proof string)
	// Paths is shared with the client's partitions.
	Paths *Paths

	dial         DialFunction
	tlsConfig    *tls.Config
	scheme       string
	transport    *http.Transport
	getTopology  func() *topology.Local
	addressIndex *atomic.Pointer[addressIndex]
	// handshakes is shared with the client's partitions.
	handshakes *handshakePacer
}

// NewClient returns a client that speaks cleartext if tlsConfig is nil.
func NewClient(dial DialFunction, tlsConfig *tls.Config, getTopology func() *topology.Local) *Client {
	client := &Client{dial: dial, tlsConfig: tlsConfig, scheme: "https", getTopology: getTopology, addressIndex: new(atomic.Pointer[addressIndex])}
	client.Paths = &Paths{byNode: map[topology.NodeID]*pathState{}}
	client.handshakes = &handshakePacer{nextTimes: map[string]time.Time{}}
	client.transport = &http.Transport{
		DialContext:        client.dialNode,
		DialTLSContext:     client.dialNode,
		IdleConnTimeout:    idleConnectionTimeout,
		MaxConnsPerHost:    maxConnectionCount,
		DisableCompression: true,
		Protocols:          new(http.Protocols),
		HTTP2:              &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout, MaxReceiveBufferPerStream: DefaultWindowBytes},
	}
	if tlsConfig == nil {
		client.scheme = "http"
	}
	client.transport.Protocols.SetHTTP2(tlsConfig != nil)
	client.transport.Protocols.SetUnencryptedHTTP2(tlsConfig == nil)
	return client
}

// NewPartition returns a client with connections of its own, and a window of windowBytes for each call. Its calls cannot use up
// the flow control window of c's connections.
func (c *Client) NewPartition(windowBytes int) *Client {
	partition := *c
	partition.transport = c.transport.Clone()
	partition.transport.HTTP2.MaxReceiveBufferPerStream = windowBytes
	return &partition
}

// CloseIdleConnections closes the connections that no call is using.
func (c *Client) CloseIdleConnections() { c.transport.CloseIdleConnections() }

// Call is one request to another node.
type Call struct {
	Address string
	// Node is the name of the node that must answer, by default the one that has Address in the topology.
	Node string
	// Authorization is the header of this node's own caller. Nodes hold no token, so a call grants nothing.
	Authorization string
	// ForwardMode is the value of sheafv1.ForwardHeader, by default sheafv1.ForwardNever. Calls therefore cannot loop.
	ForwardMode string
	// IsAttested adds the proof that a node makes the call.
	IsAttested bool
	// IsForJSON sets JSONHeader.
	IsForJSON bool
	// OnBytes, unless nil, runs when bytes of the response arrive, and its error ends the call.
	OnBytes func(byteCount int) error
	// OnHandshake, unless nil, runs after a TLS handshake. A TCP handshake proves nothing: the kernel answers for a paused process.
	OnHandshake func()

	hasConnection atomic.Bool
	// connection is the latest that the transport has given the call, or nil.
	connection atomic.Pointer[net.Conn]
	readCount  atomic.Uint64
	// body is nil until the response's headers have arrived.
	body *responseBody
}

type callKey struct{}

// Attach returns the context for the call's request.
func (c *Call) Attach(ctx context.Context) context.Context {
	trace := &httptrace.ClientTrace{
		// The transport asks for another connection only if the previous one has not processed the request.
		GetConn: func(string) { c.hasConnection.Store(false) },
		GotConn: func(info httptrace.GotConnInfo) {
			c.hasConnection.Store(true)
			c.connection.Store(&info.Conn)
		},
		TLSHandshakeDone: func(_ tls.ConnectionState, err error) {
			if err == nil && c.OnHandshake != nil {
				c.OnHandshake()
			}
		},
	}
	return context.WithValue(httptrace.WithClientTrace(ctx, trace), callKey{}, c)
}

// MayHaveArrived is false while the other node has certainly not seen the request.
func (c *Call) MayHaveArrived() bool { return c.hasConnection.Load() }

// ReadCount returns a number that rises while the response's body arrives.
func (c *Call) ReadCount() uint64 { return c.readCount.Load() }

// Do implements connect.HTTPClient. It follows no redirect, so the caller's token goes nowhere else.
func (c *Client) Do(request *http.Request) (*http.Response, error) {
	call := request.Context().Value(callKey{}).(*Call)
	request = request.Clone(request.Context())
	c.setHeaders(request.Header, call)
	response, err := c.send(request, call, true)
	if err == nil {
		call.body = &responseBody{response.Body, bufio.NewReaderSize(response.Body, envelope.PrefixBytes), call}
		response.Body = call.body
	}
	return response, err
}

func (c *Client) setHeaders(header http.Header, call *Call) {
	header.Set(sheafv1.ForwardHeader, cmp.Or(call.ForwardMode, sheafv1.ForwardNever))
	setCluster(header, GetCluster(c.getTopology()), c.Finalization)
	if call.IsForJSON {
		header.Set(JSONHeader, "true")
	}
	if call.Authorization != "" {
		header.Set("Authorization", call.Authorization)
	}
	if c.Attest != nil && call.IsAttested {
		header.Set(proofHeader, c.Attest(getAttestedStatement(header)))
	}
}

// PeekMessageSize waits for the next message of a stream whose headers have been awaited before the call's context ended.
// It returns 0 after a failure.
func (c *Call) PeekMessageSize() int {
	if c.body != nil {
		if prefix, err := c.body.reader.Peek(envelope.PrefixBytes); err == nil {
			_, length := envelope.ParsePrefix(prefix)
			return int(length)
		}
	}
	return 0
}

type responseBody struct {
	io.Closer
	reader *bufio.Reader
	call   *Call
}

func (b *responseBody) Read(buffer []byte) (int, error) {
	size, err := b.reader.Read(buffer)
	if b.call.readCount.Add(1); size > 0 && b.call.OnBytes != nil {
		err = cmp.Or(b.call.OnBytes(size), err)
	}
	return size, err
}
