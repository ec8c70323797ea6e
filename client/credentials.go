package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/permission"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/model/access"
	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
)

// credentialsCheckInterval is how often the client reads its files or calls Config.GetToken.
const credentialsCheckInterval = time.Second

// credentialSource holds the client's authorities and tokens, and follows their changes. If a node ends a connection or a stream
// whose token it no longer accepts, the client treats that as any lost connection.
type credentialSource struct {
	directory string
	getToken  func(context.Context) (string, error)
	timeout   time.Duration
	// isBeforeRoles is set while the latest topology is from a cluster whose nodes may not know admin.token.
	isBeforeRoles atomic.Bool

	current atomic.Pointer[loadedCredentials]
	// mutex admits one load at a time.
	mutex sync.Mutex
	// loadCount counts the loads that have begun.
	loadCount atomic.Uint64
}

// loadedCredentials is immutable.
type loadedCredentials struct {
	*credentials.Client
	// previous is the last that had other tokens, or nil. A node that lacks the new token's hash still accepts those.
	previous *credentials.Client
}

func newCredentialSource(config Config) (*credentialSource, error) {
	s := &credentialSource{directory: config.CredentialsDirectory, getToken: config.GetToken, timeout: config.ResponseTimeout}
	loaded, err := s.load()
	s.current.Store(&loadedCredentials{Client: loaded})
	return s, err
}

func (s *credentialSource) load() (*credentials.Client, error) {
	if s.getToken == nil {
		return credentials.LoadClient(s.directory)
	}
	loaded, err := credentials.LoadAuthorities(s.directory)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), s.timeout)
	defer cancel()
	loaded.Token, err = s.getToken(ctx)
	if err != nil {
		return nil, fmt.Errorf("Config.GetToken: %w", err)
	}
	loaded.AdminToken = loaded.Token
	return loaded, nil
}

// renew returns credentials from after its call, unless they cannot be loaded. Concurrent callers share one load.
func (s *credentialSource) renew() *loadedCredentials {
	loadCount := s.loadCount.Load()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.loadCount.Load() == loadCount {
		s.reload()
	}
	return s.current.Load()
}

// reload keeps the present credentials after a failure, as in the middle of a copy. It needs the mutex.
func (s *credentialSource) reload() {
	s.loadCount.Add(1)
	next := *s.current.Load()
	if loaded, err := s.load(); err == nil {
		if loaded.Token != next.Token || loaded.AdminToken != next.AdminToken {
			next.previous = next.Client
		}
		next.Client = loaded
	}
	s.current.Store(&next)
}

// selectToken uses admin.token only for the calls that need it.
func (s *credentialSource) selectToken(loaded *credentials.Client, path string) string {
	if permission.Routes[path] == permission.Admin && !s.isBeforeRoles.Load() {
		return loaded.AdminToken
	}
	return loaded.Token
}

// send authenticates request. If a node refuses the token, it repeats the request, which has had no effect, with a renewed token
// and, if mayFallBack, with the previous one. A nil source sends no token.
func (s *credentialSource) send(request *http.Request, roundTrip func(*http.Request) (*http.Response, error)) (*http.Response, error) {
	if s == nil {
		return roundTrip(request)
	}
	path := request.URL.Path
	firstToken := s.selectToken(s.current.Load().Client, path)
	request.Header.Set("Authorization", "Bearer "+firstToken)
	response, err := roundTrip(request)
	if err == nil && isTokenRefused(response) && (request.Body == nil || request.GetBody != nil) {
		renewed := s.renew()
		tokens := []string{s.selectToken(renewed.Client, path)}
		if renewed.previous != nil && mayFallBack(tokens[0], s.selectToken(renewed.previous, path)) {
			tokens = append(tokens, s.selectToken(renewed.previous, path))
		}
		for _, token := range tokens {
			if err == nil && isTokenRefused(response) && token != firstToken {
				_ = response.Body.Close()
				response, err = repeatRequest(request, token, roundTrip)
			}
		}
	}
	if err == nil && response.StatusCode == http.StatusOK && path == sheafv1connect.SheafServiceGetTopologyProcedure {
		s.isBeforeRoles.Store(response.Header.Get(sheafv1.AdminRoleHeader) == "")
	}
	return response, err
}

// mayFallBack reports that previous may stand in for a token that a node has refused, because the node may lack that token's hash file.
// A named token has no such file: a node that does not know it yet answers unavailable, so its refusal is final.
func mayFallBack(token, previous string) bool {
	_, isNamed := access.ParseBearer(token)
	_, wasNamed := access.ParseBearer(previous)
	return !isNamed && !wasNamed
}

// isTokenRefused also recognizes the refusal of a stream, whose status is 200.
func isTokenRefused(response *http.Response) bool {
	return response.Header.Get("WWW-Authenticate") != ""
}

func repeatRequest(request *http.Request, token string, roundTrip func(*http.Request) (*http.Response, error)) (_ *http.Response, err error) {
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", "Bearer "+token)
	if request.GetBody != nil {
		request.Body, err = request.GetBody()
	}
	if err != nil {
		return nil, err
	}
	return roundTrip(request)
}

// convertLateRefusal takes the error with which a node has ended a call that it had accepted. If that refuses the token, and the
// client has had another, it returns a transient error. The next attempt then finds the right token, or is refused at once.
func (s *credentialSource) convertLateRefusal(err error) error {
	if s == nil || err == nil || connect.CodeOf(err) != connect.CodeUnauthenticated || s.renew().previous == nil {
		return err
	}
	return newCodedError(connect.CodeUnavailable, "the call's token has been replaced: %v", err)
}

// renewalInterceptor applies convertLateRefusal to the streams.
type renewalInterceptor struct{ source *credentialSource }

func (renewalInterceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc { return next }

func (renewalInterceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return next
}

func (i renewalInterceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return func(ctx context.Context, spec connect.Spec) connect.StreamingClientConn {
		return renewingConnection{next(ctx, spec), i.source}
	}
}

type renewingConnection struct {
	connect.StreamingClientConn
	source *credentialSource
}

func (c renewingConnection) Receive(message any) error {
	err := c.StreamingClientConn.Receive(message)
	if err == nil || c.ResponseHeader().Get("WWW-Authenticate") != "" {
		return err
	}
	return c.source.convertLateRefusal(err)
}

type dialFunction = func(ctx context.Context, network, address string) (net.Conn, error)

// newTLSDialer accepts any node of the cluster at any address, because routes may be stale; a node refuses the tiles that it does
// not own. It also accepts a proxy with a certificate for the address's host.
func (s *credentialSource) newTLSDialer(dial dialFunction, protocols ...string) dialFunction {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		host, _, _ := net.SplitHostPort(address) // dial has parsed it.
		config := s.current.Load().NewHostTLSConfig(host)
		verify := config.VerifyConnection
		config.NextProtos, config.VerifyConnection = protocols, func(state tls.ConnectionState) error {
			if verify(state) == nil {
				return nil
			}
			return s.renew().NewHostTLSConfig(host).VerifyConnection(state)
		}
		secured := tls.Client(connection, config)
		ctx, cancel := context.WithTimeout(ctx, s.timeout)
		defer cancel()
		if err := secured.HandshakeContext(ctx); err != nil {
			_ = connection.Close()
			return nil, fmt.Errorf("TLS handshake: %v", err) //nolint:errorlint // Its deadline is not that of the call.
		}
		return secured, nil
	}
}
