package peer

import (
	"context"
	"errors"
	"sync"
	"time"
)

// A late node still computes a handshake that its caller has given up. After one has timed out, the next are therefore
// handshakeTimeout apart, and get lateHandshakeTimeout. With maxConnectionCount dials, one begins as often as a healed network needs.
const lateHandshakeTimeout = maxConnectionCount * handshakeTimeout

// handshakePacer spaces the TLS handshakes with late nodes. Any goroutine may use it.
type handshakePacer struct {
	mutex sync.Mutex
	// nextTimes holds the earliest time of the next dial of each address whose last handshake has timed out.
	nextTimes map[string]time.Time
}

// reserveHandshake returns the delay before a dial of address, and the timeout of its handshake.
func (p *handshakePacer) reserveHandshake(address string) (delay, timeout time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	nextTime, isLate := p.nextTimes[address]
	if !isLate {
		return 0, handshakeTimeout
	}
	// A longer delay would hold the dials of a node that has recovered.
	delay = min(max(time.Until(nextTime), 0), handshakeTimeout)
	p.nextTimes[address] = time.Now().Add(delay + handshakeTimeout)
	return delay, lateHandshakeTimeout
}

// recordHandshake takes the result of a handshake with address.
func (p *handshakePacer) recordHandshake(address string, err error) {
	if !errors.Is(err, context.DeadlineExceeded) {
		p.resetBackoff(address)
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if _, isLate := p.nextTimes[address]; !isLate {
		p.nextTimes[address] = time.Now()
	}
}

func (p *handshakePacer) resetBackoff(address string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.nextTimes, address)
}
