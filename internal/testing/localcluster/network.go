package localcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// relayBufferBytes is the requested receive buffer of a relay socket; the kernel may grant less.
	relayBufferBytes = 4 << 20
	maxDatagramBytes = 65535
	// maxDelayedDatagrams bounds the memory of delayed datagrams, about 120 MB. More are dropped.
	maxDelayedDatagrams = 100_000
)

// Conditions degrades every datagram between two nodes.
type Conditions struct {
	// LossProbability and DuplicateProbability are between 0 and 1.
	LossProbability      float64
	DuplicateProbability float64
	// Each datagram waits Delay plus a uniform random part of Jitter, which also reorders.
	Delay  time.Duration
	Jitter time.Duration
}

// Network relays the peer datagrams of a cluster and injects faults into them. It needs no privilege
// and no fault code in the node: the relay listens on each node's peer_address, and the node on its
// --peer-listen-address. Client connections are not affected.
type Network struct {
	mutex     sync.RWMutex
	endpoints map[string]*endpoint
	ports     PortAllocator
	// sockets holds one for each peer_address that any topology has had.
	sockets          map[netip.AddrPort]*relaySocket
	endpointsByPeer  map[netip.AddrPort]*endpoint
	cuts             []*cut
	conditions       Conditions
	delayLines       map[siteLink]*delayLine
	delayedDatagrams atomic.Int64
	relays           sync.WaitGroup
}

// endpoint stands in for one node, which listens on listenAddress. socket is that of its latest peer_address.
type endpoint struct {
	name, site    string
	socket        *relaySocket
	listenAddress netip.AddrPort
}

// relaySocket forwards what it receives to destination.
type relaySocket struct {
	*net.UDPConn
	destination *endpoint
}

// cut reports whether datagrams from source to destination are dropped.
type cut func(source, destination *endpoint) bool

func newNetwork() *Network {
	return &Network{
		endpoints: make(map[string]*endpoint), sockets: make(map[netip.AddrPort]*relaySocket),
		endpointsByPeer: make(map[netip.AddrPort]*endpoint), delayLines: make(map[siteLink]*delayLine),
	}
}

// Isolate drops all datagrams between the named nodes and the other nodes. Like every cut, it adds
// to earlier ones, and lasts until Heal or until a call of the function that it returns.
func (n *Network) Isolate(names []string) (undo func()) { return n.dropDatagrams(names, 1) }

func (n *Network) dropDatagrams(names []string, probability float64) (undo func()) {
	isInside := newNameSet(names)
	return n.addCut(func(source, destination *endpoint) bool {
		return isInside[source.name] != isInside[destination.name] && rand.Float64() < probability
	})
}

// Partition drops all datagrams between nodes on different sides. A node on no side reaches all.
func (n *Network) Partition(sides ...[]string) {
	for index, side := range sides {
		others := slices.Concat(slices.Concat(sides[:index]...), slices.Concat(sides[index+1:]...))
		n.CutOneWay(side, others)
	}
}

// CutOneWay drops the datagrams that any of sources sends to any of destinations.
func (n *Network) CutOneWay(sources, destinations []string) (undo func()) {
	isSource, isDestination := newNameSet(sources), newNameSet(destinations)
	return n.addCut(func(source, destination *endpoint) bool {
		return isSource[source.name] && isDestination[destination.name]
	})
}

// Heal removes every cut. Conditions stay.
func (n *Network) Heal() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.cuts = nil
}

// SetConditions replaces the conditions of all links. The zero value removes them.
func (n *Network) SetConditions(conditions Conditions) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.conditions = conditions
}

func (n *Network) addCut(isCut cut) (undo func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.cuts = append(n.cuts, &isCut)
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.cuts = slices.DeleteFunc(n.cuts, func(other *cut) bool { return other == &isCut })
	}
}

func newNameSet(names []string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}

// addNodes opens a relay socket for each new peer_address.
func (n *Network) addNodes(entries []topology.NodeSpec) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, entry := range entries {
		resolved, err := net.ResolveUDPAddr("udp4", entry.PeerAddress)
		if err != nil || !resolved.IP.IsLoopback() {
			return fmt.Errorf("node %s: peer_address is %s, expected an IPv4 loopback address to relay", entry.Name, entry.PeerAddress)
		}
		target := n.endpoints[entry.Name]
		if target == nil {
			address, err := n.ports.allocateAddress()
			if err != nil {
				return err
			}
			target = &endpoint{name: entry.Name, listenAddress: netip.MustParseAddrPort(address)}
			n.endpoints[entry.Name], n.endpointsByPeer[target.listenAddress] = target, target
		}
		target.site = entry.Site
		if err := n.attachSocket(target, resolved.AddrPort()); err != nil {
			return fmt.Errorf("node %s: listen on peer_address: %w", entry.Name, err)
		}
	}
	return nil
}

// attachSocket forwards the datagrams for relayAddress to target. The caller holds the mutex.
func (n *Network) attachSocket(target *endpoint, relayAddress netip.AddrPort) error {
	socket := n.sockets[relayAddress]
	if socket == nil {
		connection, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(relayAddress))
		if err != nil {
			return err
		}
		_ = connection.SetReadBuffer(relayBufferBytes) // A smaller buffer only adds loss.
		socket = &relaySocket{UDPConn: connection}
		n.sockets[relayAddress] = socket
		n.relays.Go(func() { n.relayFrom(socket) })
	}
	target.socket, socket.destination = socket, target
	return nil
}

// RelayPort gives another program, which sends and receives at listenAddress, the delays and faults of the named node. Other
// such programs reach it at the returned address.
func (n *Network) RelayPort(nodeName string, listenAddress netip.AddrPort) (relayAddress string, err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if relayAddress, err = n.ports.allocateAddress(); err != nil {
		return "", err
	}
	target := &endpoint{name: nodeName, site: n.endpoints[nodeName].site, listenAddress: listenAddress}
	n.endpointsByPeer[listenAddress] = target
	return relayAddress, n.attachSocket(target, netip.MustParseAddrPort(relayAddress))
}

// listNodeFlags returns none for a nil Network.
func (n *Network) listNodeFlags(name string) []string {
	if n == nil {
		return nil
	}
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return []string{"--peer-listen-address", n.endpoints[name].listenAddress.String()}
}

func (n *Network) relayFrom(socket *relaySocket) {
	buffer := make([]byte, maxDatagramBytes)
	for {
		length, sourceAddress, err := socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			n.forwardDatagram(buffer[:length], sourceAddress, socket)
		}
	}
}

func (n *Network) forwardDatagram(datagram []byte, sourceAddress netip.AddrPort, socket *relaySocket) {
	n.mutex.RLock()
	source, destination, conditions := n.endpointsByPeer[sourceAddress], socket.destination, n.conditions
	var sourceSocket *relaySocket
	var line *delayLine
	if source != nil && !slices.ContainsFunc(n.cuts, func(isCut *cut) bool { return (*isCut)(source, destination) }) {
		sourceSocket, line = source.socket, n.delayLines[siteLink{source.site, destination.site}]
	}
	n.mutex.RUnlock()
	if sourceSocket == nil || rand.Float64() < conditions.LossProbability {
		return
	}
	// Sending from the source's relay socket shows the receiver the address in its topology. A failed
	// send is a lost datagram.
	send := func(datagram []byte) {
		if line != nil {
			line.addDatagram(datagram, sourceSocket.UDPConn, destination.listenAddress)
		} else {
			_, _ = sourceSocket.WriteToUDPAddrPort(datagram, destination.listenAddress)
		}
	}
	copyCount := 1
	if rand.Float64() < conditions.DuplicateProbability {
		copyCount = 2
	}
	for range copyCount {
		delay := conditions.Delay + time.Duration(rand.Float64()*float64(conditions.Jitter))
		if delay == 0 {
			send(datagram)
		} else if n.delayedDatagrams.Load() < maxDelayedDatagrams {
			n.delayedDatagrams.Add(1)
			delayed := slices.Clone(datagram)
			time.AfterFunc(delay, func() {
				send(delayed)
				n.delayedDatagrams.Add(-1)
			})
		}
	}
}

func (n *Network) close() {
	n.mutex.Lock()
	for _, socket := range n.sockets {
		socket.Close()
	}
	for _, line := range n.delayLines {
		line.close()
	}
	clear(n.delayLines)
	n.mutex.Unlock()
	n.relays.Wait()
	n.ports.Release()
}
