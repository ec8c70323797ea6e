// Package client is the Go client of Sheafstore. It follows each tile's owner through failovers,
// pipelines writes, retries them without applying one twice, and keeps watches connected.
//
//	store, err := client.Connect(ctx, client.Config{Seeds: []string{"127.0.0.1:8000"}})
//	if err != nil {
//		return err
//	}
//	defer store.Close()
//	_, err = store.Write(ctx, "west", client.Put("west-tunnel", "position", "train-7", client.Integer(2000)))
package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/platform/bootclock"
)

const (
	// defaultRetryTimeout outlasts the restart of a node.
	defaultRetryTimeout = 10 * time.Second
	// defaultResponseTimeout exceeds the 2 s within which a running node answers every write.
	defaultResponseTimeout = 3 * time.Second
	// defaultMaxQueuedWrites holds the busiest tile's 5,000 requests/s for the default RetryTimeout.
	defaultMaxQueuedWrites = 1 << 16
	// redirectTimeout is how long a call with DisableRetries looks for the tile's owner. It is within the
	// 100 ms in which a tile without backups refuses a write.
	redirectTimeout = 80 * time.Millisecond
	// producerPrefixLength base32 characters hold 70 random bits, so two clients never share a prefix.
	producerPrefixLength = 14
)

// Config holds the settings of a Client. It needs Seeds or Routes; the rest is optional.
type Config struct {
	// Seeds lists the client addresses (host:port) of nodes to ask for the topology.
	Seeds []string
	// Routes maps tiles to the client addresses of their nodes, or to proxies. With it, Connect contacts no node.
	Routes map[string]string
	// ClusterID is the expected cluster_id. Without it, the client takes that of the seeds; see Connect.
	ClusterID string
	// CredentialsDirectory is the output of 'sheaf credentials create', or a copy of its client files.
	// The client follows changes of those files. Without it and GetToken, the client uses no TLS and no token.
	CredentialsDirectory string
	// GetToken, unless nil, replaces the directory's token files. The client calls it once a second, so it should
	// cache, and after a node has refused the token. Without CredentialsDirectory, the system's authorities apply.
	GetToken func(context.Context) (string, error)
	// DisableRetries makes every call a single attempt at the tile's owner. It is off
	// because a write whose connection fails then stays of unknown outcome. Turn it on to observe every
	// failure (journal/decisions/client-writes.md).
	DisableRetries bool
	// RetryTimeout is the time after which a call starts no further attempt. Default 10 s.
	RetryTimeout time.Duration
	// ResponseTimeout is how long a node may stay silent, beyond a request's own timeout, before the attempt fails.
	// A write also gets 0.5 s for its upload, or through a proxy the time that it takes at 150 kB/s. Default 3 s.
	ResponseTimeout time.Duration
	// MaxQueuedWrites limits the unfinished write requests of one tile. Further ones are refused with
	// resource_exhausted. Default 65,536.
	MaxQueuedWrites int
	// CallOptions, such as interceptors, apply to every call except writes. With any option, each read
	// and watch is a Connect call of its own, which costs more than one on a multiplexed connection.
	CallOptions []connect.ClientOption
	// Codec replaces the binary protobuf codec of every call except writes, for example to skip fields.
	// Its Unmarshal must not retain the input.
	Codec connect.Codec
	// DialContext, unless nil, opens the connections in place of a net.Dialer. The client then sets no socket option, so
	// the function must itself time out, and detect an idle connection to a dead machine.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
}

// Client is a connection to a cluster. Any goroutine may call its methods. It connects to a node
// when it first needs it. Keep one for the life of the process.
type Client struct {
	config Config
	// ctx ends when the client is closed.
	ctx            context.Context
	cancel         context.CancelCauseFunc
	transport      *transport
	router         *router
	producerPrefix string
	// maxMemberBytes is the size of the largest request that is merged with others.
	maxMemberBytes int
	// clock measures the age of events.
	clock *bootclock.Clock

	tileWriters sync.Map // tile name or claimWriterKey to *tileWriter
	// callPool lets each multiplexedCall reuse the buffers of an earlier one.
	callPool  sync.Pool
	readBases readBases

	readsMutex sync.Mutex
	reads      map[readKey]*readGroup

	connectionsMutex sync.Mutex
	connections      map[endpoint]*connection
}

// Connect returns a client. Unless config.Routes is set, it fetches the routes from a seed, and
// fails if none answers. Without credentials, it joins the cluster of most seeds, and fails if they differ and have no majority.
func Connect(ctx context.Context, config Config) (*Client, error) {
	if len(config.Seeds) == 0 && len(config.Routes) == 0 {
		return nil, errors.New("config has neither Seeds nor Routes")
	}
	if config.RetryTimeout < 0 || config.ResponseTimeout < 0 || config.MaxQueuedWrites < 0 {
		return nil, fmt.Errorf("RetryTimeout is %v, ResponseTimeout is %v and MaxQueuedWrites is %d, expected none to be negative",
			config.RetryTimeout, config.ResponseTimeout, config.MaxQueuedWrites)
	}
	config.RetryTimeout = cmp.Or(config.RetryTimeout, defaultRetryTimeout)
	config.ResponseTimeout = cmp.Or(config.ResponseTimeout, defaultResponseTimeout)
	config.MaxQueuedWrites = cmp.Or(config.MaxQueuedWrites, defaultMaxQueuedWrites)
	transport, err := newTransport(config)
	if err != nil {
		return nil, err
	}
	c := &Client{
		config:         config,
		transport:      transport,
		clock:          bootclock.New(bootclock.System{}),
		producerPrefix: drawProducerPrefix(),
		maxMemberBytes: defaultMaxMemberBytes,
		reads:          map[readKey]*readGroup{},
		connections:    map[endpoint]*connection{},
	}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	c.router = newRouter(c)
	if transport.credentials != nil {
		go c.followCredentials()
	}
	if len(config.Routes) == 0 {
		if err = c.chooseCluster(ctx); err == nil {
			err = c.router.refresh(ctx)
		}
		if err != nil {
			c.Close()
			return nil, err
		}
	}
	return c, nil
}

// Close ends all connections. Unfinished writes and watches fail with ErrClosed; Close does not wait
// for their callbacks.
func (c *Client) Close() {
	c.cancel(ErrClosed)
	c.transport.closeIdleConnections()
}

// Service returns the generated API of the node at address, over this client's connections and
// credentials, without routing or retries. The node forwards calls for other nodes' tiles.
func (c *Client) Service(address string) sheafv1connect.SheafServiceClient {
	return c.transport.getService(endpoint{address, true})
}

func drawProducerPrefix() string { return rand.Text()[:producerPrefixLength] }
