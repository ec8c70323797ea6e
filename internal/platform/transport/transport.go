// Package transport carries a node's datagrams over one UDP socket: encrypted, authenticated as
// coming from a named node, and delivered at most once. Like the network below it, it may lose, delay
// and reorder them; the node retransmits.
//
// The goroutine of the node's event loop owns the Transport and sleeps in Wait, so a datagram reaches
// the node with no hand-off, copy or lock. It repeats Wait, Receive and Send. Other goroutines may
// call only Interrupt and collect the metrics. An idle transport has no timer and sends nothing.
package transport

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
)

// maxReceiveBatchCount ends a Receive under a flood. It covers a full socket buffer, so that after a
// pause the node reads every queued acknowledgement before it runs its timeouts.
const maxReceiveBatchCount = 1024

// maxLookupResultCount bounds the results that wait for Receive. Further lookups wait for room.
const maxLookupResultCount = 64

// Config holds the settings of a Transport.
type Config struct {
	Topology *topology.Local
	Identity *credentials.PeerIdentity
	Logger   *slog.Logger
}

// Transport is a node's socket and its sessions with other nodes.
type Transport struct {
	socket *socket
	// formerSocket, unless nil, only receives, until formerSocketDeadline.
	formerSocket         *socket
	formerSocketDeadline time.Time
	endpoint             *endpoint
	poller               *poller
	// timerDeadline is the time of the next handshake retransmission, or zero.
	timerDeadline time.Time

	lookupResults chan lookupResult
	lookups       sync.WaitGroup
	cancelLookups context.CancelFunc
}

// New returns a Transport that takes over connection, an unconnected socket on the node's peer port.
// It closes connection and keeps a duplicate, which the runtime does not poll.
func New(connection *net.UDPConn, config Config) (*Transport, error) {
	ctx, cancel := context.WithCancel(context.Background())
	t := &Transport{lookupResults: make(chan lookupResult, maxLookupResultCount), cancelLookups: cancel}
	t.endpoint = newEndpoint(config.Topology, config.Identity, config.Logger, func(peer *topology.Peer) {
		t.lookups.Go(func() {
			addresses, err := resolveAddress(ctx, peer.PeerAddress)
			select {
			case t.lookupResults <- lookupResult{peer: peer.ID, addresses: addresses, err: err}:
				t.Interrupt()
			case <-ctx.Done():
			}
		})
	})
	var err error
	if t.socket, err = newSocket(connection, &t.endpoint.counters); err != nil {
		cancel()
		return nil, fmt.Errorf("configure the peer socket: %w", err)
	}
	if t.poller, err = newPoller(int(t.socket.descriptor), t.readBatch); err != nil {
		cancel()
		return nil, errors.Join(fmt.Errorf("poll the peer socket: %w", err), t.socket.close())
	}
	if t.socket.receiveBufferBytes < socketBufferBytes {
		config.Logger.Info("the peer socket's receive buffer is small, so a pause under load will drop packets; raise net.core.rmem_max",
			"actual_bytes", t.socket.receiveBufferBytes, "requested_bytes", socketBufferBytes)
	}
	t.endpoint.lookUpAddress(t.endpoint.self)
	return t, nil
}

// SetTopology replaces the set of peers and their addresses. The handler of Receive may call it.
func (t *Transport) SetTopology(now time.Time, local *topology.Local) {
	t.endpoint.now = now
	t.endpoint.setTopology(local)
}

// ReplaceSocket takes over connection as New does, and sends from it. The sessions continue, and the present
// socket receives until formerDeadline. The handler of Receive must not call it.
func (t *Transport) ReplaceSocket(connection *net.UDPConn, formerDeadline time.Time) error {
	replacement, err := newSocket(connection, &t.endpoint.counters)
	if err != nil {
		return fmt.Errorf("configure the peer socket: %w", err)
	}
	if err := t.poller.addSocket(int(replacement.descriptor)); err != nil {
		return errors.Join(fmt.Errorf("poll the peer socket: %w", err), replacement.close())
	}
	t.closeFormerSocket()
	t.socket, t.formerSocket, t.formerSocketDeadline = replacement, t.socket, formerDeadline
	return nil
}

func (t *Transport) closeFormerSocket() {
	if t.formerSocket != nil {
		_ = t.formerSocket.close() // The descriptor is released whatever the result.
		t.formerSocket = nil
	}
}

func (t *Transport) readBatch() bool {
	return t.socket.readBatch() || t.formerSocket != nil && t.formerSocket.readBatch()
}

// Close closes the socket. Call it once.
func (t *Transport) Close() error {
	t.cancelLookups()
	t.lookups.Wait()
	t.closeFormerSocket()
	return errors.Join(t.poller.close(), t.socket.close())
}

// Wait blocks until a packet arrives, deadline passes or Interrupt is called. It may return early.
// It reports whether it parked the goroutine, which lets others run.
func (t *Transport) Wait(deadline time.Time) (hasParked bool) {
	if !t.timerDeadline.IsZero() && t.timerDeadline.Before(deadline) {
		deadline = t.timerDeadline
	}
	return t.poller.wait(deadline)
}

// Interrupt makes the current or the next Wait return. Any goroutine may call it.
func (t *Transport) Interrupt() { t.poller.interrupt() }

// Receive passes the datagrams that have arrived to handle, which must not retain payload. It does
// not block. The next Send transmits any replies to handshakes.
func (t *Transport) Receive(now time.Time, handle func(peer topology.NodeID, payload []byte)) {
	t.endpoint.now = now
	for len(t.lookupResults) > 0 {
		t.endpoint.completeLookup(<-t.lookupResults)
	}
	handlePacket := func(packet []byte, source netip.AddrPort) {
		if peer, payload := t.endpoint.receive(packet, source); len(payload) > 0 {
			handle(peer, payload)
		}
	}
	t.socket.deliverAll(handlePacket)
	if t.formerSocket != nil {
		if t.formerSocket.deliverAll(handlePacket); !now.Before(t.formerSocketDeadline) {
			t.closeFormerSocket()
		}
	}
}

// Send transmits datagrams in order, and the handshake packets that are due. It does not block and
// does not retain the payloads.
func (t *Transport) Send(now time.Time, datagrams []wire.Datagram) {
	t.endpoint.now = now
	for _, datagram := range datagrams {
		t.endpoint.send(datagram)
		if len(t.endpoint.outbox.packets) >= sendBatchSize {
			t.flushOutbox()
		}
	}
	t.timerDeadline = t.endpoint.runTimers()
	t.flushOutbox()
}

func (t *Transport) flushOutbox() {
	t.socket.send(t.endpoint.now, &t.endpoint.outbox, &t.endpoint.self.addresses)
	t.endpoint.outbox.reset()
}
