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
// and no fault code in the node: each node gets a copy of the topology in which every other node's
// peer_address is a socket of the relay. Client connections are not affected.
type Network struct {
	mutex            sync.RWMutex
	endpoints        map[string]*endpoint
	endpointsByPeer  map[netip.AddrPort]*endpoint
	cuts             []cut
	conditions       Conditions
	delayedDatagrams atomic.Int64
	relays           sync.WaitGroup
}

// endpoint stands in for one node: what is sent to socket is forwarded to peerAddress.
type endpoint struct {
	name        string
	socket      *net.UDPConn
	peerAddress netip.AddrPort
}

// cut reports whether datagrams from source to destination are dropped.
type cut func(source, destination string) bool

func newNetwork() *Network {
	return &Network{endpoints: make(map[string]*endpoint), endpointsByPeer: make(map[netip.AddrPort]*endpoint)}
}

// Isolate drops all datagrams between the named nodes and the other nodes. Like every cut, it adds
// to earlier ones and lasts until Heal.
func (n *Network) Isolate(names []string) {
	isInside := newNameSet(names)
	n.addCut(func(source, destination string) bool { return isInside[source] != isInside[destination] })
}

// Partition drops all datagrams between nodes on different sides. A node on no side reaches all.
func (n *Network) Partition(sides ...[]string) {
	for index, side := range sides {
		others := slices.Concat(slices.Concat(sides[:index]...), slices.Concat(sides[index+1:]...))
		n.CutOneWay(side, others)
	}
}

// CutOneWay drops the datagrams that any of sources sends to any of destinations.
func (n *Network) CutOneWay(sources, destinations []string) {
	isSource, isDestination := newNameSet(sources), newNameSet(destinations)
	n.addCut(func(source, destination string) bool { return isSource[source] && isDestination[destination] })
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

func (n *Network) addCut(isCut cut) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.cuts = append(n.cuts, isCut)
}

func newNameSet(names []string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}

// addNodes opens a relay socket for each new node and updates the address of the others.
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
			socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
			if err != nil {
				return fmt.Errorf("open the relay socket of node %s: %w", entry.Name, err)
			}
			_ = socket.SetReadBuffer(relayBufferBytes) // A smaller buffer only adds loss.
			target = &endpoint{name: entry.Name, socket: socket}
			n.endpoints[entry.Name] = target
			n.relays.Go(func() { n.relayTo(target) })
		}
		target.peerAddress = netip.AddrPortFrom(resolved.AddrPort().Addr().Unmap(), resolved.AddrPort().Port())
		n.endpointsByPeer[target.peerAddress] = target
	}
	return nil
}

// writeTopology writes the copy of file that the node named self runs with.
func (n *Network) writeTopology(file *topologyFile, self, path string) error {
	nodes := slices.Clone(file.Nodes)
	n.mutex.RLock()
	for index := range nodes {
		if node := &nodes[index]; node.Name != self {
			node.PeerAddress = n.endpoints[node.Name].socket.LocalAddr().String()
		}
	}
	n.mutex.RUnlock()
	relayed := *file.File
	relayed.Nodes = nodes
	return WriteTopology(path, &relayed)
}

func (n *Network) relayTo(destination *endpoint) {
	buffer := make([]byte, maxDatagramBytes)
	for {
		length, sourceAddress, err := destination.socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			n.forwardDatagram(buffer[:length], sourceAddress, destination)
		}
	}
}

func (n *Network) forwardDatagram(datagram []byte, sourceAddress netip.AddrPort, destination *endpoint) {
	n.mutex.RLock()
	source, destinationAddress, conditions := n.endpointsByPeer[sourceAddress], destination.peerAddress, n.conditions
	isDropped := source == nil || slices.ContainsFunc(n.cuts, func(isCut cut) bool { return isCut(source.name, destination.name) })
	n.mutex.RUnlock()
	if isDropped || rand.Float64() < conditions.LossProbability {
		return
	}
	// Sending from the source's relay socket shows the receiver the address in its topology. A failed
	// send is a lost datagram.
	send := func(datagram []byte) { _, _ = source.socket.WriteToUDPAddrPort(datagram, destinationAddress) }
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
	for _, target := range n.endpoints {
		target.socket.Close()
	}
	n.mutex.Unlock()
	n.relays.Wait()
}
