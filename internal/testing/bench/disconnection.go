package bench

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	clientsTarget = "clients"
	// dialTimeout is the client's default, which it does not apply to a dial function.
	dialTimeout = 3 * time.Second
)

var errDisconnected = errors.New("the benchmark has disconnected its clients")

// blockableDialer opens the connections of a run that has a FaultDisconnect.
type blockableDialer struct {
	mutex     sync.Mutex
	isBlocked bool
	// connections may hold closed ones.
	connections []*net.TCPConn
}

// getDialFunction returns nil, which selects the client's own dialer, unless the run has a FaultDisconnect.
func (r *run) getDialFunction() func(ctx context.Context, network, address string) (net.Conn, error) {
	if !slices.ContainsFunc(r.Faults, func(f Fault) bool { return f.Kind == FaultDisconnect }) {
		return nil
	}
	return r.dialer.dial
}

func (d *blockableDialer) dial(ctx context.Context, network, address string) (net.Conn, error) {
	d.mutex.Lock()
	wasBlocked := d.isBlocked
	d.mutex.Unlock()
	if wasBlocked {
		return nil, &net.OpError{Op: "dial", Net: network, Err: errDisconnected}
	}
	connection, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.connections = append(d.connections, connection.(*net.TCPConn))
	if d.isBlocked {
		d.resetConnections()
	}
	return connection, nil
}

func (d *blockableDialer) setBlocked(isBlocked bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isBlocked = isBlocked
	if isBlocked {
		d.resetConnections()
	}
}

// resetConnections needs the mutex.
func (d *blockableDialer) resetConnections() {
	for _, connection := range d.connections {
		_ = connection.SetLinger(0) // Both calls fail only for a closed connection.
		_ = connection.Close()
	}
	d.connections = nil
}
