package logcopy

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/fifo"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
)

const (
	// maxNodeCallCount calls to one node are in flight at once. Each waits for a confirmation, which may cross sites.
	maxNodeCallCount = 4
	// callCostBytes is the part of a node's rate that a call takes besides its page. With its confirmation, it costs up to 0.5 ms of CPU.
	callCostBytes = 16 << 10
)

// pacer starts the calls for the tiles that prefer one node, in order, within its rate.
type pacer struct {
	clock          *timer.Clock
	bytesPerSecond uint64
	// retries precede waiting, so that a tile's timeout does not wait for a pass over the node's other tiles.
	retries, waiting fifo.Queue[func()]
	callCount        int
	// readyAt is when the bytes of the earlier calls have passed at the rate.
	readyAt time.Duration
	timer   timer.Timer
}

func newPacer(clock *timer.Clock, bytesPerSecond uint64) *pacer {
	p := &pacer{clock: clock, bytesPerSecond: bytesPerSecond}
	clock.Init(&p.timer, p.startNextCall)
	return p
}

// enqueue runs start later. The caller must end that call with finishCall.
func (p *pacer) enqueue(start func(), isRetry bool) {
	if isRetry {
		p.retries.Push(start)
	} else {
		p.waiting.Push(start)
	}
	p.armTimer()
}

func (p *pacer) finishCall(byteCount int) {
	p.callCount--
	p.chargeBytes(byteCount)
}

func (p *pacer) startNextCall() {
	queue := &p.waiting
	if p.retries.Len() > 0 {
		queue = &p.retries
	}
	start := queue.Pop()
	p.callCount++
	p.chargeBytes(callCostBytes)
	start()
}

func (p *pacer) chargeBytes(byteCount int) {
	p.readyAt = max(p.readyAt, p.clock.Now) + time.Duration(uint64(byteCount)*uint64(time.Second)/p.bytesPerSecond)
	p.armTimer()
}

func (p *pacer) armTimer() {
	if p.retries.Len()+p.waiting.Len() > 0 && p.callCount < maxNodeCallCount {
		p.timer.Set(max(p.readyAt, p.clock.Now))
	} else {
		p.timer.Stop()
	}
}
