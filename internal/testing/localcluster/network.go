package localcluster

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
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
	mutex           sync.Mutex
	config          relayConfig
	listenAddresses map[string]netip.AddrPort
	ports           PortAllocator
	relay           configurableRelay
	// err is the first failure to change a fault.
	err error
}

// configurableRelay is a *relay or a *relayProcess.
type configurableRelay interface {
	configure(*relayConfig) error
	close()
}

// newNetwork takes Options.RelayCommand.
func newNetwork(relayCommand []string) (n *Network, err error) {
	n = &Network{listenAddresses: map[string]netip.AddrPort{}, relay: newRelay()}
	n.config = relayConfig{Endpoints: map[netip.AddrPort]endpoint{}, Destinations: map[netip.AddrPort]netip.AddrPort{}}
	if len(relayCommand) > 0 {
		n.relay, err = startRelayProcess(relayCommand)
	}
	return n, err
}

// publishConfig returns once the relay follows n.config. The caller holds the mutex.
func (n *Network) publishConfig() error {
	config := n.config
	config.Endpoints, config.Destinations, config.Cuts = maps.Clone(config.Endpoints), maps.Clone(config.Destinations), slices.Clone(config.Cuts)
	return n.relay.configure(&config)
}

func (n *Network) changeFaults(change func(*relayConfig)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change(&n.config)
	n.err = cmp.Or(n.err, n.publishConfig())
}

// CheckRunning returns an error if the relay's process has ended, or has missed a change. A nil Network has none.
func (n *Network) CheckRunning() error {
	if n == nil {
		return nil
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return cmp.Or(n.err, n.publishConfig())
}

// Isolate drops all datagrams between the named nodes and the other nodes. Like every cut, it adds
// to earlier ones, and lasts until Heal or until a call of the function that it returns.
func (n *Network) Isolate(names []string) (undo func()) {
	return n.dropDatagrams(selectNames(names), 1)
}

func (n *Network) dropDatagrams(inside nodeSet, probability float64) (undo func()) {
	outside := inside
	outside.IsComplement = true
	return n.addCuts(&cut{inside, outside, probability}, &cut{outside, inside, probability})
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
	return n.addCuts(&cut{selectNames(sources), selectNames(destinations), 1})
}

// Heal removes every cut. Conditions stay.
func (n *Network) Heal() {
	n.changeFaults(func(config *relayConfig) { config.Cuts = nil })
}

// SetConditions replaces the conditions of all links. The zero value removes them.
func (n *Network) SetConditions(conditions Conditions) {
	n.changeFaults(func(config *relayConfig) { config.Conditions = conditions })
}

func (n *Network) addCuts(cuts ...*cut) (undo func()) {
	n.changeFaults(func(config *relayConfig) { config.Cuts = append(config.Cuts, cuts...) })
	return func() {
		n.changeFaults(func(config *relayConfig) {
			config.Cuts = slices.DeleteFunc(config.Cuts, func(other *cut) bool { return slices.Contains(cuts, other) })
		})
	}
}

func selectNames(names []string) nodeSet {
	set := nodeSet{Names: make(map[string]bool, len(names))}
	for _, name := range names {
		set.Names[name] = true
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
		if !n.listenAddresses[entry.Name].IsValid() {
			address, err := n.ports.allocateAddress()
			if err != nil {
				return err
			}
			n.listenAddresses[entry.Name] = netip.MustParseAddrPort(address)
		}
		relayAddress := netip.AddrPortFrom(resolved.AddrPort().Addr().Unmap(), resolved.AddrPort().Port())
		n.addEndpoint(n.listenAddresses[entry.Name], endpoint{entry.Name, entry.Site, relayAddress})
	}
	return n.publishConfig()
}

// addEndpoint needs the mutex.
func (n *Network) addEndpoint(listenAddress netip.AddrPort, added endpoint) {
	n.config.Endpoints[listenAddress], n.config.Destinations[added.RelayAddress] = added, listenAddress
}

// getSite needs the mutex.
func (n *Network) getSite(nodeName string) string {
	return n.config.Endpoints[n.listenAddresses[nodeName]].Site
}

// RelayPort gives another program, which sends and receives at listenAddress, the delays and faults of the named node. Other
// such programs reach it at the returned address.
func (n *Network) RelayPort(nodeName string, listenAddress netip.AddrPort) (relayAddress string, err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if relayAddress, err = n.ports.allocateAddress(); err != nil {
		return "", err
	}
	n.addEndpoint(listenAddress, endpoint{nodeName, n.getSite(nodeName), netip.MustParseAddrPort(relayAddress)})
	return relayAddress, n.publishConfig()
}

// listNodeFlags returns none for a nil Network.
func (n *Network) listNodeFlags(name string) []string {
	if n == nil {
		return nil
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return []string{"--peer-listen-address", n.listenAddresses[name].String()}
}

func (n *Network) close() {
	n.relay.close()
	n.ports.Release()
}
