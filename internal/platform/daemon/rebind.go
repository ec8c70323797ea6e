package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// formerAddressLifetime is how long a node keeps listening on an address that the topology has changed. Peers
// and clients use it until they have that revision, and may have no other node to get the revision from.
const formerAddressLifetime = 30 * time.Second

// sockets holds the addresses on which the node listens. Only the goroutine of Run uses it.
type sockets struct {
	peerAddress, clientAddress string
	listener                   net.Listener
	// formerListener, unless nil, is closed by the next change or after formerAddressLifetime.
	formerListener net.Listener
	// loggedFailure is the last error of followAddresses.
	loggedFailure string
}

// listenForPeers returns nil if the node already listens where local requires.
func (d *daemon) listenForPeers(local *topology.Local) (*net.UDPConn, error) {
	address := cmp.Or(d.config.PeerListenAddress, getListenAddress(local.Self.PeerAddress))
	if address == d.sockets.peerAddress {
		return nil, nil
	}
	connection, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, fmt.Errorf("listen on peer_address %s: %w", cmp.Or(d.config.PeerListenAddress, local.Self.PeerAddress), err)
	}
	d.sockets.peerAddress = address
	return connection.(*net.UDPConn), nil
}

// listenForClients returns nil if the node already listens where local requires.
func (d *daemon) listenForClients(local *topology.Local) (net.Listener, error) {
	address, s := getListenAddress(local.Self.ClientAddress), &d.sockets
	if address == s.clientAddress {
		return nil, nil
	}
	if s.formerListener != nil {
		_ = s.formerListener.Close() // It may be closed already.
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen on client_address %s: %w", local.Self.ClientAddress, err)
	}
	if former := s.listener; former != nil {
		time.AfterFunc(formerAddressLifetime, func() { _ = former.Close() })
	}
	s.clientAddress, s.listener, s.formerListener = address, listener, s.listener
	d.config.Notifier.NotifyListening(local.Self.ClientAddress)
	return rawListener{listener.(*net.TCPListener)}, nil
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

// followAddresses opens the sockets that the present topology requires. After a failure the node keeps
// those that it has, and Run calls this again.
func (d *daemon) followAddresses() {
	err, detail := d.reopenSockets(d.topology.Load()), ""
	if err != nil {
		detail = err.Error()
	}
	if detail != "" && detail != d.sockets.loggedFailure {
		d.logger.Error("cannot listen on the node's new address; retrying", "error", err)
	}
	d.sockets.loggedFailure = detail
}

func (d *daemon) reopenSockets(local *topology.Local) error {
	// Without credentials a node must stay on loopback, since anyone can derive its keys.
	if d.config.CredentialsDirectory == "" && !local.IsLoopback() {
		return newCredentialsRequiredError(local)
	}
	connection, peerErr := d.listenForPeers(local)
	if connection != nil {
		result := make(chan error, 1)
		d.loop.Submit(func(*node.Node) {
			result <- d.loop.transport.ReplaceSocket(connection, d.loop.now.Add(formerAddressLifetime))
		})
		if peerErr = <-result; peerErr != nil {
			d.sockets.peerAddress = ""
		} else {
			d.logger.Info("listening on a new address", "peer_address", local.Self.PeerAddress)
		}
	}
	listener, clientErr := d.listenForClients(local)
	if listener != nil {
		d.startServing(listener)
		d.logger.Info("listening on a new address", "client_address", local.Self.ClientAddress)
	}
	return errors.Join(peerErr, clientErr)
}
