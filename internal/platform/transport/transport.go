// Package transport carries a node's datagrams over one UDP socket: encrypted, authenticated as
// coming from a named node, and delivered at most once. Like the network below it, it may lose, delay
// and reorder them; the node retransmits.
//
// The goroutine of the node's event loop owns the Transport and sleeps in Wait, so a datagram reaches
// the node with no hand-off, copy or lock. It repeats Wait, Receive and Send. Other goroutines may
// call only Interrupt and collect the metrics. An idle transport has no timer and sends nothing.
package transport

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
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
	// FileNodes holds the nodes of the topology file, whose addresses are also tried for a peer that is silent.
	FileNodes topology.FileNodes
	// IsRelocated reports that Topology has the file's addresses in place of the stored ones. UnmovedPeers then holds the nodes for
	// which they are equal.
	IsRelocated  bool
	UnmovedPeers map[topology.NodeID]bool
	// Mark is that of the host's record. It needs Conflicts.
	Mark clusterstate.Mark
	// IsCopy reports that the node has started on a copy of its directory. It needs Conflicts.
	IsCopy bool
	// IsDiskTrusted reports that the operator has declared the node's directory current.
	IsDiskTrusted bool
	// HasPortMapping reports that the node's peer_address is forwarded to another port.
	HasPortMapping bool
	Identity       *credentials.PeerIdentity
	Logger         *slog.Logger
	// Conflicts, unless nil, is called on the goroutine that owns the Transport. Only Receive calls its Handle methods.
	Conflicts ConflictHandler
	// Finalization, unless nil, is the node's latch. Receive sets it.
	Finalization *version.Latch
	// OnUnresolvedPeer, unless nil, gets the address of a session with a peer whose host name does not resolve. It must not block.
	OnUnresolvedPeer func(*topology.Peer, netip.Addr)
}

// Transport is a node's socket and its sessions with other nodes.
type Transport struct {
	// socket is the one of sockets that sends.
	socket  *socket
	sockets []*socket
	// probe is the packet that ExpectProbe waits for.
	probe            []byte
	hasReceivedProbe bool
	endpoint         *endpoint
	poller           *poller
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
	t.endpoint = newEndpoint(config.Topology, config.Identity, config.Logger, func(peer topology.NodeID, hostPort string) {
		t.lookups.Go(func() {
			addresses, err := resolveAddress(ctx, hostPort)
			select {
			case t.lookupResults <- lookupResult{peer: peer, addresses: addresses, err: err}:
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
	t.sockets, t.endpoint.fileNodes, t.endpoint.conflicts = []*socket{t.socket}, config.FileNodes, config.Conflicts
	t.endpoint.finalization = cmp.Or(config.Finalization, t.endpoint.finalization)
	t.endpoint.getBufferUsage = func() float64 { return t.socket.getBufferUsage() } // t.socket may change.
	t.endpoint.isListeningAt = func(address netip.AddrPort) bool { return t.isListeningAt(address, config.HasPortMapping) }
	t.endpoint.isRelocated, t.endpoint.unmovedPeers = config.IsRelocated, config.UnmovedPeers
	t.endpoint.mark, t.endpoint.isCopy, t.endpoint.isDiskTrusted = config.Mark, config.IsCopy, config.IsDiskTrusted
	t.endpoint.onUnresolvedPeer = config.OnUnresolvedPeer
	t.endpoint.checkOwnAddress()
	t.endpoint.lookUpAddress(t.endpoint.self)
	return t, nil
}

// SetTopology replaces the set of peers and their addresses. The handler of Receive may call it.
func (t *Transport) SetTopology(now time.Time, local *topology.Local) {
	t.endpoint.now = now
	t.endpoint.setTopology(local)
}

// AddSocket takes over connection as New does, and also receives from it. The handler of Receive must not call
// this or the next two methods, whose address is the LocalAddr of a connection.
func (t *Transport) AddSocket(connection *net.UDPConn) error {
	added, err := newSocket(connection, &t.endpoint.counters)
	if err != nil {
		return fmt.Errorf("configure the peer socket: %w", err)
	}
	if err := t.poller.addSocket(int(added.descriptor)); err != nil {
		return errors.Join(fmt.Errorf("poll the peer socket: %w", err), added.close())
	}
	t.sockets = append(t.sockets, added)
	t.endpoint.checkOwnAddress()
	return nil
}

// SendFrom selects the socket that sends. The sessions continue.
func (t *Transport) SendFrom(address string) { t.socket = t.sockets[t.findSocket(address)] }

// CloseSocket closes a socket that does not send. Peers may still send to it, so each gets a new handshake.
func (t *Transport) CloseSocket(address string) {
	index := t.findSocket(address)
	_ = t.sockets[index].close() // The descriptor is released whatever the result.
	t.sockets = slices.Delete(t.sockets, index, index+1)
	for _, p := range t.endpoint.peers {
		if p.getSendingSession() != nil {
			t.endpoint.connect(p)
		}
	}
}

func (t *Transport) findSocket(address string) int {
	return slices.IndexFunc(t.sockets, func(s *socket) bool { return s.address == address })
}

// ExpectProbe reports whether the address probe with token has arrived since the first call with that token.
func (t *Transport) ExpectProbe(token uint64) bool {
	if probe := wire.AppendAddressProbe(nil, token); !bytes.Equal(probe, t.probe) {
		t.probe, t.hasReceivedProbe = probe, false
	}
	return t.hasReceivedProbe
}

func (t *Transport) readBatch() bool { return slices.ContainsFunc(t.sockets, (*socket).readBatch) }

// Close closes the socket. Call it once.
func (t *Transport) Close() error {
	t.cancelLookups()
	t.lookups.Wait()
	err := t.poller.close()
	for _, s := range t.sockets {
		err = errors.Join(err, s.close())
	}
	return err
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

// Receive passes the datagrams that have arrived to handle, which must not retain payload. It does not block, begins no
// further batch after deadline, and reports whether none is left. The next Send transmits any replies to handshakes.
func (t *Transport) Receive(now, deadline time.Time, handle func(peer topology.NodeID, payload []byte)) (isDrained bool) {
	t.endpoint.now = now
	for len(t.lookupResults) > 0 {
		t.endpoint.completeLookup(<-t.lookupResults)
	}
	handlePacket := func(packet []byte, source netip.AddrPort) {
		if len(packet) > 0 && bytes.Equal(packet, t.probe) {
			t.hasReceivedProbe = true
		} else if peer, payload := t.endpoint.receive(packet, source); len(payload) > 0 {
			handle(peer, payload)
		}
	}
	isDrained = true
	for _, s := range t.sockets {
		isDrained = s.deliverAll(deadline, handlePacket) && isDrained
	}
	return isDrained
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
