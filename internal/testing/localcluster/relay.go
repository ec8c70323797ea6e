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
)

const (
	// relayBufferBytes is the requested receive buffer of a relay socket; the kernel may grant less.
	relayBufferBytes = 4 << 20
	maxDatagramBytes = 65535
	// maxDelayedDatagrams bounds the memory of delayed datagrams, about 120 MB. More are dropped.
	maxDelayedDatagrams = 100_000
)

// relayConfig is the whole state of a Network, in a form that can be sent to another process.
type relayConfig struct {
	// Endpoints is by listen address. Destinations has the listen address for each relay address that any topology has had.
	Endpoints    map[netip.AddrPort]endpoint
	Destinations map[netip.AddrPort]netip.AddrPort
	Cuts         []*cut
	Conditions   Conditions
	// Delays holds the one-way delay by source site and destination site.
	Delays map[string]map[string]time.Duration
}

// endpoint stands in for one node or other program. RelayAddress is its latest peer_address.
type endpoint struct {
	Name, Site   string
	RelayAddress netip.AddrPort
}

// cut drops the datagrams from Sources to Destinations with Probability.
type cut struct {
	Sources, Destinations nodeSet
	Probability           float64
}

// nodeSet holds the nodes with one of Names or in Site, or with IsComplement all others.
type nodeSet struct {
	Names        map[string]bool
	Site         string
	IsComplement bool
}

func (s nodeSet) contains(node endpoint) bool {
	return (s.Names[node.Name] || s.Site != "" && s.Site == node.Site) != s.IsComplement
}

// relay forwards datagrams as its latest relayConfig says.
type relay struct {
	mutex            sync.RWMutex
	config           *relayConfig
	sockets          map[netip.AddrPort]*net.UDPConn
	delayLines       map[siteLink]*delayLine
	delayedDatagrams atomic.Int64
	goroutines       sync.WaitGroup
}

func newRelay() *relay {
	return &relay{config: new(relayConfig), sockets: map[netip.AddrPort]*net.UDPConn{}, delayLines: map[siteLink]*delayLine{}}
}

// configure keeps config, and opens the sockets and delay lines that it adds.
func (r *relay) configure(config *relayConfig) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.config = config
	for relayAddress, listenAddress := range config.Destinations {
		if r.sockets[relayAddress] != nil {
			continue
		}
		socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(relayAddress))
		if err != nil {
			return fmt.Errorf("node %s: listen on peer_address: %w", config.Endpoints[listenAddress].Name, err)
		}
		_ = socket.SetReadBuffer(relayBufferBytes) // A smaller buffer only adds loss.
		r.sockets[relayAddress] = socket
		r.goroutines.Go(func() { r.receiveDatagrams(socket, relayAddress) })
	}
	for source, delays := range config.Delays {
		for destination, delay := range delays {
			if r.delayLines[siteLink{source, destination}] != nil {
				continue
			}
			line, err := newDelayLine(delay)
			if err != nil {
				return err
			}
			r.delayLines[siteLink{source, destination}] = line
			r.goroutines.Go(line.sendDueDatagrams)
		}
	}
	return nil
}

func (r *relay) receiveDatagrams(socket *net.UDPConn, relayAddress netip.AddrPort) {
	buffer := make([]byte, maxDatagramBytes)
	for {
		length, sourceAddress, err := socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			r.forwardDatagram(buffer[:length], sourceAddress, relayAddress)
		}
	}
}

func (r *relay) forwardDatagram(datagram []byte, sourceAddress, relayAddress netip.AddrPort) {
	r.mutex.RLock()
	config := r.config
	destinationAddress := config.Destinations[relayAddress]
	source, destination := config.Endpoints[sourceAddress], config.Endpoints[destinationAddress]
	sourceSocket, line := r.sockets[source.RelayAddress], r.delayLines[siteLink{source.Site, destination.Site}]
	r.mutex.RUnlock()
	isCut := slices.ContainsFunc(config.Cuts, func(c *cut) bool {
		return c.Sources.contains(source) && c.Destinations.contains(destination) && rand.Float64() < c.Probability
	})
	conditions := config.Conditions
	if sourceSocket == nil || isCut || rand.Float64() < conditions.LossProbability {
		return
	}
	// Sending from the source's relay socket shows the receiver the address in its topology. A failed
	// send is a lost datagram.
	send := func(datagram []byte) {
		if line != nil {
			line.addDatagram(datagram, sourceSocket, destinationAddress)
		} else {
			_, _ = sourceSocket.WriteToUDPAddrPort(datagram, destinationAddress)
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
		} else if r.delayedDatagrams.Load() < maxDelayedDatagrams {
			r.delayedDatagrams.Add(1)
			delayed := slices.Clone(datagram)
			time.AfterFunc(delay, func() {
				send(delayed)
				r.delayedDatagrams.Add(-1)
			})
		}
	}
}

func (r *relay) close() {
	r.mutex.Lock()
	for _, socket := range r.sockets {
		socket.Close()
	}
	for _, line := range r.delayLines {
		line.close()
	}
	clear(r.delayLines)
	r.mutex.Unlock()
	r.goroutines.Wait()
}
