package quota

// TCP retransmits a request for minutes after its caller has given up, and nothing in the request tells its age. The pool therefore
// ends each connection whose peer has been out of reach for a few seconds. The kernel does so for an idle one, also while the process
// is paused. It sends no probes while data is unacknowledged, and TCP_USER_TIMEOUT would also end a client that merely reads slowly,
// so CloseSilentConnections covers that case.

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/server/socket"
)

const silenceCheckInterval = 500 * time.Millisecond

// minProbeCount outlasts one lost packet. With the idle second before the first probe, a connection ends after 3 s of silence.
const minProbeCount = 2

// SetSilenceTimeout lengthens the silence after which a connection ends to at least timeout.
func (p *ConnectionPool) SetSilenceTimeout(timeout time.Duration) {
	p.probeCount.Store(int64((timeout - 1) / time.Second))
}

func (p *ConnectionPool) getProbeCount() int { return max(int(p.probeCount.Load()), minProbeCount) }

// CloseSilentConnections resets the connections whose retransmissions have had no answer for about the silence timeout, until ctx ends.
func (p *ConnectionPool) CloseSilentConnections(ctx context.Context) {
	for wait.Sleep(ctx, silenceCheckInterval) == nil {
		p.checkSilence()
	}
}

func (p *ConnectionPool) checkSilence() {
	var sending []*Connection
	p.mutex.Lock()
	for connection := range p.connections {
		if connection.mayHaveUnsentData.Swap(false) {
			sending = append(sending, connection)
		}
	}
	p.mutex.Unlock()
	timeout := time.Duration(p.getProbeCount()+1)*time.Second - silenceCheckInterval
	for _, connection := range sending {
		switch info := socket.GetTCPInfo(connection.Conn); {
		case info.Retransmits > 0 && time.Duration(info.Last_ack_recv)*time.Millisecond >= timeout:
			socket.DiscardAtClose(connection.Conn)
			_ = connection.Close() // The descriptor is released whatever the result.
		case info.Unacked > 0 || info.Notsent_bytes > 0:
			connection.mayHaveUnsentData.Store(true)
		}
	}
}

// IsClosedByPeer reports that the peer's FIN or reset has arrived, even behind data that has not been read.
func (c *Connection) IsClosedByPeer() bool {
	state := socket.GetTCPInfo(c.Conn).State
	return state == unix.BPF_TCP_CLOSE_WAIT || state == unix.BPF_TCP_CLOSE
}
