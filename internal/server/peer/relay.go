package peer

import (
	"context"
	"errors"
	"fmt"
	"io"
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
	// Suspect, unless nil, asks for a check of the path to a node. It may be set before the first call, and must not block.
	Suspect func(topology.NodeID)

	mutex  sync.Mutex
	byNode map[topology.NodeID]path
}

type path struct {
	// relay is 0 for the direct path.
	relay topology.NodeID
	// number is part of the pool key. A connection that has survived a failure may be in TCP's backoff for seconds.
	number uint64
	// lifetime ends when this path fails.
	lifetime context.Context
	fail     context.CancelFunc
}

func (p *Paths) get(node topology.NodeID) path {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.getLocked(node)
}

func (p *Paths) getLocked(node topology.NodeID) path {
	present, exists := p.byNode[node]
	if !exists {
		present.lifetime, present.fail = context.WithCancel(context.Background())
		p.byNode[node] = present
	}
	return present
}

// Set makes later calls to node use relay, or no relay if that is 0. If hasPreviousFailed, it ends the open calls. The
// calls that continue are also ended by the next failure.
func (p *Paths) Set(node, relay topology.NodeID, hasPreviousFailed bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	next := p.getLocked(node)
	next.relay = relay
	next.number++
	if hasPreviousFailed {
		next.fail()
		next.lifetime, next.fail = context.WithCancel(context.Background())
	}
	p.byNode[node] = next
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
	if target == nil || target.Site == "" {
		return c.sendDirectly(request, call, 0)
	}
	present, firstHop := c.Paths.get(target.ID), call
	pathNumber := present.number
	if relay := c.getTopology().NodesByID[present.relay]; relay != nil && mayUseRelay {
		request.Header.Set(RelayHeader, target.Name)
		firstHop, pathNumber = &Call{Address: relay.ClientAddress, Node: relay.Name}, c.Paths.get(relay.ID).number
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
	if c.Paths.Suspect != nil {
		defer time.AfterFunc(pathSuspicionDelay, func() { c.Paths.Suspect(target.ID) }).Stop()
	}
	response, err := c.sendDirectly(request.WithContext(ctx), firstHop, pathNumber)
	if err != nil {
		release()
		return nil, err
	}
	response.Body = releasingBody{response.Body, release}
	if reason := response.Header.Get(RelayFailureHeader); reason != "" && firstHop != call {
		_ = response.Body.Close() // It is empty.
		call.hasConnection.Store(false)
		return nil, fmt.Errorf("relay %q has not reached it: %s", firstHop.Node, reason)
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
