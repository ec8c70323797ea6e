package peer

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

const (
	// lookupPriorityDelay is how long a dial prefers a lookup in progress to the host's last addresses.
	lookupPriorityDelay = 50 * time.Millisecond
	// lookupTimeout lets the resolver try a second name server after the first has timed out.
	lookupTimeout = 15 * time.Second
	// maxHostAddressCount bounds the addresses that one dial tries.
	maxHostAddressCount = 4
	// Refresh looks up a new host in each newHostInterval, and a known one in each knownHostInterval. A pass over all hosts
	// takes at least minPassDuration.
	newHostInterval   = 50 * time.Millisecond
	knownHostInterval = time.Second
	minPassDuration   = 5 * time.Second
)

// Resolver dials host names, and keeps their last addresses, so that a DNS outage cuts no connection between nodes. TLS verifies
// which node answers there. Any goroutine may use it.
type Resolver struct {
	dial   DialFunction
	lookUp func(ctx context.Context, host string) ([]net.IPAddr, error)

	mutex sync.Mutex
	hosts map[string]*resolvedHost
}

type resolvedHost struct {
	// addresses is from the last lookup that succeeded, and err from the last one.
	addresses []net.IPAddr
	err       error
	// isDone is nil unless a lookup has been running since startedAt.
	isDone    chan struct{}
	startedAt time.Time
}

// NewResolver returns a resolver that passes dial only IP addresses. It starts no goroutine.
func NewResolver(dial DialFunction, lookUp func(context.Context, string) ([]net.IPAddr, error)) *Resolver {
	return &Resolver{dial: dial, lookUp: lookUp, hosts: map[string]*resolvedHost{}}
}

// Dial is a DialFunction.
func (r *Resolver) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, isName := splitHostName(address)
	if !isName {
		return r.dial(ctx, network, address)
	}
	addresses, err := r.resolve(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	dial := r.dial
	for _, alternative := range addresses[1:] {
		dial = dial.withAlternative(net.JoinHostPort(alternative.String(), port))
	}
	return dial(ctx, network, net.JoinHostPort(addresses[0].String(), port))
}

// AddSessionAddress takes the address of a peer session with node. If the node has one host name for both of its addresses, dials use
// that address until a lookup has succeeded.
func (r *Resolver) AddSessionAddress(node *topology.Peer, address netip.Addr) {
	host, _, isName := splitHostName(node.ClientAddress)
	if peerHost, _, _ := splitHostName(node.PeerAddress); !isName || host != peerHost {
		return
	}
	entry, _ := r.startLookup(host)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(entry.addresses) == 0 {
		entry.addresses = []net.IPAddr{{IP: address.AsSlice(), Zone: address.Zone()}}
	}
}

func splitHostName(address string) (host, port string, isName bool) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return "", "", false
	}
	_, err = netip.ParseAddr(host)
	return host, port, err != nil
}

// resolve returns at least one address, or an error.
func (r *Resolver) resolve(ctx context.Context, host string) ([]net.IPAddr, error) {
	entry, snapshot := r.startLookup(host)
	var fallback <-chan time.Time
	if len(snapshot.addresses) > 0 {
		fallback = time.After(lookupPriorityDelay - time.Since(snapshot.startedAt))
	}
	select {
	case <-snapshot.isDone:
	case <-fallback:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(entry.addresses) == 0 {
		return nil, entry.err
	}
	return entry.addresses, nil
}

// startLookup starts one unless it is running, and also returns a copy of the host's entry.
func (r *Resolver) startLookup(host string) (entry *resolvedHost, snapshot resolvedHost) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	entry = r.hosts[host]
	if entry == nil {
		entry = new(resolvedHost)
		r.hosts[host] = entry
	}
	if entry.isDone == nil {
		entry.isDone, entry.startedAt = make(chan struct{}), time.Now()
		go r.runLookup(host, entry)
	}
	return entry, *entry
}

func (r *Resolver) runLookup(host string, entry *resolvedHost) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	addresses, err := r.lookUp(ctx, host)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil && len(addresses) == 0 {
		err = &net.DNSError{Err: "no address", Name: host}
	}
	if err == nil {
		entry.addresses = addresses[:min(len(addresses), maxHostAddressCount)]
	}
	close(entry.isDone)
	entry.isDone, entry.err = nil, err
}

// Refresh looks up the client addresses of the topology's nodes in turn until ctx ends, since the first call to a node may come
// during an outage.
func (r *Resolver) Refresh(ctx context.Context, getTopology func() *topology.Local) {
	for isFirstPass := true; ctx.Err() == nil; isFirstPass = false {
		passEnd, isListed := time.Now().Add(minPassDuration), map[string]bool{}
		for _, node := range getTopology().Nodes {
			host, _, isName := splitHostName(node.ClientAddress)
			if !isName || isListed[host] {
				continue
			}
			isListed[host] = true
			interval := knownHostInterval
			if _, snapshot := r.startLookup(host); isFirstPass || len(snapshot.addresses) == 0 && snapshot.err == nil {
				interval = newHostInterval
			}
			if wait.Sleep(ctx, interval) != nil {
				return
			}
		}
		_ = wait.Sleep(ctx, time.Until(passEnd)) // The loop checks ctx.
	}
}
