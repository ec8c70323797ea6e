package survey

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"time"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// idleConnectionTimeout keeps connections while someone polls, and frees them afterwards.
	idleConnectionTimeout = 30 * time.Second
	// connectTimeout ends a TLS handshake, which outlives the call that started it. It is short
	// so that the kernel's backoff does not hide a healed network. pingTimeout does the same for an
	// established connection that has been silent for as long.
	connectTimeout = 2 * time.Second
	pingTimeout    = 2 * time.Second
	// maxReportBytes admits a million overlaps.
	maxReportBytes = 128 << 20
)

// peerClient holds the connection to one node.
type peerClient struct {
	sheafv1connect.SurveyServiceClient
	transport *http.Transport
}

// newPeerClient returns a client of the node at address, which speaks cleartext if tlsConfig is nil.
func newPeerClient(address string, dial DialFunction, tlsConfig *tls.Config) *peerClient {
	transport := &http.Transport{
		DialContext:         dial.dialHedged,
		TLSClientConfig:     tlsConfig,
		TLSHandshakeTimeout: connectTimeout,
		IdleConnTimeout:     idleConnectionTimeout,
		Protocols:           new(http.Protocols),
		HTTP2:               &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout},
	}
	baseURL := url.URL{Scheme: "https", Host: address} // String escapes an IPv6 zone
	if tlsConfig == nil {
		baseURL.Scheme = "http"
	}
	transport.Protocols.SetHTTP2(tlsConfig != nil)
	transport.Protocols.SetUnencryptedHTTP2(tlsConfig == nil)
	client := &peerClient{transport: transport}
	client.SurveyServiceClient = sheafv1connect.NewSurveyServiceClient(client, baseURL.String(),
		connect.WithReadMaxBytes(maxReportBytes), connect.WithAcceptCompression("gzip", nil, nil))
	return client
}

// Do implements connect.HTTPClient. It follows no redirect, so the caller's token goes nowhere else.
func (c *peerClient) Do(request *http.Request) (*http.Response, error) {
	response, err := c.transport.RoundTrip(request)
	if err == nil {
		response.Body = &progressReader{response.Body, request.Context().Value(progressKey{}).(func())}
	}
	return response, err
}

type progressKey struct{}

// withProgress makes a call run onProgress whenever bytes of its response arrive, and when the peer has
// completed a TLS handshake for it. A TCP handshake proves nothing: the kernel answers for a paused process.
func withProgress(ctx context.Context, onProgress func()) context.Context {
	trace := &httptrace.ClientTrace{TLSHandshakeDone: func(_ tls.ConnectionState, err error) {
		if err == nil {
			onProgress()
		}
	}}
	return context.WithValue(httptrace.WithClientTrace(ctx, trace), progressKey{}, onProgress)
}

type progressReader struct {
	io.ReadCloser
	onProgress func()
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	size, err := r.ReadCloser.Read(buffer)
	if size > 0 {
		r.onProgress()
	}
	return size, err
}

func (s *Surveyor) getClient(peer *topology.Peer) *peerClient {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.clients[peer] == nil {
		s.clients[peer] = newPeerClient(peer.ClientAddress, s.dial, s.tlsConfig.Clone())
	}
	return s.clients[peer]
}

// CloseIdleConnections closes the connections to other nodes that no wave is using.
func (s *Surveyor) CloseIdleConnections() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, client := range s.clients {
		client.transport.CloseIdleConnections()
	}
}
