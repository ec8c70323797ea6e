package daemon

import (
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/internal/core/fifo"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/bootclock"
	"github.com/sarnhold-transit/sheafstore/internal/platform/hugepage"
	"github.com/sarnhold-transit/sheafstore/internal/platform/transport"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

// maxBusyDuration is how long the loop runs without parking before it yields to the disk writer and
// the client API, which may share its only processor. Pacing extends it, and maxRequestDuration too,
// because other processes then take most of the elapsed time.
const maxBusyDuration = time.Millisecond

// monitorWakeInterval limits how often a busy loop wakes the runtime's monitor thread. That thread
// sleeps at every idle moment, and polls every 20 µs after each wake-up (journal/decisions/sparse-tail.md).
const monitorWakeInterval = 50 * time.Millisecond

// maxYieldingProcessorCount is the most processors with which the loop yields. With more, the collector
// cannot occupy all the others, and yielding would only move the loop to a core with cold caches.
const maxYieldingProcessorCount = 2

// maxRequestDuration is how long one iteration runs client requests. The rest wait for the next, so
// that under overload acknowledgements and rounds do not queue behind new writes (journal/decisions/packed-node.md).
const maxRequestDuration = 500 * time.Microsecond

// maxParallelRequestDuration applies instead with several cores. The clients' goroutines then take none of the loop's time, and
// the rest of an iteration would leave the requests of a busy node too small a share (journal/decisions/packed-tail.md).
const maxParallelRequestDuration = 3 * time.Millisecond

// maxWaitDuration stands in for a deadline of "never", which would overflow a time.Time.
const maxWaitDuration = time.Hour

// eventLoop is the goroutine that owns the node. It implements server.Backend.
//
// Each iteration gives the node the inputs that have accumulated and then flushes it once, so batches
// of packets and disk records grow with the load and, unless loopPacer applies, no timer delays a lone write.
// The loop sleeps on the peer socket itself; other goroutines queue a function and interrupt that sleep.
type eventLoop struct {
	// clock gives the node time. It was 0 at startTime.
	clock      *bootclock.Clock
	startTime  time.Time
	transport  *transport.Transport
	metrics    *metrics
	releaser   memoryReleaser
	prefaulter *hugepage.Prefaulter
	tasks      taskRunner
	yielder    *yielder
	gate       *clientGate
	// stopCauses receives the cause when the node stops.
	stopCauses chan error
	exited     chan struct{}
	// tickInterval is that of pacer, for other goroutines.
	tickInterval atomic.Int64

	mutex sync.Mutex
	// The queues are bounded by their producers: the server limits the requests in flight, and the
	// disk has at most one write and one checkpoint.
	submitted, completions []func(*node.Node)

	// These fields belong to the loop's goroutine.
	node *node.Node
	// disk is nil once node has stopped. A stopped node only refuses requests.
	disk *diskWriter
	// admitted holds the functions that were taken from submitted, and have not run.
	admitted         fifo.Queue[func(*node.Node)]
	spareCompletions []func(*node.Node)
	now              time.Time
	// wallClock is the one that node has. It was read at or after the node time wallClockReadAt.
	wallClock       time.Time
	wallClockReadAt time.Duration
	// busySince is the start of the first iteration since the loop has parked or yielded.
	busySince      time.Time
	monitorWokenAt time.Time
	// receivedAt and sentAt are the node times of the last datagram in each direction.
	receivedAt, sentAt time.Duration
	// receiveEndedAt is the node time at which the loop last stopped reading its socket.
	receiveEndedAt time.Duration
	// unreadSince is the node time since which datagrams may have waited for the loop.
	unreadSince time.Duration
	stalls      stallLog
	// signals wakes the client connections that the iteration has given output.
	signals wait.SignalBatch
	// tuner is nil until the loop runs.
	tuner    *runtimeTuner
	usage    *usageMeter
	pacer    loopPacer
	isClosed bool
}

func newEventLoop(clocks bootclock.Source) *eventLoop {
	l := &eventLoop{clock: bootclock.New(clocks), startTime: time.Now(), metrics: newMetrics(), stopCauses: make(chan error, 1), exited: make(chan struct{})}
	l.usage, l.pacer.firstTick = newUsageMeter(&l.tasks), l.startTime
	l.stalls = stallLog{logger: slog.New(slog.DiscardHandler), stallSeconds: l.metrics.stallSeconds}
	l.gate = newClientGate(func() { l.transport.Interrupt() }, func() bool { return l.tasks.processors.baseCount.Load() <= 1 })
	return l
}

// Now returns the node time.
func (l *eventLoop) Now() time.Duration { return l.clock.Now() }

// maxWallClockAge exceeds an ordinary iteration, which therefore reads the wall clock once.
const maxWallClockAge = 10 * time.Millisecond

// setNodeTime keeps the node's two clocks together. The node compares its wall clock with those of its peers, and would take
// a pause within an iteration for an offset between them.
func (l *eventLoop) setNodeTime(now time.Duration) {
	if now-l.wallClockReadAt > maxWallClockAge {
		l.readWallClock(now)
	}
	l.node.SetTime(now, l.wallClock)
}

func (l *eventLoop) readWallClock(now time.Duration) {
	l.wallClock, l.wallClockReadAt = time.Now(), now
}

// convertDeadline returns the node time deadline on Go's monotonic clock, which omits suspends. Equal deadlines give
// equal results, so that the transport does not arm its timer again.
func (l *eventLoop) convertDeadline(deadline time.Duration) time.Time {
	return l.startTime.Add(min(deadline-l.clock.SuspendedDuration(), l.now.Sub(l.startTime)+maxWaitDuration))
}

func (l *eventLoop) getSchedule() multiplex.Schedule {
	return multiplex.Schedule{Interval: time.Duration(l.tickInterval.Load()), NodeTime: time.Since(l.startTime)}
}

// Submit queues function for the loop. It does not block.
func (l *eventLoop) Submit(function func(*node.Node)) { l.enqueueFunction(&l.submitted, function) }

// SubmitAdmitted queues function behind those that are admitted, and ahead of the next admission. Only the loop may call it.
func (l *eventLoop) SubmitAdmitted(function func(*node.Node)) { l.admitted.Push(function) }

// NotifyAfterFlush postpones a notification until the node has flushed. Only the loop may call it.
func (l *eventLoop) NotifyAfterFlush(signal wait.Signal) { l.signals.Add(signal) }

// RunTask runs a long computation without delaying the loop, and returns when it has. The loop must not call it.
func (l *eventLoop) RunTask(task func()) { l.tasks.run(task) }

// startTask runs a task of the node.
func (l *eventLoop) startTask(task node.Task) {
	go l.RunTask(func() { l.submitCompletion(l.skipIfStopped(task())) })
}

func (l *eventLoop) skipIfStopped(function func(*node.Node)) func(*node.Node) {
	return func(n *node.Node) {
		if l.disk != nil {
			function(n)
		}
	}
}

// setTopology does nothing while the node starts, which precedes the creation of the transport.
func (l *eventLoop) setTopology(local *topology.Local) {
	if l.transport != nil {
		l.transport.SetTopology(l.now, local)
		l.tuner.setTileCount(local.PreferredTileCount)
	}
}

// submitCompletion queues a result of the disk or a task, which runs before any function that waits in Submit's queue.
func (l *eventLoop) submitCompletion(function func(*node.Node)) {
	l.enqueueFunction(&l.completions, function)
}

func (l *eventLoop) enqueueFunction(queue *[]func(*node.Node), function func(*node.Node)) {
	l.mutex.Lock()
	*queue = append(*queue, function)
	isFirst := len(*queue) == 1
	l.mutex.Unlock()
	if isFirst {
		l.transport.Interrupt()
	}
}

// close runs the functions that are queued and ends the loop.
func (l *eventLoop) close() {
	l.Submit(func(*node.Node) { l.isClosed = true })
	<-l.exited
}

// minPauseDuration is the time for one batch of datagrams from which more may have queued during a pause.
const minPauseDuration = 20 * time.Millisecond

func (l *eventLoop) run() {
	defer close(l.exited)
	defer l.signals.NotifyAll()
	defer l.gate.close()
	for l.stalls.dueAt, l.unreadSince = l.Now(), l.Now(); ; {
		l.readWallClock(l.Now())
		l.now = l.wallClock
		l.gate.isIterating.Store(true)
		l.endPhase(phaseWake)
		// Datagrams come first, so that a request that waited through a pause sees its peers as alive.
		l.receiveDatagrams()
		l.endPhase(phaseReceive)
		l.runCompletions()
		l.endPhase(phaseCompletions)
		hasQueued := l.runSubmitted()
		if l.isClosed {
			return
		}
		l.endPhase(phaseRequests)
		deadline := l.flushNode()
		l.endPhase(phaseFlush)
		l.stalls.endIteration()
		l.signals.NotifyAll() // A node that has stopped fails its requests without an output.
		if admissionTime := l.pacer.getAdmissionTime(l.now); hasQueued && admissionTime.Before(deadline) {
			deadline = admissionTime
		}
		l.metrics.iterationCount.Inc()
		l.tuner.tune(l.now)
		l.releaser.releaseIfDue(l.now, l.node, &l.tasks, l.prefaulter)
		l.prefaulter.Advance(l.now)
		l.waitForInput(deadline)
	}
}

func (l *eventLoop) endPhase(phase loopPhase) {
	l.stalls.phaseEnds[phase] = l.Now()
	l.sendIfLate(l.stalls.phaseEnds[phase])
}

// waitForInput also shares the processor with the other goroutines.
func (l *eventLoop) waitForInput(deadline time.Time) {
	if l.busySince.IsZero() {
		l.busySince = l.now
	}
	endTime := l.stalls.phaseEnds[phaseFlush]
	iterationDuration := endTime - l.stalls.phaseEnds[phaseWake]
	l.gate.beginSlice(iterationDuration)
	busyLimit := maxBusyDuration
	if l.admitted.Len() == 0 {
		busyLimit = max(busyLimit, l.pacer.admissionInterval/2)
		if l.pacer.isCycling() {
			l.pacer.waitForNextIteration(l.now)
			l.gate.beginSlice(iterationDuration) // The sleep must not count as the clients' time.
		}
	}
	if l.pacer.isCycling() || time.Since(l.busySince) > busyLimit {
		if l.now.Sub(l.monitorWokenAt) > monitorWakeInterval {
			l.monitorWokenAt = l.now
			wakeRuntimeMonitor()
		}
		if count := runtime.GOMAXPROCS(0); count == 1 {
			l.yielder.yield()
		} else if count <= maxYieldingProcessorCount {
			runtime.Gosched()
		}
		l.busySince = time.Time{}
	}
	l.stalls.dueAt = endTime
	if hasParked := l.transport.Wait(deadline); hasParked {
		l.busySince = time.Time{}
		l.stalls.dueAt = max(l.Now()-max(time.Since(deadline), 0), endTime)
		l.unreadSince = l.stalls.dueAt
	}
}

// minReceiveLimit is the least time for which the loop reads datagrams that keep arriving.
const minReceiveLimit = 50 * time.Millisecond

// receiveDatagrams reads for at most as long as the socket has waited, and once more. That empties it after a pause. A core that
// handles datagrams no faster than they arrive would otherwise sync and acknowledge nothing for seconds, while it answers probes.
func (l *eventLoop) receiveDatagrams() {
	beganAt := l.Now()
	l.setNodeTime(beganAt)
	isDrained := l.receiveFor(beganAt - l.receiveEndedAt)
	if l.receivedAt-beganAt > minPauseDuration {
		isDrained = l.receiveFor(l.receivedAt - beganAt)
	}
	l.receiveEndedAt = max(beganAt, l.receivedAt)
	if isDrained {
		l.unreadSince = l.receiveEndedAt
	}
}

func (l *eventLoop) receiveFor(limit time.Duration) (isDrained bool) {
	return l.transport.Receive(l.now, time.Now().Add(max(limit, minReceiveLimit)), l.deliverDatagram)
}

// deliverDatagram reads the clock again. After a pause, the iteration's time could precede the sending of payload.
func (l *eventLoop) deliverDatagram(peer topology.NodeID, payload []byte) {
	if l.disk != nil {
		l.receivedAt = l.Now()
		l.setNodeTime(l.receivedAt)
		l.node.Receive(peer, payload)
		l.sendIfLate(l.receivedAt)
	}
}

func (l *eventLoop) runCompletions() {
	l.mutex.Lock()
	completions := l.completions
	l.completions, l.spareCompletions = l.spareCompletions[:0], completions
	l.mutex.Unlock()
	for _, function := range completions {
		function(l.node)
		l.sendIfLate(l.Now())
	}
	clear(completions)
}

// runSubmitted reports whether functions wait for the next admission.
func (l *eventLoop) runSubmitted() (hasQueued bool) {
	l.mutex.Lock()
	if len(l.submitted) > 0 && !l.now.Before(l.pacer.getAdmissionTime(l.now)) {
		for _, function := range l.submitted {
			l.admitted.Push(function)
		}
		clear(l.submitted)
		l.submitted, l.pacer.admittedAt = l.submitted[:0], l.now
	}
	hasQueued = len(l.submitted) > 0
	l.mutex.Unlock()
	deadline := l.Now() + l.pacer.getRequestDuration()
	for l.admitted.Len() > 0 && l.Now() < deadline {
		l.admitted.Pop()(l.node)
	}
	if l.admitted.Len() > 0 {
		l.transport.Interrupt()
	}
	return hasQueued
}

// flushNode performs the node's actions and returns when it must run again.
func (l *eventLoop) flushNode() (deadline time.Time) {
	if l.disk == nil {
		l.transport.Send(l.now, nil)
		return l.now.Add(maxWaitDuration)
	}
	if usage, isDue := l.usage.sample(l.now); isDue {
		l.node.SetUsage(usage)
		busyShare := l.usage.samplePressure()
		l.pacer.hasRemoteBackups = l.node.HasRemoteBackups()
		l.pacer.adjustIntervals(busyShare, l.usage.usedCores, usage.CoreCount)
		l.tickInterval.Store(int64(l.pacer.getTickInterval()))
		l.node.SetPressure(busyShare)
		l.tuner.setPressure(busyShare, l.usage.usedCores)
		if busyShare > 0 && runtime.NumCPU() == 1 {
			setTimeSlice(loopTimeSlice) // The loop may have moved to a new thread.
		}
	}
	if !l.pacer.isCycling() {
		return l.performOutput(l.node.Flush())
	}
	output := l.node.FlushDisk()
	if deadline = l.performOutput(output); len(output.DiskWrite) == 0 {
		return deadline
	}
	l.disk.waitForWrite(l.pacer.getDiskWait())
	// The timers that have become due must see the answers that have arrived.
	l.receiveDatagrams()
	if l.runCompletions(); l.disk == nil {
		return l.now
	}
	return l.performOutput(l.node.Flush())
}

func (l *eventLoop) performOutput(output node.Output) (deadline time.Time) {
	if output.Err != nil {
		l.stopNode(output.Err)
		return l.now
	}
	l.signals.NotifyAll()
	for _, task := range output.Tasks {
		l.startTask(task)
	}
	if len(output.DiskWrite) > 0 {
		l.disk.startWrite(&output)
	}
	l.sendDatagrams(output.Datagrams)
	return l.convertDeadline(output.Deadline)
}

// stopNode fails the node's open requests and tells Run. Only the loop may call it.
func (l *eventLoop) stopNode(cause error) {
	if l.disk == nil {
		return
	}
	l.haltNode(cause)
	l.stopCauses <- cause
}

// haltNode is stopNode, except that the process keeps running.
func (l *eventLoop) haltNode(cause error) {
	l.disk = nil
	l.node.Stop(cause)
}

// call runs function on the loop's goroutine, or directly before that has started, and waits for it or for the loop's end.
func (l *eventLoop) call(function func()) {
	if l.tuner == nil {
		function()
		return
	}
	hasRun := make(chan struct{})
	l.Submit(func(*node.Node) {
		function()
		close(hasRun)
	})
	select {
	case <-hasRun:
	case <-l.exited:
	}
}
