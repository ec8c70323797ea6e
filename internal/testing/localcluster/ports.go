package localcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"syscall"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Ports come from below Linux's ephemeral range (32768 and up), so the kernel never gives one to an
// outgoing connection while its node is down. The range is divided into blocks. A process owns a
// block while it listens on the block's first port: a lock between processes that needs no file and
// ends with its owner.
const (
	firstPort      = 12288
	portsPerBlock  = 64
	portBlockCount = (32768 - firstPort) / portsPerBlock
)

// PortAllocator hands out loopback ports that no other PortAllocator on this host hands out until
// Release is called. The zero value is ready to use.
type PortAllocator struct {
	mutex      sync.Mutex
	blockLocks []net.Listener
	// nextPort and endPort delimit the unused ports of the latest block.
	nextPort, endPort int
	// nodeAddresses holds the peer and client address that each node name was assigned.
	nodeAddresses map[string][2]string
}

// AssignAddresses returns topologyJSON with a free loopback peer_address and client_address for every
// node. A node name that an earlier call saw keeps its addresses, so later generations match.
func (a *PortAllocator) AssignAddresses(topologyJSON []byte) ([]byte, error) {
	file, err := topology.Parse(topologyJSON)
	if err != nil {
		return nil, err
	}
	for index := range file.Nodes {
		node := &file.Nodes[index]
		if node.PeerAddress, node.ClientAddress, err = a.AllocateNodeAddresses(node.Name); err != nil {
			return nil, err
		}
	}
	return encodeTopology(file)
}

// AllocateNodeAddresses returns the addresses of the named node, allocating them on the first call.
func (a *PortAllocator) AllocateNodeAddresses(name string) (peerAddress, clientAddress string, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	addresses, isAssigned := a.nodeAddresses[name]
	if !isAssigned {
		for index := range addresses {
			if addresses[index], err = a.allocateAddress(); err != nil {
				return "", "", err
			}
		}
		if a.nodeAddresses == nil {
			a.nodeAddresses = make(map[string][2]string)
		}
		a.nodeAddresses[name] = addresses
	}
	return addresses[0], addresses[1], nil
}

// Release gives up every port. Call it after the nodes have exited.
func (a *PortAllocator) Release() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, lock := range a.blockLocks {
		lock.Close()
	}
	a.blockLocks, a.nodeAddresses, a.nextPort, a.endPort = nil, nil, 0, 0
}

func (a *PortAllocator) allocateAddress() (string, error) {
	for {
		if a.nextPort == a.endPort {
			if err := a.lockBlock(); err != nil {
				return "", err
			}
		}
		port := a.nextPort
		a.nextPort++
		if canBindPort(port, syscall.SOCK_STREAM) && canBindPort(port, syscall.SOCK_DGRAM) {
			return formatLoopbackAddress(port), nil
		}
	}
}

// canBindPort tests a loopback port that the caller may bind at once. It keeps the socket out of the network poller, so that
// no other thread can hold a reference to it.
func canBindPort(port, socketType int) bool {
	// A child that is forked meanwhile would keep the socket open.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	descriptor, err := syscall.Socket(syscall.AF_INET, socketType, 0)
	if err != nil {
		return false
	}
	err = syscall.Bind(descriptor, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}})
	return errors.Join(err, syscall.Close(descriptor)) == nil
}

func (a *PortAllocator) lockBlock() error {
	var lastErr error
	for _, block := range rand.Perm(portBlockCount) {
		port := firstPort + block*portsPerBlock
		lock, err := net.Listen("tcp", formatLoopbackAddress(port))
		if err == nil {
			a.blockLocks = append(a.blockLocks, lock)
			a.nextPort, a.endPort = port+1, port+portsPerBlock
			return nil
		}
		lastErr = err
	}
	return fmt.Errorf("no free block of loopback ports from %d to %d: %w", firstPort, firstPort+portBlockCount*portsPerBlock-1, lastErr)
}

func formatLoopbackAddress(port int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
}

// CheckAddressFree returns an error unless address can be bound for both TCP and UDP.
func CheckAddressFree(address string) error {
	// A child that is forked meanwhile would keep the listener open until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	socket, err := net.ListenPacket("udp", address)
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	return errors.Join(listener.Close(), socket.Close())
}
