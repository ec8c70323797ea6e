package daemon

// Go has no priorities. When thousands of client connections become runnable together, the event loop waits behind all of their
// TLS handshakes, requests and responses, and its node looks dead. Those goroutines therefore pass a gate before each piece of work:
//
//	loop      |iteration|            |iteration|            |iteration|
//	clients             |---slice----|         |---slice----|
//	                                 ^ the rest wait at the gate, and wake the loop
//
// A slice begins with the first pass after an iteration. It lasts as long as that iteration did, within limits, so each side gets
// about half of a saturated processor. Until its end, a pass costs one clock reading (journal/decisions/reconnection.md).

import (
	"sync/atomic"
	"time"
)

const (
	// minClientSlice exceeds the work of an ordinary cycle. maxClientSlice is the interval between two probes.
	minClientSlice = 5 * time.Millisecond
	maxClientSlice = 20 * time.Millisecond
	// parallelClientSlice applies while the loop may be running on another processor.
	parallelClientSlice = 50 * time.Millisecond
	// freePassCount passes never wait. On a quiet node a slice expires in idle time, and waking the loop would be wasted.
	freePassCount = 4
	// maxHandshakeCount new connections in one slice are about 5 ms of work. The others do not wait ahead of the open connections.
	maxHandshakeCount = 16
	// minAbandonmentDelay spares a client that ends its output right after its request.
	minAbandonmentDelay = time.Second
	// maxGateDelay begins a slice while the loop is stuck, so that health checks are answered and writes fail on time. Further ones
	// follow overdueGateDelay apart. The loop may only be slow, and an open gate would then leave it too little time to end its iteration.
	maxGateDelay     = 500 * time.Millisecond
	overdueGateDelay = 4 * maxClientSlice
)

// clientSlice is the time between two iterations.
type clientSlice struct {
	duration time.Duration
	// isOverdue reports that it has begun during an iteration.
	isOverdue bool
	// startTime is 0 until the first pass.
	startTime, passCount, handshakeCount atomic.Int64
	// ended is nil until a goroutine waits. It is closed, or set to closedChannel, at the end of the next iteration.
	ended atomic.Pointer[chan struct{}]
}

var closedChannel = func() *chan struct{} {
	channel := make(chan struct{})
	close(channel)
	return &channel
}()

// clientGate shares the processors between the event loop and the client API.
type clientGate struct {
	createdAt time.Time
	wakeLoop  func()
	// hasOneProcessor reports that a goroutine which runs keeps the loop from running.
	hasOneProcessor func() bool
	isIterating     atomic.Bool
	// slice is nil unless the loop runs.
	slice atomic.Pointer[clientSlice]
	// The senders of these channels queue in order, and only the first waits for the loop. Waking thousands would take a whole slice.
	workQueue, handshakeQueue chan struct{}
}

func newClientGate(wakeLoop func(), hasOneProcessor func() bool) *clientGate {
	return &clientGate{
		createdAt: time.Now(), wakeLoop: wakeLoop, hasOneProcessor: hasOneProcessor,
		workQueue: make(chan struct{}, 1), handshakeQueue: make(chan struct{}, 1),
	}
}

func (g *clientGate) readClock() int64 { return int64(time.Since(g.createdAt)) + 1 }

// pass returns when the caller may do a piece of work. The loop must not call it.
func (g *clientGate) pass() {
	if g.findExpiredSlice() == nil {
		return
	}
	g.workQueue <- struct{}{}
	defer func() { <-g.workQueue }()
	for slice := g.findExpiredSlice(); slice != nil; slice = g.findExpiredSlice() {
		g.waitForIteration(slice)
	}
}

// findExpiredSlice counts a pass, and returns nil if that is within the present slice.
func (g *clientGate) findExpiredSlice() *clientSlice {
	slice := g.slice.Load()
	if slice == nil {
		return nil
	}
	now := g.readClock()
	slice.startTime.CompareAndSwap(0, now)
	elapsed := time.Duration(now - slice.startTime.Load())
	isParallel := elapsed < parallelClientSlice && g.isIterating.Load() && !g.hasOneProcessor()
	if slice.passCount.Add(1) <= freePassCount || elapsed < slice.duration || isParallel {
		return nil
	}
	return slice
}

// passNewConnection is pass for the first input of a connection. It reports false if the client has given up during a long wait.
// The queue would otherwise stay longer than the clients' timeout, and every handshake would be for a closed connection.
func (g *clientGate) passNewConnection(isAbandoned func() bool) bool {
	startTime := time.Now()
	g.handshakeQueue <- struct{}{}
	isWanted := time.Since(startTime) < minAbandonmentDelay || !isAbandoned()
	for slice := g.slice.Load(); isWanted && slice != nil && slice.handshakeCount.Add(1) > maxHandshakeCount; slice = g.slice.Load() {
		g.waitForIteration(slice)
	}
	<-g.handshakeQueue
	if isWanted {
		g.pass()
	}
	return isWanted
}

// waitForIteration returns when the loop has ended slice, or when a timer has done so for a loop that is late.
func (g *clientGate) waitForIteration(slice *clientSlice) {
	ended := make(chan struct{})
	if slice.ended.CompareAndSwap(nil, &ended) {
		g.wakeLoop()
		delay := maxGateDelay
		if slice.isOverdue {
			delay = overdueGateDelay
		}
		defer time.AfterFunc(delay, func() { g.endSlice(slice, &clientSlice{duration: maxClientSlice, isOverdue: true}) }).Stop()
	}
	<-*slice.ended.Load()
}

// endSlice replaces slice with next, unless it has been replaced already.
func (g *clientGate) endSlice(slice, next *clientSlice) (isReplaced bool) {
	if !g.slice.CompareAndSwap(slice, next) {
		return false
	}
	if slice != nil {
		if ended := slice.ended.Swap(closedChannel); ended != nil {
			close(*ended)
		}
	}
	return true
}

// beginSlice follows an iteration that took iterationDuration. Only the loop may call it.
func (g *clientGate) beginSlice(iterationDuration time.Duration) {
	g.isIterating.Store(false)
	slice := g.slice.Load()
	if slice != nil && !slice.isOverdue && slice.startTime.Load() == 0 && slice.handshakeCount.Load() == 0 && slice.duration >= iterationDuration {
		return
	}
	next := &clientSlice{duration: min(max(iterationDuration, minClientSlice), maxClientSlice)}
	for !g.endSlice(g.slice.Load(), next) {
		continue
	}
}

// close lets every later call pass. Only the loop may call it.
func (g *clientGate) close() { g.endSlice(g.slice.Load(), nil) }
