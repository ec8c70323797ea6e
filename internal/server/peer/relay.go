package peer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A call takes the path that the node has found for its datagrams. While the link between the sites of F and A has failed:
//
//	F -> R   the call, with RelayHeader "A"   R is in a third site, and admits the call as if it were its own
//	R -> A   the call, without that header    always directly, so no call loops
//
// A call that waits on a path which has failed ends at once, so that its caller can repeat it on the new one.

const (
	// RelayHeader names the node to which the called one passes the call.
	RelayHeader = "Sheaf-Relay-To"
	// RelayFailureHeader marks the response of a relay that has not reached that node.
	RelayFailureHeader = "Sheaf-Relay-Failure"
	// pathSuspicionDelay is the time without response headers after which the path is checked. That costs two datagrams.
	pathSuspicionDelay = 100 * time.Millisecond
)

var errPathFailed = errors.New("the network path to it has failed")

// Paths holds the present path to each node of a cluster with sites. Any goroutine may use it.
type Paths struct {
	// Suspect, unless nil, asks for a check of the datagrams' path to a node. It may be set before the first call, and must not block.
	Suspect func(topology.NodeID)
	// HasDatagramWithin reports whether one has arrived from a node within maxAge. It must be set with Suspect.
	HasDatagramWithin func(ctx context.Context, node topology.NodeID, maxAge time.Duration) bool
	// Logger must be set with Suspect.
	Logger *slog.Logger

	mutex  sync.Mutex
	byNode map[topology.NodeID]*pathState
}

type path struct {
	// relay is 0 for the direct path. It differs from datagramRelay only after a check of the calls; see call_check.go.
	relay, datagramRelay topology.NodeID
	// number is part of the pool key. A connection that has survived a failure may be in TCP's backoff for seconds.
	number uint64
	// lifetime ends when this path fails.
	lifetime context.Context
	fail     context.CancelFunc
}

type pathState struct {
	path
	schedule checkSchedule
}

func (p *Paths) get(node topology.NodeID) path {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.getLocked(node).path
}

func (p *Paths) getLocked(node topology.NodeID) *pathState {
	state := p.byNode[node]
	if state == nil {
		state = new(pathState)
		state.lifetime, state.fail = context.WithCancel(context.Background())
		p.byNode[node] = state
	}
	return state
}

// Set takes the new path of the datagrams to node, whose relay is 0 for the direct one. Calls that have their own path keep it,
// unless hasPreviousFailed.
func (p *Paths) Set(node, relay topology.NodeID, hasPreviousFailed bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state := p.getLocked(node)
	if hasPreviousFailed || state.relay == state.datagramRelay {
		state.switchTo(relay, hasPreviousFailed)
	}
	state.datagramRelay = relay
}

// switchTo makes later calls use relay. If hasPreviousFailed, it ends the open calls. The calls that continue are also ended by
// the next failure.
func (p *path) switchTo(relay topology.NodeID, hasPreviousFailed bool) {
	p.relay = relay
	p.number++
	if hasPreviousFailed {
		p.fail()
		p.lifetime, p.fail = context.WithCancel(context.Background())
	}
}

// IsRelayingOnlyCalls reports that the calls to node take a relay, and its datagrams do not.
func (p *Paths) IsRelayingOnlyCalls(node topology.NodeID) bool {
	present := p.get(node)
	return present.relay != 0 && present.datagramRelay == 0
}

// findNode returns nil if the topology has no node for call.
func (c *Client) findNode(call *Call) *topology.Peer {
	index := c.getAddressIndex()
	if call.Node != "" {
		return index.local.NodesByName[call.Node]
	}
	return index.nodesByAddress[call.Address]
}

func (c *Client) sendDirectly(request *http.Request, call *Call, pathNumber uint64) (*http.Response, error) {
	request.URL.Scheme, request.URL.Host, request.Host = c.scheme, c.getPoolKey(call, pathNumber), call.Address
	return c.transport.RoundTrip(request)
}

// send sends a clone of the caller's request on the present path, or on the direct one unless mayUseRelay.
func (c *Client) send(request *http.Request, call *Call, mayUseRelay bool) (*http.Response, error) {
	target := c.findNode(call)
	// A relay knows only the address in the topology, so it cannot test another.
	if target == nil || target.Site == "" || target.ClientAddress != call.Address {
		return c.sendDirectly(request, call, 0)
	}
	present := c.Paths.get(target.ID)
	if !mayUseRelay {
		present.relay, present.datagramRelay = 0, 0
	}
	ctx, cancel := context.WithCancelCause(request.Context())
	stopCancellation := context.AfterFunc(present.lifetime, func() { cancel(errPathFailed) })
	if request.Body != nil {
		// The transport does not watch the context while it waits for the next message of a stream.
		context.AfterFunc(ctx, func() { _ = request.Body.Close() })
	}
	release := func() {
		stopCancellation()
		cancel(nil)
	}
	suspectCalls := func() {}
	if c.Paths.Suspect != nil && mayUseRelay {
		suspectCalls = func() { c.beginCheck(target, call.Authorization) }
	}
	if present.relay != present.datagramRelay {
		c.beginRecoveryProbe(target, call.Authorization)
	}
	if c.Paths.Suspect != nil {
		defer time.AfterFunc(pathSuspicionDelay, func() {
			c.Paths.Suspect(target.ID)
			if present.relay != 0 || call.isUnacknowledged() {
				suspectCalls()
			}
		}).Stop()
	}
	response, err := c.sendOnPath(request.WithContext(context.WithValue(ctx, dialSuspicionKey{}, suspectCalls)), call, target, present)
	if err != nil {
		if present.relay != 0 && ctx.Err() == nil {
			suspectCalls()
		}
		release()
		return nil, err
	}
	response.Body = releasingBody{response.Body, release}
	return response, nil
}

// sendOnPath returns an error unless the response is that of target, or a refusal of the caller by the relay.
func (c *Client) sendOnPath(request *http.Request, call *Call, target *topology.Peer, chosen path) (*http.Response, error) {
	relay := c.getTopology().NodesByID[chosen.relay]
	if relay == nil {
		return c.sendDirectly(request, call, chosen.number)
	}
	request.Header.Set(RelayHeader, target.Name)
	response, err := c.sendDirectly(request, &Call{Address: relay.ClientAddress, Node: relay.Name}, c.Paths.get(relay.ID).number)
	if err != nil {
		return nil, err
	}
	if reason := response.Header.Get(RelayFailureHeader); reason != "" {
		_ = response.Body.Close() // It is empty.
		call.hasConnection.Store(false)
		return nil, fmt.Errorf("relay %q has not reached it: %s", relay.Name, reason)
	}
	return response, nil
}

type releasingBody struct {
	io.ReadCloser
	release func()
}

func (b releasingBody) Close() error {
	defer b.release()
	return b.ReadCloser.Close()
}

// Relay passes another node's request on to target, with body, and with the headers that the caller has set. If it fails,
// mayHaveArrived is that of a Call.
func (c *Client) Relay(
	ctx context.Context, received *http.Request, body io.ReadCloser, target *topology.Peer,
) (response *http.Response, mayHaveArrived bool, err error) {
	call := &Call{Address: target.ClientAddress, Node: target.Name}
	request := received.Clone(call.Attach(ctx))
	request.RequestURI, request.Body = "", body
	request.Header.Del(RelayHeader)
	response, err = c.send(request, call, false)
	return response, call.MayHaveArrived(), err
}
