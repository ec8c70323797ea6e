package floor

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Machines lists the responders of a topology, one for each machine. A responder uses the client_address
// of its machine's first node in name order, over UDP: that port is otherwise used only for TCP.
type Machines struct {
	// Names, NodeNames and Addresses are parallel. NodeNames holds each machine's first node.
	Names, NodeNames []string
	Addresses        []netip.AddrPort
	// relayAddresses, unless nil, replaces Addresses in the messages between two responders.
	relayAddresses []netip.AddrPort
	isLoopback     bool
	// pathsByNode holds each node's machine, and that of its first backup.
	pathsByNode map[string]Path
}

// ResolveMachines returns the machines of a valid topology file.
func ResolveMachines(file *topology.File) (*Machines, error) {
	nodes := slices.SortedFunc(slices.Values(file.Nodes), func(a, b topology.NodeSpec) int { return cmp.Compare(a.Name, b.Name) })
	m := &Machines{isLoopback: file.IsLoopback(), pathsByNode: map[string]Path{}}
	indexesByMachine, indexesByNode := map[string]int32{}, map[string]int32{}
	for _, node := range nodes {
		if _, exists := indexesByMachine[node.Machine]; !exists {
			address, err := net.ResolveUDPAddr("udp", node.ClientAddress)
			if err != nil {
				return nil, fmt.Errorf("machine %q: %w", node.Machine, err)
			}
			indexesByMachine[node.Machine] = int32(len(m.Names))
			m.NodeNames = append(m.NodeNames, node.Name)
			m.Names, m.Addresses = append(m.Names, node.Machine), append(m.Addresses, unmapAddress(address.AddrPort()))
		}
		indexesByNode[node.Name] = indexesByMachine[node.Machine]
	}
	for _, node := range nodes {
		path := Path{Owner: indexesByNode[node.Name], Backup: NoMachine, Neighbour: NoMachine}
		if len(node.Backups) > 0 {
			path.Backup = indexesByNode[node.Backups[0]]
		}
		m.pathsByNode[node.Name] = path
	}
	return m, nil
}

// SelectNearestBackups makes each path use the backup with the shortest round trip, instead of the first.
func (m *Machines) SelectNearestBackups(file *topology.File, getRoundTrip func(firstNode, secondNode string) time.Duration) {
	for _, node := range file.Nodes {
		if len(node.Backups) == 0 {
			continue
		}
		nearest := slices.MinFunc(node.Backups, func(a, b string) int { return cmp.Compare(getRoundTrip(node.Name, a), getRoundTrip(node.Name, b)) })
		path := m.pathsByNode[node.Name]
		path.Backup = m.pathsByNode[nearest].Owner
		m.pathsByNode[node.Name] = path
	}
}

// SetRelayAddresses makes a responder reach the others through a relay, which has one address for each of Names.
func (m *Machines) SetRelayAddresses(addresses []string) error {
	if len(addresses) != len(m.Names) {
		return fmt.Errorf("%d relay addresses were given, expected one for each of the %d machines", len(addresses), len(m.Names))
	}
	for _, text := range addresses {
		address, err := netip.ParseAddrPort(text)
		if err != nil {
			return fmt.Errorf("relay address %q: %w", text, err)
		}
		m.relayAddresses = append(m.relayAddresses, address)
	}
	return nil
}

// getResponderAddress returns the address at which another responder reaches the machine.
func (m *Machines) getResponderAddress(index int32) netip.AddrPort {
	if m.relayAddresses != nil {
		return m.relayAddresses[index]
	}
	return m.Addresses[index]
}

// FindPath returns the path of a write to ownerNode that neighbourNode shares. neighbourNode is "" for a
// write that is only acknowledged.
func (m *Machines) FindPath(ownerNode, neighbourNode string) Path {
	path := m.pathsByNode[ownerNode]
	if neighbourNode != "" {
		path.Neighbour = m.pathsByNode[neighbourNode].Owner
	}
	return path
}

// getListenAddress returns the port on all interfaces, as a node listens, unless the topology is loopback.
func (m *Machines) getListenAddress(index int32) *net.UDPAddr {
	if m.isLoopback {
		return net.UDPAddrFromAddrPort(m.Addresses[index])
	}
	return &net.UDPAddr{Port: int(m.Addresses[index].Port())}
}

func (m *Machines) isValidIndex(index int32) bool { return index >= 0 && int(index) < len(m.Addresses) }
