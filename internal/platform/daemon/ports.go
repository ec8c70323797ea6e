package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/transport"
)

// extraPortLifetime is how long a node keeps listening on an address that its cluster state does not give it. Peers
// and clients use a former address until they have the revision, and may have no other node to get that from.
const extraPortLifetime = 30 * time.Second

// maxPortCount bounds the ports that repeated attempts to apply new addresses keep open.
const maxPortCount = 16

// portSet holds the peer or the client addresses on which a node listens. The primary is the one of the cluster
// state, or the best other one while that cannot be opened. The rest expire.
type portSet struct {
	// property names the addresses in errors.
	property   string
	getAddress func(*topology.Peer) string
	listen     func(listenAddress string) (*port, error)

	mutex           sync.Mutex
	ports           []*port
	primary         *port
	promotedAddress string
}

type port struct {
	address   string
	expiresAt time.Time
	// promote makes it the primary.
	promote func(address string)
	// close also ends the port's connections if isReassigned is set, since their callers mean another node.
	close func(isReassigned bool)
}

// open returns the port of address, and extends its lifetime. The caller holds the mutex.
func (s *portSet) open(address string) (*port, error) {
	listenAddress := getListenAddress(address)
	index := slices.IndexFunc(s.ports, func(p *port) bool { return getListenAddress(p.address) == listenAddress })
	if index < 0 {
		opened, err := s.listen(listenAddress)
		if err != nil {
			return nil, fmt.Errorf("listen on %s %s: %w", s.property, address, err)
		}
		index, s.ports = len(s.ports), append(s.ports, opened)
	}
	s.ports[index].address, s.ports[index].expiresAt = address, time.Now().Add(extraPortLifetime)
	return s.ports[index], nil
}

func (s *portSet) openExtra(address string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.ports) >= maxPortCount {
		return fmt.Errorf("%d addresses are open as %s, which is the limit; repeat the command after %v", len(s.ports), s.property, extraPortLifetime)
	}
	_, err := s.open(address)
	return err
}

// isOfOtherNode reports that listening on address would keep another node from its own.
func (s *portSet) isOfOtherNode(local *topology.Local, address string) bool {
	return slices.ContainsFunc(local.Nodes, func(other *topology.Peer) bool {
		sharesHost := other.Machine == local.Self.Machine || topology.IsLoopbackAddress(address)
		return other != local.Self && sharesHost && getListenAddress(s.getAddress(other)) == getListenAddress(address)
	})
}

// update opens the ports that local and the node's file call for, and closes the others. It returns the error of
// local's address. A file counts if it is not older than local, since it may be about to be applied.
func (s *portSet) update(local, file *topology.Local) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	address, fileAddress := s.getAddress(local.Self), s.getAddress(file.Self)
	primary, err := s.open(address)
	if primary == nil && s.primary != nil && !s.isOfOtherNode(local, s.primary.address) {
		primary = s.primary
	}
	if getListenAddress(fileAddress) != getListenAddress(address) && fileAddress != "" &&
		(primary == nil || file.Generation >= local.Generation) && !s.isOfOtherNode(local, fileAddress) {
		opened, _ := s.open(fileAddress) // The file may be wrong.
		primary = cmp.Or(primary, opened)
	}
	if primary == nil && (s.primary != nil || fileAddress != address && s.isOfOtherNode(local, fileAddress)) {
		// Two nodes that exchange their addresses would each wait for the other's. Peers answer to any source port.
		host, _, _ := net.SplitHostPort(address)
		opened, _ := s.open(net.JoinHostPort(host, "0"))
		primary = cmp.Or(opened, s.primary)
	}
	if s.primary = primary; primary == nil {
		return err
	}
	primary.expiresAt = time.Now().Add(extraPortLifetime)
	if primary.address != s.promotedAddress {
		s.promotedAddress = primary.address
		primary.promote(primary.address)
	}
	s.ports = slices.DeleteFunc(s.ports, func(p *port) bool {
		isObsolete := p != primary && (time.Now().After(p.expiresAt) || s.isOfOtherNode(local, p.address))
		if isObsolete {
			p.close(s.isOfOtherNode(local, p.address))
		}
		return isObsolete
	})
	return err
}

// start fails only if the node can listen on no address.
func (s *portSet) start(local, file *topology.Local) error {
	if err := s.update(local, file); s.primary == nil {
		return err
	}
	return nil
}

// newPeerPorts returns a set whose first port creates the event loop's transport.
func (d *daemon) newPeerPorts(config transport.Config) *portSet {
	getAddress := func(peer *topology.Peer) string { return cmp.Or(d.config.PeerListenAddress, peer.PeerAddress) }
	return &portSet{property: "peer_address", getAddress: getAddress, listen: func(address string) (*port, error) {
		address = cmp.Or(d.config.PeerListenAddress, address)
		if err := d.checkExposure(address); err != nil {
			return nil, err
		}
		connection, err := net.ListenPacket("udp", address)
		if err != nil {
			return nil, err
		}
		boundAddress := connection.LocalAddr().String()
		if d.loop.transport == nil {
			d.loop.transport, err = transport.New(connection.(*net.UDPConn), config)
		} else {
			d.loop.call(func() { err = d.loop.transport.AddSocket(connection.(*net.UDPConn)) })
		}
		return &port{
			promote: func(string) { d.loop.call(func() { d.loop.transport.SendFrom(boundAddress) }) },
			close:   func(bool) { d.loop.call(func() { d.loop.transport.CloseSocket(boundAddress) }) },
		}, err
	}}
}

func (d *daemon) newClientPorts() *portSet {
	getAddress := func(peer *topology.Peer) string { return peer.ClientAddress }
	return &portSet{property: "client_address", getAddress: getAddress, listen: func(address string) (*port, error) {
		if err := d.checkExposure(address); err != nil {
			return nil, err
		}
		// A socket of Multipath TCP, which is Go's default, lacks options with which the server bounds the age of a request.
		var config net.ListenConfig
		config.SetMultipathTCP(false)
		listener, err := config.Listen(context.Background(), "tcp", address)
		if err != nil {
			return nil, err
		}
		raw := &rawListener{TCPListener: listener.(*net.TCPListener), gate: d.loop.gate}
		d.startServing(raw)
		return &port{promote: d.config.Notifier.NotifyListening, close: func(isReassigned bool) {
			if _ = raw.Close(); isReassigned {
				raw.closeConnections()
			}
		}}, nil
	}}
}

// checkExposure keeps a node without credentials on loopback, since anyone can derive its keys.
func (d *daemon) checkExposure(address string) error {
	if d.config.CredentialsDirectory == "" && !topology.IsLoopbackAddress(address) {
		return newCredentialsRequiredError(d.topology.Load())
	}
	return nil
}

// startServing serves listener until it is closed, and passes any other failure to Run.
func (d *daemon) startServing(listener net.Listener) {
	go func() {
		if err := d.server.Serve(listener); err != nil && !errors.Is(err, net.ErrClosed) {
			select {
			case d.serveErrors <- err:
			default:
			}
		}
	}()
}

// updatePorts follows the present topology. Run repeats it, since an address may become free.
func (d *daemon) updatePorts() {
	local, file, detail := d.topology.Load(), d.config.File.Local, ""
	if err := errors.Join(d.peerPorts.update(local, file), d.clientPorts.update(local, file)); err != nil {
		detail = err.Error()
	}
	if detail != "" && detail != d.loggedPortError {
		d.logger.Error("cannot listen on an address of the cluster state; using another and retrying", "error", detail)
	}
	d.loggedPortError = detail
}

// tryAddresses is server.Config.TryAddresses.
func (d *daemon) tryAddresses(peerAddress, clientAddress string, probeToken uint64) (hasReceivedProbe bool, err error) {
	if err := errors.Join(d.peerPorts.openExtra(cmp.Or(d.config.PeerListenAddress, peerAddress)), d.clientPorts.openExtra(clientAddress)); err != nil {
		return false, err
	}
	d.loop.call(func() { hasReceivedProbe = d.loop.transport.ExpectProbe(probeToken) })
	return hasReceivedProbe, nil
}
